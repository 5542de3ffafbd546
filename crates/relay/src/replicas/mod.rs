//! This relay's copy of each of its partitions: whether it is whole, and whom it must merge from.

mod heirs;
mod openings;
mod table;
mod witnessing;

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::Time;
use postern_wire::{BootTime, Header, Partition, RelayId};
use smallvec::SmallVec;

pub(crate) use self::openings::{Lone, Openings};
pub(crate) use self::witnessing::Outset;
use crate::coverage::{Boot, Coverage, Heard};
use crate::custody::{Directory, Kept};
use crate::effect::Effect;
use crate::view::View;

/// Lets a burst of refusals, or copies that are still in flight, pass first.
const MERGE_DELAY: Duration = Duration::from_millis(100);
const LOST_PEER_MERGE_DELAY: Duration = Duration::from_secs(1);
const MERGE_PATIENCE: Duration = Duration::from_secs(1);
/// By then every caught-up device has been compared again. A merge from a dead peer is overdue for ever.
const MISS_REMEMBERED: Duration = Duration::from_secs(10);

/// A merge that is to be made.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Due {
    pub(crate) peer: RelayId,
    pub(crate) at: BootTime,
    /// Something is known or likely to be missing. Otherwise it is routine.
    pub(crate) is_needed: bool,
    /// The peer has offered its copies, and waits to hear that they are taken.
    pub(crate) is_offered: bool,
    /// Since when this relay knows that the peer has something for it.
    pub(crate) missed_since: Option<BootTime>,
    /// Until it is made, one more failure would delay phones for as long as that lasts.
    pub(crate) is_pressing: bool,
}

impl Due {
    pub(crate) fn routine(peer: RelayId, at: BootTime) -> Self {
        Self { peer, at, is_needed: false, is_offered: false, missed_since: None, is_pressing: false }
    }

    fn needed(peer: RelayId, at: BootTime) -> Self {
        Self { is_needed: true, ..Self::routine(peer, at) }
    }
}

#[derive(Default)]
pub(crate) struct Replica {
    /// The epoch that gave this relay the partition.
    since: u64,
    /// The newest epoch that changed any of its custodians.
    version: u64,
    /// Rises whenever unfinished merges stop counting.
    pub(crate) generation: u64,
    /// Every boot starts as not whole, since an old disk looks like any other.
    whole: bool,
    /// The epoch that was named by its first lease since the boot, or since it was last `damaged_at`.
    unbroken_from: Option<u64>,
    /// See [`Coverage::seems_unbroken_from`].
    seems_unbroken_from: Option<u64>,
    damaged_at: Option<BootTime>,
    /// See [`Coverage::whole_at`]. It is read at the boot.
    whole_at: Time,
    /// See [`Coverage::is_old`].
    is_old: bool,
    /// The vacancy in which it has merged from the other survivor.
    paired_in: Option<u64>,
    /// See [`Coverage::covers`]. They count once this copy is whole.
    covers: [Option<Boot>; 3],
    /// While it is an heir that fetches no old mail.
    rests_until: Option<BootTime>,
    /// Its seat was handed back to it, and its disk still has what it held before.
    is_handed_back: bool,
    /// Until whole: whom it has merged from.
    merged: Vec<(RelayId, Coverage)>,
    pub(crate) due: SmallVec<[Due; 2]>,
    pub(crate) running: Option<Due>,
    /// When a peer last had a bundle or a receipt that this relay did not get, or could not take.
    missed_at: Option<BootTime>,
    /// How far the authority has sent its grants and cards.
    directory_through: u64,
    /// Peers had applied the revocations up to this one, and so may have purged their edges, before this copy was
    /// first whole.
    purged_through: u64,
    /// The latest revocation that each peer had applied, by its last word.
    peers_revocations: BTreeMap<RelayId, u64>,
    /// By when each peer's disk last lost records, unless it has made up for them.
    peers_damage: BTreeMap<RelayId, Time>,
    /// The whole peers without such damage that it has merged from, since the boot or its own last damage.
    sound_sources: SmallVec<[RelayId; 2]>,
    /// Those have been all the other custodians. So it has every accepted bundle back that its own disk has lost.
    is_made_up: bool,
    was_whole: bool,
    pub(crate) openings: Openings,
}

impl Replica {
    pub(crate) fn is_whole(&self) -> bool {
        self.whole
    }

    /// Its disk shows that it was whole before it was away, so it lacks only what has come since.
    pub(crate) fn has_been_away(&self) -> bool {
        self.whole_at > Time(0) || self.is_handed_back
    }

