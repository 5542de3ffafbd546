//! Breaks a command off between two of its entries, and repeats it as the operator's client does.

use postern_admin::*;
use postern_wire::{BootTime, Entropy, PublicKey, RequestId};

use crate::relay::Relay;
use crate::rig::{Rig, seconds};

/// Few commands of the models take more, with their commits.
const ENTRIES_MAX: u64 = 12;

#[derive(Debug, Clone, Copy)]
enum Cause {
    Election,
    /// Every machine restarts.
    Crash,
    /// From a backup that is older than the command.
    Restore,
    /// From one that was taken while the command ran.
    RestoreAmid,
}

/// A relay as it was while a command was half done.
pub(super) struct Glimpse {
    pub at: BootTime,
    pub relay: Relay,
    /// Whether an operator has been told by then that what the command takes away is stopped.
    pub is_promised: bool,
}

pub(super) struct Interruptions {
    dice: Entropy,
    /// The nonce of a request that was left with the next leader.
    kept: Option<RequestId>,
    /// This and the next are of the last command.
    pub glimpses: Vec<Glimpse>,
    pub story: String,
}

impl Interruptions {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            dice: Entropy::from_seed(seed.rotate_left(32)),
            kept: None,
            glimpses: Vec::new(),
            story: String::new(),
        }
    }

    pub(super) fn strikes(&mut self) -> bool {
        self.dice.below(2) == 0
    }

    /// Returns some entries later, and at any point of the last one's way to the relays.
    pub(super) fn let_run(&mut self, rig: &mut Rig) {
        let (entries, steps) =
            (1 + self.dice.below(ENTRIES_MAX).min(self.dice.below(ENTRIES_MAX)), self.dice.below(3));
        self.story += &format!(" after {entries} entries and {steps} steps;");
        let (enough, deadline) = (rig.applied.len() + entries as usize, rig.now + seconds(1));
        while rig.applied.len() < enough && rig.now < deadline {
            rig.step();
        }
        (0..steps).for_each(|_| rig.step());
    }

    /// Sends the request, and returns once the authority that was serving it is gone. `backups` are earlier ones.
    pub(super) fn break_off(
        &mut self,
        rig: &mut Rig,
        (key, request): (PublicKey, &Request),
        backups: &[Vec<u8>],
        may_be_kept: bool,
    ) {
        let causes = [Cause::Election, Cause::Crash, Cause::Restore, Cause::Restore, Cause::RestoreAmid];
        let cause = causes[self.dice.below(causes.len() as u64) as usize];
        let older = backups.get(self.dice.below(2 * backups.len() as u64) as usize);
        let mut backup = older.cloned().unwrap_or_else(|| rig.backup());
        rig.glimpses = Some(Vec::new());
        let link = rig.send(key, request.clone());
        self.let_run(rig);
        self.story += &format!(" {cause:?};");
        match cause {
            Cause::Election | Cause::Crash => backup = rig.backup(),
            Cause::Restore => {}
            Cause::RestoreAmid => {
                backup = rig.backup();
                self.let_run(rig);
            }
        }
        rig.wires.frames.remove(&link);
        let restarts = matches!(cause, Cause::Crash) || self.dice.below(2) == 0;
        if matches!(cause, Cause::Election) {
            return rig.elect();
        } else if restarts {
            rig.now = rig.now + seconds(12);
            rig.relays.iter_mut().for_each(Relay::restart);
        }
        rig.take_over(Some(&backup));
        if restarts && may_be_kept && request.cuts_off() && self.dice.below(2) == 0 {
            self.story += " kept;";
            self.note(rig, false);
            let (asked, paper) = rig.sign(key, request);
            let is_kept = rig.leave_with_node(key, paper);
            self.kept = Some(asked.nonce);
            rig.run(seconds(2));
            self.note(rig, is_kept);
        }
    }

    /// Call it with the answer to the repeat, and with the revocation that this says to wait for.
    pub(super) fn note_answer(&mut self, rig: &mut Rig, key: PublicKey, awaited: Option<u64>) {
        awaited.into_iter().for_each(|it| _ = rig.await_commit(it));
        self.note(rig, false);
        rig.step();
        if let Some(nonce) = self.kept.take() {
            rig.ask_as(key, Request::NoteServed { nonce }).unwrap();
        }
        self.note(rig, true);
        rig.glimpses = None;
    }

    fn note(&mut self, rig: &mut Rig, is_promised: bool) {
        let new = rig.glimpses.replace(Vec::new()).into_iter().flatten();
        self.glimpses.extend(new.map(|(at, relay)| Glimpse { at, relay, is_promised }));
    }
}
