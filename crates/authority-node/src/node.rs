//! What a running node's parts share.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, OnceLock};

use openraft::async_runtime::WatchReceiver;
use postern_authority::Reach;
use postern_wire::{BootTime, PublicKey};
use tokio::sync::watch;
use tokio::task::block_in_place;

use crate::error::Error;
use crate::folder::{Folder, was_in_use, write_in_use, write_roster};
use crate::handle::Handle;
use crate::histories::{Holding, Standing};
use crate::host::Host;
use crate::raft_links::Links;
use crate::restart::Restart;
use crate::roster::Roster;
use crate::stage::Stage;
use crate::storage::{BackupSummary, Damage, LogStore, Machine, Room, SnapshotFile};
use crate::types::Types;

const UNPOISONED: &str = "nothing panics while it holds the roster";

pub(crate) type Raft = openraft::Raft<Types, Machine>;

pub(crate) fn read_metrics<T>(raft: &Raft, read: impl FnOnce(&openraft::RaftMetrics<Types>) -> T) -> T {
    read(&raft.metrics().borrow_watched())
}

pub(crate) struct Node {
    pub key: PublicKey,
    pub host: Handle<Host>,
    pub links: Handle<Links>,
    pub started: BootTime,
    pub log: LogStore,
    pub snapshots: SnapshotFile,
    /// Empty until the node has heard from the others.
    pub raft: OnceLock<Raft>,
    /// What `restore` has put beside the log, until it is used or dropped.
    pub backup: watch::Sender<Option<BackupSummary>>,
    pub restarts: watch::Sender<Option<Restart>>,
    /// Of the whole log at the start, or of what has been applied since.
    reach: watch::Sender<Reach>,
    /// Whether the roster may be older than what relays know.
    is_in_doubt: AtomicBool,
    pub damage: Damage,
    pub probe_rounds: AtomicU64,
    /// The voters that did not answer in the last round.
    pub misses: watch::Sender<Vec<PublicKey>>,
    was_in_use: AtomicBool,
    pub dir: PathBuf,
    pub data: PathBuf,
    pub room: Room,
    /// As much of what the logic keeps as is in `data`.
    pub saved_requests: tokio::sync::Mutex<Vec<postern_wire::pb::KeptRequest>>,
    stage: watch::Sender<Stage>,
    roster: Mutex<Roster>,
    /// Whether the file is older than `roster`, for lack of room.
    roster_file: Mutex<bool>,
}

impl Node {
    pub(crate) fn new(
        folder: &Folder,
        (host, links): (Handle<Host>, Handle<Links>),
        log: LogStore,
        snapshots: SnapshotFile,
        damage: Damage,
        backup: Option<BackupSummary>,
        reach: Reach,
    ) -> Self {
        let node = Self {
            key: folder.key.public(),
            host,
            links,
            log,
            snapshots,
            raft: OnceLock::new(),
            backup: watch::Sender::new(backup),
            restarts: watch::Sender::new(None),
            misses: watch::Sender::default(),
            reach: watch::Sender::new(reach),
            is_in_doubt: true.into(),
            data: folder.data(),
            room: Room::new(folder.data()),
            saved_requests: Default::default(),
            damage,
            started: BootTime::now(),
            probe_rounds: 0.into(),
            was_in_use: false.into(),
            dir: folder.dir.clone(),
            stage: watch::Sender::new(Stage::Asking { silent_zones: Vec::new() }),
            roster_file: Mutex::new(false),
            roster: Mutex::new(folder.roster.clone()),
        };
        node.announce(folder.roster.clone());
        if was_in_use(&node.dir) {
            node.note_use();
        }
        node
    }

    pub(crate) fn stage(&self) -> Stage {
        self.stage.borrow().clone()
    }

    pub(crate) fn set_stage(&self, stage: Stage) {
        self.stage.send_replace(stage);
    }

    pub(crate) fn roster(&self) -> Roster {
        self.roster.lock().expect(UNPOISONED).clone()
    }

    pub(crate) fn change_roster(&self, change: impl FnOnce(Roster) -> Roster) -> Result<(), Error> {
        let mut roster = self.roster.lock().expect(UNPOISONED);
        let changed = change(roster.clone());
        if changed == *roster {
            return Ok(());
        }
        *roster = changed.clone();
        self.announce(changed);
        drop(roster);
        // A slow disk must not hold up those who only read it.
        self.save_roster(true)
    }