    pub(crate) fn merged(&self) -> &[(RelayId, Coverage)] {
        &self.merged
    }

    /// A newcomer's merges wait for its epoch to take effect. Until then a restore of the authority can lose that,
    /// and the replaced custodian would have bundles accepted again.
    pub(crate) fn may_merge(&self, view: View) -> bool {
        self.since <= view.effective_epoch() && !self.rests()
    }

    /// What `answers` add up to, with this copy.
    pub(crate) fn hearing<'a>(
        &self,
        view: View<'a>,
        partition: Partition,
        answers: &'a [(RelayId, Coverage)],
    ) -> Heard<'a> {
        Heard { layout: view.layout, partition, own: (view.own, self.coverage(view, partition)), answers }
    }

    fn coverage(&self, view: View, partition: Partition) -> Coverage {
        let Self { whole, unbroken_from, paired_in, whole_at, is_old, seems_unbroken_from, .. } = *self;
        let vacancy = view.heeded_vacancy(partition).map(|vacancy| vacancy.from);
        let is_blank = self.is_blank(view);
        // Only the authority knows whether the relay has run on another disk since, and it says so before a lease.
        let whole_at = if unbroken_from.is_some() { whole_at } else { Time(0) };
        Coverage {
            whole,
            unbroken_from,
            vacancy,
            paired_in,
            whole_at,
            is_old,
            is_blank,
            seems_unbroken_from,
            shuns_in: self.survives_with(view, partition).map(|(_, vacancy)| vacancy.from),
            unbroken_boot: (!whole && self.damaged_at.is_none()).then(|| view.boot.into()),
            covers: self.covers.map(|boot| boot.filter(|_| whole)),
            ..Coverage::default()
        }
    }

    /// See [`Coverage::is_blank`].
    pub(crate) fn is_blank(&self, view: View) -> bool {
        view.is_blank && !self.was_whole
    }

    fn note_lease(&mut self, view: View) {
        let is_since_damage = self.damaged_at.is_none_or(|at| view.has_lease_asked_after(at));
        let named =
            view.gate.lease().filter(|_| is_since_damage).map(|lease| lease.checkpoint().placement_epoch);
        self.unbroken_from = self.unbroken_from.or(named);
    }

    pub(crate) fn is_behind(&self, peer: RelayId) -> bool {
        self.due.iter().chain(&self.running).any(|due| due.peer == peer && due.is_needed)
    }

    /// When it last missed something, if the merge that would bring that is overdue, as on a slow or a full disk.
    pub(crate) fn missed_unmended(&self, now: BootTime) -> Option<BootTime> {
        let is_overdue = |due: &Due| due.missed_since.is_some_and(|since| since + MERGE_PATIENCE <= now);
        self.missed_at
            .filter(|at| now < *at + MISS_REMEMBERED && self.due.iter().chain(&self.running).any(is_overdue))
    }

    pub(crate) fn directory_through(&self) -> u64 {
        self.directory_through
    }

    pub(crate) fn openings(&self) -> &Openings {
        &self.openings
    }

    pub(crate) fn purged_through(&self) -> u64 {
        self.purged_through
    }

    pub(crate) fn revocation_at(&self, peer: RelayId) -> u64 {
        self.peers_revocations.get(&peer).copied().unwrap_or(0)
    }

    /// By when all of these had lost records. They may have had the only copies of an accepted bundle.
    pub(crate) fn all_damaged_by(&self, peers: impl Iterator<Item = RelayId>) -> Option<Time> {
        peers.map(|peer| self.peers_damage.get(&peer).copied()).min().flatten()
    }

    pub(crate) fn note_peers_damage(&mut self, peer: RelayId, by: Time) {
        if by > Time(0) {
            self.peers_damage.insert(peer, by);
        } else {
            self.peers_damage.remove(&peer);
        }
    }

    fn note_whole_source(&mut self, view: View, partition: Partition, peer: RelayId) {
        if !(self.is_made_up || self.peers_damage.contains_key(&peer) || self.sound_sources.contains(&peer)) {
            self.sound_sources.push(peer);
            self.is_made_up = view.co_custodians(partition).all(|it| self.sound_sources.contains(&it));
        }
    }

    pub(crate) fn note_peers_revocation(&mut self, peer: RelayId, number: u64) {
        self.peers_revocations.insert(peer, number);
        if !self.was_whole {
            self.purged_through = self.purged_through.max(number);
        }
    }

    pub(crate) fn schedule(&mut self, new: Due) {
        match self.due.iter_mut().find(|due| due.peer == new.peer) {
            Some(due) => {
                due.at = due.at.min(new.at);
                due.is_needed |= new.is_needed;
                due.is_offered |= new.is_offered;
                due.is_pressing |= new.is_pressing;
                due.missed_since = due.missed_since.into_iter().chain(new.missed_since).min();
            }
            None => self.due.push(new),
        }
    }

    pub(crate) fn need(&mut self, peer: RelayId, at: BootTime) {
        self.schedule(Due::needed(peer, at));
    }
}

