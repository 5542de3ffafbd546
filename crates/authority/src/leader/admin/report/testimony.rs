//! All that the custodians said of one revocation, and whether it is enough.

use std::collections::{BTreeMap, BTreeSet};

use postern_wire::limits::CLEARANCE_SPAN;
use postern_wire::{DeviceId, GrantId, IdMap, Partition, RelayId, Time, pb};

use super::edge::{self, Bounds, Findings};
use super::first_release::FirstRelease;
use crate::leader::tracker::settled_at;
use crate::state::Lapse;

/// How one custodian stood in one partition.
#[derive(Clone, Copy)]
struct Custodian {
    tenure: u64,
    epoch: u64,
    is_whole: bool,
    is_after_purge: bool,
    /// It had purged nothing itself, whatever its peers had.
    is_intact: bool,
    /// No other boot or custodian has had its place since this time.
    unbroken_since: Time,
}

#[derive(Default)]
pub(super) struct Testimony {
    /// For each relay that has testified, whether it did so promptly.
    testifiers: BTreeMap<RelayId, bool>,
    custodians: IdMap<(RelayId, Partition), Custodian>,
    clearances: IdMap<DeviceId, Vec<pb::Clearance>>,
    edges: IdMap<GrantId, Vec<pb::EdgeEvidence>>,
    first_release: FirstRelease,
    /// Some relay has said nothing of files, since its release did not.
    leaves_out_files: bool,
}

/// The relays that could have released from a mailbox.
pub(super) struct Keepers {
    pub relays: Vec<RelayId>,
    /// A restore may have lost who they were.
    pub are_all: bool,
}

/// What can be said of one mailbox.
pub(super) struct Certainty {
    pub silent: Vec<RelayId>,
    pub is_vouched: bool,
    pub bounds: Bounds,
}

impl Testimony {
    pub(super) fn add(&mut self, relay: RelayId, testimony: pb::Testimony) {
        self.leaves_out_files |= !testimony.evidence.as_ref().is_some_and(|it| it.counts_files);
        let Some(evidence) = testimony.evidence else { return self.first_release.add(relay, testimony) };
        self.testifiers.insert(relay, evidence.prompt);
        for pb::Seats { partitions, tenure, epoch, whole, after_purge, is_intact } in evidence.seats {
            let unbroken_since = Time(evidence.booted_by).max(settled_at(epoch));
            let custodian = Custodian {
                tenure,
                epoch,
                is_whole: whole,
                is_after_purge: after_purge,
                is_intact,
                unbroken_since,
            };
            self.custodians.extend(partitions.into_iter().map(|partition| ((relay, partition), custodian)));
        }
        for mailbox in evidence.mailboxes {
            let Ok(device) = DeviceId::parse(&mailbox.device) else { continue };
            self.clearances.entry(device).or_default().extend(mailbox.clearances);
            for edge in mailbox.edges {
                let Ok(grant) = GrantId::parse(&edge.grant) else { continue };
                self.edges.entry(grant).or_default().push(edge);
            }
        }
    }

    /// The `present` ones, and those that say they kept the partition.
    pub(super) fn guess_keepers(
        &self,
        partition: Partition,
        present: impl Iterator<Item = RelayId>,
    ) -> Keepers {
        let kept = self
            .testifiers
            .keys()
            .copied()
            .filter(|relay| self.custodians.contains_key(&(*relay, partition)));
        Keepers { relays: kept.chain(present).collect::<BTreeSet<_>>().into_iter().collect(), are_all: false }
    }

    /// Whatever is on disk in two zones is with one of two whole custodians, or with one of all `keepers`,
    /// if they spoke at about the same time.
    fn is_enough(
        &self,
        keepers: &Keepers,
        partition: Partition,
        counts: impl Fn(&Custodian) -> bool,
    ) -> bool {
        let Keepers { relays: keepers, are_all } = keepers;
        let custodian = |relay: &RelayId| self.custodians.get(&(*relay, partition));
        let whole: Vec<_> =
            keepers.iter().filter_map(custodian).filter(|it| it.is_whole && counts(it)).collect();
        let has_spoken =
            |relay| self.testifiers.get(relay) == Some(&true) && custodian(relay).is_none_or(&counts);
        whole.iter().any(|one| whole.iter().filter(|other| other.epoch == one.epoch).count() > 1)
            || (*are_all && !keepers.is_empty() && keepers.iter().all(has_spoken))
    }

