//! Whom she reaches, which missions are hers, and the notices of a change in those.

use std::collections::{BTreeMap, BTreeSet};

use postern_device_core::{Device, Result};

use crate::history::{Chat, History};
use crate::session::Session;

/// Whom a message in each chat would reach. None is there that reaches nobody.
pub(crate) fn reach_of(device: &mut Device, history: &mut History) -> Result<BTreeMap<Chat, Vec<String>>> {
    let missions = device.missions()?.into_iter().map(|(name, to)| (Chat::mission(name), to));
    let contacts = device.contacts()?.into_iter().map(|it| (Chat::with(&it.name), vec![it.name]));
    let mut reach = BTreeMap::from_iter(missions.chain(contacts));
    let chosen = history.preferences()?.sos_to;
    let mut called = BTreeSet::from_iter(chosen.iter().filter_map(|chat| reach.get(chat)).flatten().cloned());
    if called.is_empty() {
        called.extend(reach.values().flatten().cloned());
    }
    reach.extend((!called.is_empty()).then(|| (Chat::sos(), Vec::from_iter(called))));
    Ok(reach)
}

impl Session {
    /// A mission is hers while she can write to it, or anyone in it to her. Her first ones get no notice.
    /// Returns whether there was news to look at.
    pub(crate) fn follow_missions(&mut self) -> Result<bool> {
        let edition = self.device.directory_edition();
        if edition.is_none() || self.has_followed_directory() || self.delay().is_some() {
            return Ok(false);
        }
        let (heard, reached) = (self.device.order_givers()?, self.device.missions()?);
        let own = BTreeSet::from_iter(heard.into_iter().chain(reached).map(|(name, _)| name));
        let (known, time) = (self.history.missions()?.map(BTreeSet::from_iter), self.time());
        if known.as_ref() != Some(&own) {
            self.history.transact(|history| {
                if let Some(known) = &known {
                    for name in known.symmetric_difference(&own) {
                        history.add_notice_of_move(name, own.contains(name), time)?;
                    }
                }
                history.set_missions(Vec::from_iter(own))
            })?;
        }
        self.redirect_sos()?;
        self.followed_edition = edition;
        Ok(true)
    }

    pub(crate) fn has_followed_directory(&self) -> bool {
        self.followed_edition.is_some() && self.followed_edition == self.device.directory_edition()
    }
}