/// A copy that this relay can say something for, though it has become a former custodian.
struct Left {
    since: u64,
    generation: u64,
    state: LeftAs,
}

#[derive(Clone, Copy, PartialEq)]
enum LeftAs {
    /// In this boot.
    Whole,
    SeemingIntact,
    /// See [`Coverage::left_unbroken`].
    Unbroken,
}

impl Left {
    fn of(replica: &Replica) -> Option<Self> {
        let state = match replica {
            Replica { whole: true, .. } => LeftAs::Whole,
            Replica { whole_at, is_old: false, .. } if *whole_at > Time(0) => LeftAs::SeemingIntact,
            Replica { unbroken_from: Some(from), since, .. } if from < since => LeftAs::Unbroken,
            _ => return None,
        };
        if replica.rests() {
            tracing::debug!("an heir hands a seat back");
        }
        Some(Self { since: replica.since, generation: replica.generation, state })
    }

    fn seems_whole(&self) -> bool {
        self.state != LeftAs::Unbroken
    }

    fn coverage(&self) -> (Coverage, u64) {
        let coverage = Coverage {
            left_whole: (self.state == LeftAs::Whole).then_some(self.since),
            seems_left_whole: self.seems_whole().then_some(self.since),
            left_unbroken: (self.state == LeftAs::Unbroken).then_some(self.since),
            ..Coverage::default()
        };
        (coverage, self.generation)
    }
}

#[derive(Default)]
pub(crate) struct Replicas {
    own: table::Table,
    left: BTreeMap<Partition, Left>,
    /// The epoch of the milestone that the boot found, unless the disk is known to have lost something since.
    seems_unbroken_from: Option<u64>,
    /// As of the last lease.
    effective_epoch: u64,
    generations: u64,
    /// When each peer last made this relay fall behind in all that they share.
    behind_since: BTreeMap<RelayId, BootTime>,
    /// No replica remembers a miss after this.
    misses_end_at: BootTime,
}

impl Replicas {
    pub(crate) fn get(&self, partition: Partition) -> Option<&Replica> {
        self.own.get(&partition)
    }

    /// Whether nothing can be accepted without this relay, as far as it knows, and it has all that was before.
    pub(crate) fn is_paired(&self, view: View, partition: Partition) -> bool {
        self.get(partition).is_some_and(|replica| replica.is_paired(view, partition))
    }

    pub(crate) fn has_missed_lately(&self, now: BootTime) -> bool {
        now < self.misses_end_at
    }

    /// What this relay can say for its copy, and a number that changes if that may have stopped being true.
    pub(crate) fn coverage(&self, view: View, partition: Partition) -> Option<(Coverage, u64)> {
        let kept = self.get(partition).map(|replica| (replica.coverage(view, partition), replica.generation));
        kept.or(self.left.get(&partition).map(Left::coverage))
    }

    /// Whether its disk's damage can have cost that partition no accepted bundle.
    pub(crate) fn has_made_up_for_damage(&self, partition: Partition) -> bool {
        self.get(partition).is_some_and(|replica| replica.is_made_up)
    }

    /// The partitions that it has handed on intact and is still a former custodian of, each with its `since`.
    pub(crate) fn left(&self) -> impl Iterator<Item = (Partition, u64)> {
        self.left
            .iter()
            .filter(|(_, left)| left.seems_whole())
            .map(|(partition, left)| (*partition, left.since))
    }

    /// The partitions that no custodian is left to refill.
    pub(crate) fn count_blank(&self, view: View) -> u32 {
        let is_hopeless = |(partition, replica): &(Partition, &Replica)| {
            let heard = replica.hearing(view, *partition, &replica.merged);
            heard.are_all_blank() && heard.unheard().next().is_none()
        };
        self.iter().filter(|(_, replica)| replica.is_blank(view)).filter(is_hopeless).count() as u32
    }

