//! Lets the gateway erase what the desk has stored, and what the standby's desk has too.

use anyhow::{Result, ensure};
use serde::de::IgnoredAny;
use serde_json::json;

use super::{IDLE_TIME, Reading, directory};
use crate::fact::Number;
use crate::{Desk, lock};

#[derive(Default)]
pub(super) struct Confirmer {
    /// A round, and an event's number in it.
    confirmed: (u64, u64),
    /// The same, with the record that the standby must have first. It stays put, so that a busy desk gets there.
    next: Option<((u64, u64), Number)>,
}

pub(super) fn step(desk: &Desk, confirmer: &mut Confirmer) -> Result<()> {
    let (gateway, seen) = (&desk.gateway, desk.gateway.read.count());
    let stored = lock(&gateway.reading).stored();
    if stored.1 == 0 || stored == confirmer.confirmed {
        gateway.read.wait(seen, IDLE_TIME);
        return Ok(());
    }
    confirmer.next.take_if(|((round, _), _)| *round != stored.0);
    let (due, record) = *confirmer.next.get_or_insert_with(|| (stored, desk.history.store().head()));
    match &desk.mirror {
        Some(mirror) if !mirror.wait_for(record, IDLE_TIME) => return Ok(()),
        Some(_) => {}
        None => ensure!(
            desk.is_alone || !directory::ask_device(desk)?.failover,
            "the gateway has failover on, so the desk confirms nothing without --standby URL or --alone"
        ),
    }
    if lock(&gateway.reading).round == due.0 {
        let confirmation = json!({ "consumer": gateway.consumer, "number": due.1 });
        gateway.peer.post::<IgnoredAny>("/v1/confirm", &confirmation)?;
    }
    *confirmer = Confirmer { confirmed: due, next: None };
    Ok(())
}

impl Reading {
    fn stored(&self) -> (u64, u64) {
        (self.round, self.downloads.front().map_or(self.through, |download| download.before))
    }
}
