//! What the gateway knows of itself, of the time, and of whom it can reach.

use std::collections::HashSet;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::Result;
use postern_wire::Time;
use serde::Deserialize;

use crate::book::Contact;
use crate::health::Trouble;
use crate::{Desk, lock};

const PAUSE_MIN: Duration = Duration::from_secs(2);
/// A large fleet's list takes at most this part of the gateway's time.
const PAUSE_FACTOR: u32 = 50;

#[derive(Default)]
pub(super) struct Directory {
    device: Mutex<Option<Device>>,
    /// Held while it is fetched, so that an older list cannot replace a newer one.
    contacts: Mutex<Option<Vec<Contact>>>,
    /// Senders that a fresh list has lacked.
    strangers: Mutex<HashSet<String>>,
}

#[derive(Clone, Deserialize)]
pub(super) struct Device {
    pub name: Option<String>,
    pub failover: bool,
    time: Option<Time>,
}

#[derive(Deserialize)]
struct Contacts {
    contacts: Vec<Contact>,
}

impl Directory {
    pub(super) fn device(&self) -> Option<Device> {
        lock(&self.device).clone()
    }
}

pub(super) fn step(desk: &Desk) -> Result<()> {
    let began = Instant::now();
    ask_device(desk)?;
    ask_contacts(desk)?;
    desk.health.note(Trouble::Contacts, None);
    std::thread::sleep((PAUSE_FACTOR * began.elapsed()).clamp(PAUSE_MIN, 30 * PAUSE_MIN));
    Ok(())
}

pub(super) fn ask_device(desk: &Desk) -> Result<Device> {
    let device: Device = desk.gateway.peer.get("/v1/device", &[])?;
    device.time.into_iter().for_each(|time| desk.clock.set(time));
    Ok(lock(&desk.gateway.directory.device).insert(device).clone())
}

/// A report's readers are settled by its sender's missions, so a newcomer's first one waits for a fresh list.
pub(super) fn learn_of<'a>(desk: &Desk, senders: impl Iterator<Item = &'a str>) -> Result<()> {
    let mut strangers = lock(&desk.gateway.directory.strangers);
    let unknown = {
        let book = desk.history.book();
        let is_unknown =
            |name: &&str| !strangers.contains(*name) && book.contact(name, &book.scope(None)).is_none();
        Vec::from_iter(senders.filter(is_unknown))
    };
    if !unknown.is_empty() {
        // After a start this is the first that is heard, and no report is to be dated by this machine.
        ask_device(desk)?;
        ask_contacts(desk)?;
        strangers.extend(unknown.into_iter().map(String::from));
    }
    Ok(())
}

fn ask_contacts(desk: &Desk) -> Result<()> {
    let mut known = lock(&desk.gateway.directory.contacts);
    let Contacts { contacts } = desk.gateway.peer.get("/v1/contacts", &[])?;
    if known.as_ref() != Some(&contacts) {
        desk.history.annotate(|book| book.set_contacts(&contacts));
        *known = Some(contacts);
    }
    Ok(())
}