    /// Whether the partition's grants have reached the number that the checkpoint names.
    pub(crate) fn has_current_directory(&self, view: View, partition: Partition) -> bool {
        let named = view.gate.lease().map_or(u64::MAX, |lease| lease.checkpoint().directory);
        self.get(partition).is_some_and(|replica| replica.directory_through >= named)
    }

    pub(crate) fn openings_mut(&mut self, partition: Partition) -> Option<&mut Openings> {
        self.get_mut(partition).map(|replica| &mut replica.openings)
    }

    /// Returns the news for its recipient, if any. A new run may wait for `patience` for a peer to vouch for it.
    pub(crate) fn note_kept(
        &mut self,
        directory: &Directory,
        now: BootTime,
        header: &Header,
        kept: Kept,
        patience: Duration,
    ) -> Option<Effect> {
        if kept == Kept::Opening
            && let Some(edge) = directory.edge(header.grant)
            && let Some(openings) = self.openings_mut(edge.partition)
        {
            openings.doubt(header.grant, header.place.run, now, now + patience);
        }
        (kept != Kept::Known).then_some(Effect::BundleKept(header.grant, header.place))
    }

    pub(crate) fn note_directory(&mut self, partition: Partition, through: u64) {
        if let Some(replica) = self.get_mut(partition) {
            replica.directory_through = replica.directory_through.max(through);
        }
    }

    pub(crate) fn doubt_directory(&mut self) {
        self.own.values_mut().for_each(|replica| replica.directory_through = 0);
    }

    pub(crate) fn get_mut(&mut self, partition: Partition) -> Option<&mut Replica> {
        self.own.get_mut(&partition)
    }

    pub(crate) fn sift(&mut self, now: BootTime) {
        self.own.sift(now);
    }

    /// Those that may have a merge due. Call [`Self::sift`] first.
    pub(crate) fn restless(&self) -> impl Iterator<Item = (Partition, &Replica)> {
        self.own.restless()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Partition, &Replica)> {
        self.own.iter().map(|(partition, replica)| (*partition, replica))
    }
}

impl Replicas {
    /// Brings the replicas into line with the placement. Returns whether any must merge afresh.
    pub(crate) fn take_up(&mut self, view: View) -> bool {
        let (own, generations) = (view.own, self.generations);
        let (layout, Replicas { own: replicas, left, .. }) = (view.layout, &mut *self);
        let lost = replicas.extract_if(.., |partition, replica| {
            layout.custodian(*partition, own).is_none_or(|custodian| custodian.since != replica.since)
        });
        left.extend(lost.filter_map(|(partition, replica)| Some((partition, Left::of(&replica)?))));
        for partition in view.layout.partitions() {
            let Some(custodian) = view.layout.custodian(partition, own) else { continue };
            let replica = self.own.entry(partition).or_insert_with(|| Replica {
                since: custodian.since,
                seems_unbroken_from: self.seems_unbroken_from,
                rests_until: heirs::rest_until(view, partition),
                is_handed_back: self.left.get(&partition).is_some_and(Left::seems_whole),
                ..Replica::default()
            });
            replica.note_lease(view);
            replica
                .due
                .retain(|due| due.is_offered || view.sources(partition).any(|source| source == due.peer));
            let version = view.layout.version(partition);
            if std::mem::replace(&mut replica.version, version) != version {
                self.start_merges_afresh(view, partition);
            } else {
                self.become_whole_if_merged(view, partition);
            }
        }
        self.left.retain(|partition, _| layout.former(*partition).contains(&own));
        self.own.sort_unstable_keys();
        self.generations != generations
    }

    /// At the boot: every partition that it had in that epoch was whole at that time.
    pub(crate) fn recall_whole(&mut self, epoch: u64, at: Time, is_old: bool) {
        self.own
            .values_mut()
            .filter(|replica| replica.since <= epoch)
            .for_each(|replica| (replica.whole_at, replica.is_old) = (at, is_old));
    }

    /// At the boot, on a disk that is not known to have lost anything since that epoch. `left` is as [`Self::left`] gave it.
    pub(crate) fn recall_moves(&mut self, view: View, epoch: u64, left: &[(Partition, u64)]) {
        self.seems_unbroken_from = Some(epoch);
        self.own.values_mut().for_each(|replica| replica.seems_unbroken_from = Some(epoch));
        let left = left.iter().filter(|(partition, _)| view.layout.former(*partition).contains(&view.own));
        self.left = left
            .map(|&(partition, since)| {
                (partition, Left { since, generation: 0, state: LeftAs::SeemingIntact })
            })
            .collect();
    }

