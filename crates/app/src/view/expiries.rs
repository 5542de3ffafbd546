//! Whether a message that has come is still valid, and whether it calls for help.

use std::collections::BTreeMap;

use postern_device_core::Result;
use postern_wire::Time;
use serde::Serialize;

use crate::history::{Entry, History, Place};

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Lapse {
    Sure,
    /// The phone's own clock says so, or its sender could not tell the time. Neither may silence an order.
    Maybe,
}

#[derive(Clone, Copy)]
pub(super) struct Now {
    pub time: Time,
    pub is_authoritys: bool,
}

#[derive(Clone, Copy)]
struct Expiry {
    at: Time,
    is_sure: bool,
}

/// Those of the open orders, so that no view reads all their entries again.
#[derive(Default)]
pub(crate) struct Expiries(BTreeMap<Place, Ask>);

#[derive(Clone, Copy)]
pub(super) struct Ask {
    expiry: Option<Expiry>,
    pub is_sos: bool,
}

impl Ask {
    pub(super) fn has_lapsed(self, now: Now) -> bool {
        self.expiry.and_then(|it| now.lapse_at(it)) == Some(Lapse::Sure)
    }
}

impl Now {
    pub(super) fn lapse_of(self, entry: &Entry) -> Option<Lapse> {
        self.lapse_at(expiry_of(entry)?)
    }

    fn lapse_at(self, Expiry { at, is_sure }: Expiry) -> Option<Lapse> {
        (at <= self.time).then_some(if is_sure && self.is_authoritys { Lapse::Sure } else { Lapse::Maybe })
    }
}

impl Expiries {
    pub(super) fn ask_at(&mut self, history: &mut History, place: Place) -> Result<Ask> {
        if let Some(known) = self.0.get(&place) {
            return Ok(*known);
        }
        let entry = history.entry_at(place)?.unwrap_or_default();
        Ok(*self.0.entry(place).or_insert(Ask { expiry: expiry_of(&entry), is_sos: entry.message.sos }))
    }
}

fn expiry_of(entry: &Entry) -> Option<Expiry> {
    Some(Expiry { at: entry.expires_at?, is_sure: entry.sent_after.is_none() })
}
