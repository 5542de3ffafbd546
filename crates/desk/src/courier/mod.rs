//! The threads between the history and the gateway. Each repeats one step, and a failed step is simply taken again.

mod confirming;
mod directory;
mod files;
mod following;
mod receiving;
mod sending;
mod stopping;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::Result;

use self::directory::Directory;
use self::files::Download;
use crate::Desk;
use crate::health::Trouble;
use crate::peer::Peer;
use crate::signal::Signal;

const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// For a thread with nothing to do, between looks.
const IDLE_TIME: Duration = Duration::from_secs(1);

pub(crate) struct Gateway {
    peer: Peer,
    consumer: String,
    directory: Directory,
    reading: Mutex<Reading>,
    /// Raised when `reading` changes.
    read: Signal,
    /// Raised when an officer has given the gateway something to do.
    pub ordered: Signal,
    /// Raised when a bundle has been sent, or its states may have changed.
    sent: Signal,
}

/// How far the desk has got in the gateway's events, by the gateway's numbers.
#[derive(Default)]
struct Reading {
    /// Rises when reading starts over, since a gateway that has been away may number its events anew.
    round: u64,
    /// Every event through this one is stored, except for the `downloads`.
    through: u64,
    downloads: VecDeque<Download>,
}

impl Gateway {
    pub(crate) fn new(url: &str, token: &str, consumer: &str) -> Result<Self> {
        let (peer, consumer) = (Peer::new("the gateway", url, token)?, consumer.into());
        let (directory, reading, [read, ordered, sent]) = Default::default();
        Ok(Self { peer, consumer, directory, reading, read, ordered, sent })
    }

    /// The device's name, once the gateway has told it.
    pub(crate) fn name(&self) -> Option<String> {
        self.directory.device()?.name
    }
}

pub(crate) fn start(desk: &Arc<Desk>) -> Result<()> {
    let damaged = desk.history.damaged;
    let damage = format!("{damaged} records of the history cannot be read");
    desk.health.note(Trouble::Damaged, (damaged > 0).then_some(damage));

    let (mut receiver, mut confirmer, mut sender, mut follower) = Default::default();
    repeat(desk, Trouble::Receiving, move |desk| receiving::step(desk, &mut receiver))?;
    repeat(desk, Trouble::Files, files::step)?;
    repeat(desk, Trouble::Confirming, move |desk| confirming::step(desk, &mut confirmer))?;
    repeat(desk, Trouble::Sending, move |desk| sending::step(desk, &mut sender))?;
    repeat(desk, Trouble::Stopping, stopping::step)?;
    repeat(desk, Trouble::Following, move |desk| following::step(desk, &mut follower))?;
    repeat(desk, Trouble::Contacts, directory::step)?;
    repeat(desk, Trouble::Erasing, erase)?;
    if desk.mirror.is_some() {
        repeat(desk, Trouble::Standby, crate::standby::copy)?;
    }
    Ok(())
}

fn repeat(
    desk: &Arc<Desk>,
    trouble: Trouble,
    mut step: impl FnMut(&Desk) -> Result<()> + Send + 'static,
) -> Result<()> {
    let desk = desk.clone();
    thread::Builder::new().name(format!("{trouble:?}").to_lowercase()).spawn(move || {
        loop {
            let cause = step(&desk).err().map(|error| format!("{error:#}"));
            let pause = if cause.is_some() { RETRY_PAUSE } else { Duration::ZERO };
            desk.health.note(trouble, cause);
            thread::sleep(pause);
        }
    })?;
    Ok(())
}

fn erase(desk: &Desk) -> Result<()> {
    const PAUSE_MAX: Duration = Duration::from_secs(3_600);
    let Some(now) = desk.clock.surely_passed() else {
        thread::sleep(IDLE_TIME);
        return Ok(());
    };
    desk.history.erase_older(desk.keep, now).inspect_err(|_| thread::sleep(IDLE_TIME))?;
    desk.health.note(Trouble::Erasing, None);
    thread::sleep((desk.keep / 20).min(PAUSE_MAX));
    Ok(())
}