    /// Before the first lease: the disk has turned out to be an old one.
    pub(crate) fn forget_moves(&mut self) {
        self.seems_unbroken_from = None;
        self.own.values_mut().for_each(|replica| replica.seems_unbroken_from = None);
        self.left.clear();
    }

    /// Returns whether an epoch has taken effect.
    pub(crate) fn lease_taken(&mut self, view: View) -> bool {
        let effective_epoch = view.effective_epoch();
        let has_news = std::mem::replace(&mut self.effective_epoch, effective_epoch) != effective_epoch;
        if !has_news && self.own.values().all(|replica| replica.unbroken_from.is_some()) {
            return false;
        }
        for (partition, replica) in &mut self.own {
            replica.note_lease(view);
            if has_news && let Some(survivor) = replica.unpaired_with(view, *partition) {
                replica.need(survivor, view.now);
            }
        }
        has_news
    }

    fn start_merges_afresh(&mut self, view: View, partition: Partition) {
        let Some(replica) = self.own.get_mut(&partition) else { return };
        self.generations += 1;
        replica.generation = self.generations;
        replica.merged.clear();
        replica.covers = Default::default();
        view.sources(partition).for_each(|source| replica.need(source, view.now));
    }

    /// After damage: the copy may lack what it once signalled.
    pub(crate) fn distrust_copy(&mut self, view: View, partition: Partition) {
        if let Some(replica) = self.get_mut(partition) {
            (replica.whole, replica.unbroken_from, replica.paired_in) = (false, None, None);
            (replica.damaged_at, replica.whole_at) = (Some(view.now), Time(0));
            replica.seems_unbroken_from = None;
            (replica.sound_sources, replica.is_made_up) = Default::default();
        }
        self.seems_unbroken_from = None;
        self.left.remove(&partition);
        self.start_merges_afresh(view, partition);
    }

    /// Notes a finished merge whose records are durable.
    pub(crate) fn note_merged(
        &mut self,
        view: View,
        partition: Partition,
        outset: Outset,
        (peer, coverage): (RelayId, Coverage),
    ) {
        if let Some(replica) = self.get_mut(partition).filter(|replica| !replica.whole) {
            replica.merged.retain(|(relay, _)| *relay != peer);
            replica.merged.push((peer, coverage));
            self.become_whole_if_merged(view, partition);
        }
        if let Some(replica) = self.get_mut(partition).filter(|_| coverage.whole) {
            replica.note_whole_source(view, partition, peer);
            replica.note_witnessed(view, partition, outset, (peer, coverage));
        }
    }

    fn become_whole_if_merged(&mut self, view: View, partition: Partition) {
        if let Some(replica) = self.get_mut(partition).filter(|replica| !replica.whole) {
            replica.whole = replica.hearing(view, partition, &replica.merged).makes_whole();
            replica.was_whole |= replica.whole;
        }
    }

    /// `peer` has something that this relay lacks, in one partition or in any.
    pub(crate) fn fall_behind(&mut self, view: View, peer: RelayId, partition: Option<Partition>) {
        let at = view.now + MERGE_DELAY;
        let range = match partition {
            Some(partition) => self.own.get_index_of(&partition).map_or(0..0, |index| index..index + 1),
            // Nothing that the last call scheduled can have started yet.
            None if self.behind_since.get(&peer).is_some_and(|since| view.now < *since + MERGE_DELAY) => {
                return;
            }
            None => {
                self.behind_since.insert(peer, view.now);
                0..self.own.len()
            }
        };
        for (partition, replica) in &mut self.own[range] {
            if view.layout.custodian(*partition, peer).is_some() {
                replica.schedule(Due { missed_since: Some(view.now), ..Due::needed(peer, at) });
                replica.missed_at = Some(view.now);
                self.misses_end_at = view.now + MISS_REMEMBERED;
            }
        }
    }

    /// A lost peer may have copied its last bundles to the third custodian only.
    pub(crate) fn make_up_for(&mut self, view: View, lost: RelayId) {
        for (partition, replica) in
            self.own.iter_mut().filter(|(partition, _)| view.layout.custodian(**partition, lost).is_some())
        {
            view.co_custodians(*partition)
                .for_each(|co_custodian| replica.need(co_custodian, view.now + LOST_PEER_MERGE_DELAY));
        }
    }
}