    pub(crate) fn save_roster_if_owed(&self) -> Result<(), Error> {
        self.save_roster(false)
    }

    fn save_roster(&self, has_changed: bool) -> Result<(), Error> {
        block_in_place(|| {
            let mut is_owed = self.roster_file.lock().expect(UNPOISONED);
            let written =
                if has_changed || *is_owed { write_roster(&self.dir, &self.roster()) } else { Ok(()) };
            // To exit would leave the file just as old, and stop deliveries too.
            *is_owed = written.as_ref().is_err_and(Error::is_for_lack_of_room);
            if *is_owed { Ok(()) } else { written }
        })
    }

    pub(crate) fn is_in_doubt(&self) -> bool {
        self.is_in_doubt.load(Ordering::Relaxed)
    }

    pub(crate) fn set_doubt(&self, is_in_doubt: bool) {
        if self.is_in_doubt.swap(is_in_doubt, Ordering::Relaxed) != is_in_doubt {
            self.host.run(move |host| host.inquiry.is_in_doubt = is_in_doubt);
        }
    }

    pub(crate) fn note_reach(&self, applied: Reach) {
        self.reach.send_modify(|reach| {
            // A member's log is the leader's, which may have replaced the end of its own.
            if applied.checkpoint >= reach.checkpoint || !self.is_in_doubt() {
                *reach = applied;
            }
        });
    }

    /// Whether the log names other nodes than the roster, and is the older of the two.
    pub(crate) fn is_log_outdated(&self) -> bool {
        let (roster, logged) = (self.roster(), self.logged_roster());
        logged.is_some_and(|logged| roster.outdates(&logged, self.reach.borrow().placement_epoch))
    }

    pub(crate) fn logged_roster(&self) -> Option<Roster> {
        let membership = self.log.last_membership().or_else(|| self.snapshots.membership());
        Roster::of(&membership?, self.roster().number)
    }

    pub(crate) fn standing(&self) -> Standing {
        let (key, last, backup) = (self.key, self.log.position().last, *self.backup.borrow());
        let (holding, checkpoint) = match backup {
            Some(backup) => (Holding::Backup, backup.checkpoint),
            None if self.raft.get().is_none() && self.is_log_outdated() => {
                (Holding::Outdated, self.reach.borrow().checkpoint)
            }
            None => (Holding::Log, self.reach.borrow().checkpoint),
        };
        Standing { key, holding, checkpoint, last }
    }

    /// The first wish counts.
    pub(crate) fn wish_restart(&self, restart: Restart) {
        self.restarts.send_modify(|wished| _ = wished.get_or_insert(restart));
    }

    /// Never returns.
    pub(crate) async fn restart<T>(&self, restart: Restart) -> T {
        self.wish_restart(restart);
        std::future::pending().await
    }

    pub(crate) fn was_in_use(&self) -> bool {
        self.was_in_use.load(Ordering::Relaxed)
    }

    /// Until it has, it makes no snapshot, and its log lives on its reserve.
    pub(crate) fn has_room(&self) -> bool {
        block_in_place(|| self.room.fits(self.snapshots.next_bytes()))
    }

    /// By how much its log can still grow, if it had no room at the last look.
    pub(crate) fn last_bytes(&self) -> Option<u64> {
        self.room.scarce_bytes().map(|free| free + self.log.spare_bytes())
    }

    /// Kept apart from the log, since it matters only once that is lost.
    pub(crate) fn note_use(&self) {
        if self.was_in_use.swap(true, Ordering::Relaxed) {
            return;
        }
        self.host.run(|host| host.logic.note_use());
        if !was_in_use(&self.dir)
            && let Err(error) = block_in_place(|| write_in_use(&self.dir))
        {
            tracing::warn!(%error, "cannot note that the network is in use");
        }
    }

    fn announce(&self, roster: Roster) {
        let keys: BTreeSet<_> = roster.all().map(|member| member.key).collect();
        self.links.run(|links| links.set_members(keys));
        self.host.run(|host| {
            host.logic.set_members(roster.voters.clone());
            host.inquiry.roster = roster;
        });
    }
}