    /// Custodians that return late cannot become whole, since the others have purged. But each still has its own copies, and
    /// a bundle could be missing from all only if two zones had lost it.
    fn are_all_intact(&self, Keepers { relays, are_all }: &Keepers, partition: Partition) -> bool {
        let custodians = || relays.iter().map(|relay| self.custodians.get(&(*relay, partition)));
        let first = custodians().flatten().find(|it| it.is_whole && !it.is_after_purge);
        *are_all
            && first.is_some_and(|first| {
                custodians().all(|it| it.is_some_and(|it| it.is_intact && it.epoch == first.epoch))
            })
    }

    /// `logged` are the device's clearances in the authority's own log, which lacks those of the `lapses`.
    pub(super) fn certainty<'a>(
        &self,
        known: &Keepers,
        (device, partition): (DeviceId, Partition),
        logged: impl Iterator<Item = pb::Clearance>,
        lapses: impl Iterator<Item = &'a Lapse>,
    ) -> Certainty {
        let keepers = &known.relays;
        if self.is_first_release() {
            let silent: Vec<_> =
                keepers.iter().copied().filter(|it| !self.first_release.vouches(*it, partition)).collect();
            let is_vouched = silent.is_empty() && !keepers.is_empty();
            return Certainty { silent, is_vouched, bounds: Bounds::UNKNOWN };
        }
        let custodian = |relay: &RelayId| self.custodians.get(&(*relay, partition));
        let is_vouched = self.is_enough(known, partition, |custodian| !custodian.is_after_purge)
            || self.are_all_intact(known, partition);
        let is_silent = |relay: &RelayId| match is_vouched {
            true => !self.testifiers.contains_key(relay),
            false => {
                !custodian(relay).is_some_and(|custodian| custodian.is_whole && !custodian.is_after_purge)
            }
        };
        // Clearances are never purged.
        let mut bounds =
            if self.is_enough(known, partition, |_| true) { Bounds::default() } else { Bounds::UNKNOWN };
        // Any one custodian may have had the only other copy, and only its own boot is sure to have it still.
        let is_spanned = |lapse: &Lapse| {
            keepers
                .iter()
                .all(|relay| custodian(relay).is_some_and(|custodian| custodian.unbroken_since <= lapse.from))
        };
        let lost = lapses
            .filter(|lapse| !is_spanned(lapse))
            .map(|lapse| pb::Clearance { tenure: 0, until: (lapse.to + CLEARANCE_SPAN).0 });
        for clearance in self.clearances.get(&device).into_iter().flatten().copied().chain(logged).chain(lost)
        {
            bounds.cleared = bounds.cleared.max(clearance.until);
            if clearance.tenure == 0
                || !keepers.iter().filter_map(custodian).any(|it| it.tenure == clearance.tenure)
            {
                bounds.doubt = bounds.doubt.max(clearance.until);
            }
        }
        Certainty { silent: keepers.iter().copied().filter(is_silent).collect(), is_vouched, bounds }
    }

    /// `None` if no custodian knew of any bundle. It frees the edge's evidence, or the last step would free it all.
    pub(super) fn take_tally(&mut self, grant: GrantId, certainty: &Certainty) -> Option<Findings> {
        if self.is_first_release() {
            let tally = self.first_release.tally(grant, certainty.is_vouched)?;
            return Some(Findings { tally, waiting: tally.never_handed, ..Findings::default() });
        }
        Some(edge::tally(&self.edges.remove(&grant)?, certainty.bounds))
    }

    pub(super) fn counts_files(&self) -> bool {
        !self.leaves_out_files
    }

    fn is_first_release(&self) -> bool {
        self.testifiers.is_empty()
    }
}
