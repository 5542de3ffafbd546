//! Which run a position belongs to, and why no two bundles ever leave a device with the same position.
//!
//! A process can be rolled back with its memory, as by a snapshot of its machine, and cannot tell. Say that it had
//! sent A at position 5 since the snapshot. It now gives 5 to B. If relays held both, a receipt for either would
//! free the other. So a position first leaves the device only once it is *proven* to have no rival, in one of two ways:
//!
//! - Its run was drawn after its bundle was fixed. That holds for a run's first position, and for all that were moved.
//! - Its run was drawn while a link served, and that link has answered a ping that names the bundle. A copy on another
//!   link has another run, since the id depends on a number that the relay drew for the link. Two copies on one link
//!   read the same pongs in the same order, so at least one of them first reads a pong that it has not asked for, and hangs up.
//!
//! A position that has lost its link before that is given up, and its bundle moves to a new run. No relay has seen the
//! old position. A position that has once left is proven for good, and is submitted again as it is.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::limits::RECEIPT_SKIPS_MAX;
use postern_wire::{
    BootTime, BundleId, Envelope, GrantId, Hash, Header, Lineage, MissionTag, Place, Receipt, Time,
};

use super::version1::may_be_of_first_release;
use super::{Edges, entries, entry_key};
use crate::directory::Directory;
use crate::outbox::bundles::{envelop, sent_bundle};
use crate::records::{CopyId, Dates, Entry, Sending};
use crate::transaction::Transaction;
use crate::{Error, Result};

/// With no link, a bundle after such a pause starts a run. It then never has to move, and a later process can still
/// tell that it has expired.
const BURST_GAP_MAX: Duration = Duration::from_secs(1);
/// How many runs of an edge a process knows for its own once they are accepted.
const ACCEPTED_RUNS_MAX: usize = 8;
/// A receipt that has too many skips calls its oldest positions *unknown*. Each run has a receipt of its own, so a run ends
/// before its own skips could be too many. Each [turn](OwnTip::turns_at) can begin one skip, and split another.
const TURNS_MAX: usize = RECEIPT_SKIPS_MAX / 2 - 1;

pub(crate) fn first_number(hash: Hash) -> u64 {
    u64::from_be_bytes(*hash.0.first_chunk().expect("a hash is longer"))
}

/// A receipt of an earlier version names no bundles, and is taken at its word.
pub(crate) fn names(receipt: &Receipt, lineage: Option<Lineage>) -> bool {
    receipt.lineage.is_none_or(|named| lineage == Some(named))
}

pub(crate) enum Proof {
    Sure,
    AwaitsPong(BundleId),
    /// The recipient's key is set aside while the directory is fetched anew, so the bundle cannot move yet.
    AwaitsKey,
}

/// What this process knows of its runs, beyond what the store says.
#[derive(Default)]
pub(super) struct Runs {
    /// Rises whenever a link begins or ceases to serve.
    era: u64,
    has_link: bool,
    /// From the Welcome of the link that served last.
    salt: u64,
    own_tips: BTreeMap<GrantId, OwnTip>,
}

/// This process's last write on an edge. Any other tip calls for a new run.
struct OwnTip {
    place: Place,
    lineage: Option<Lineage>,
    era: u64,
    written_at: BootTime,
    /// This process's earlier runs: all that may have positions that are not accepted, and the last few others.
    earlier: Vec<u64>,
    expires_at: Time,
    mission: Option<MissionTag>,
    /// How many its run has had.
    turns: usize,
}

impl OwnTip {
    /// Whether the next bundle can be skipped where this one is delivered, however the recipient collects.
    fn turns_at(&self, next: &Header) -> bool {
        next.expires_at < self.expires_at || next.mission.is_some() && next.mission != self.mission
    }
}

impl Runs {
    pub(super) fn note_all_accepted(&mut self, grant: GrantId) {
        if let Some(OwnTip { earlier, .. }) = self.own_tips.get_mut(&grant) {
            earlier.drain(..earlier.len().saturating_sub(ACCEPTED_RUNS_MAX));
        }
    }

    fn set_tip(&mut self, header: &Header, written_at: BootTime) {
        let (grant, place, lineage) = (header.grant, header.place, header.lineage());
        let (mut earlier, mut turns) = (Vec::new(), 0);
        if let Some(own) = self.own_tips.remove(&grant) {
            if own.place.run == place.run {
                turns = own.turns + usize::from(own.turns_at(header));
            }
            earlier = own.earlier;
            earlier.extend((own.place.run != place.run).then_some(own.place.run));
        }
        let (era, Header { expires_at, mission, .. }) = (self.era, *header);
        self.own_tips
            .insert(grant, OwnTip { place, lineage, era, written_at, earlier, expires_at, mission, turns });
    }
}

impl Edges {
    /// Any other run may come from a backup, whose record of submissions is out of date.
    pub(crate) fn is_own_run(&self, grant: GrantId, run: u64) -> bool {
        self.runs.own_tips.get(&grant).is_some_and(|own| own.place.run == run || own.earlier.contains(&run))
    }

    /// Whether the run was drawn while the link that serves now was serving.
    pub(crate) fn is_of_serving_link(&self, grant: GrantId, run: u64) -> bool {
        let Runs { era, has_link, own_tips, .. } = &self.runs;
        *has_link && own_tips.get(&grant).is_some_and(|own| (own.place.run, own.era) == (run, *era))
    }

    pub(crate) fn tip_lineage(&self, grant: GrantId) -> Lineage {
        self.runs.own_tips.get(&grant).and_then(|own| own.lineage).unwrap_or_default()
    }

    /// A link has begun to serve, perhaps in another's place.
    pub(crate) fn gain_link(&mut self, salt: u64) {
        (self.runs.era, self.runs.has_link, self.runs.salt) = (self.runs.era + 1, true, salt);
    }

    pub(crate) fn has_link(&self) -> bool {
        self.runs.has_link
    }

    pub(crate) fn lose_link(&mut self) {
        self.runs.era += u64::from(std::mem::take(&mut self.runs.has_link));
    }

    /// The header, with the position after the edge's tip. A run has one version, as its receipts do.
    pub(crate) fn position(&self, tx: &mut Transaction, header: Header) -> Result<Header> {
        self.position_in_run(tx.now, header)
            .map_or_else(|| self.position_in_new_run(tx, header, &header.bundle().0), Ok)
    }

    fn position_in_run(&self, now: BootTime, header: Header) -> Option<Header> {
        let (tip, own) = (self.sending.get(header.grant).tip, self.runs.own_tips.get(&header.grant)?);
        let goes_on = own.place == tip
            && own.lineage.is_some() == (header.version >= 3)
            && own.era == self.runs.era
            && (own.turns < TURNS_MAX || !own.turns_at(&header))
            && (self.runs.has_link || now - own.written_at <= BURST_GAP_MAX);
        let (place, follows) = (Place { seq: tip.seq + 1, ..tip }, own.lineage.unwrap_or_default());
        goes_on.then_some(Header { place, follows, is_marked: self.can_mark(&header, place.seq), ..header })
    }

    /// The mark lets a recipient pass an accepted bundle that relays have lost.
    fn can_mark(&self, header: &Header, seq: u64) -> bool {
        header.version >= 3 && seq > 1 && self.sending.get(header.grant).accepted == seq - 1
    }

    /// For a position that was sealed before its predecessor was accepted. Relays may have lost that one since, unless
    /// the link has lasted, and sealing each bundle of a stream twice would cost an opening each.
    pub(crate) fn mark_late(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        entry: Entry,
    ) -> Result<Envelope> {
        let old = Envelope::parse(entry.envelope).map_err(Error::damaged)?;
        let header @ Header { grant, place, .. } = *old.header();
        if header.is_marked || !self.can_mark(&header, place.seq) || self.is_of_serving_link(grant, place.run)
        {
            return Ok(old);
        }
        let key = sent_bundle(tx, entry.copy.bundle)?.key_if(old.wrapped_key().is_some())?;
        let marked = envelop(tx, directory, Header { is_marked: true, ..header }, key).unwrap_or(old);
        tx.records.put(&entry_key(grant, place.seq), &Entry { envelope: marked.bytes().clone(), ..entry })?;
        Ok(marked)
    }

    /// A machine that resumes a snapshot may repeat even the system's random numbers. So the run's id also depends
    /// on the `bundles` that it proves, and on the link's salt.
    fn position_in_new_run(&self, tx: &mut Transaction, header: Header, bundles: &[u8]) -> Result<Header> {
        let tip = self.sending.get(header.grant).tip;
        let numbers = [tip.run, tip.seq, self.runs.salt, tx.clock.passed(tx.now).0].map(u64::to_be_bytes);
        let hash = Hash::of(&[b"postern/1/run\0", &tx.entropy.secret(), numbers.as_flattened(), bundles]);
        let place =
            Place { first: tip.seq + 1, run: first_number(hash).max(1), seq: tip.seq + 1, parent: tip.run };
        let is_marked = self.can_mark(&header, place.seq)
            || header.version >= 3 && may_be_of_first_release(tx, header.grant, tip.seq)?;
        Ok(Header { place, follows: Lineage::default(), is_marked, ..header })
    }

    /// Stores an envelope whose header came from [`Self::position`], as the edge's new tip.
    pub(crate) fn append(
        &mut self,
        tx: &mut Transaction,
        copy: CopyId,
        envelope: &Envelope,
        is_moved: bool,
    ) -> Result<()> {
        let header @ Header { grant, place, .. } = *envelope.header();
        let (envelope, lineage) = (envelope.bytes().clone(), header.lineage());
        let is_proven = is_moved || place.seq == place.first;
        tx.records.put(
            &entry_key(grant, place.seq),
            &Entry { copy, run: place.run, seq: place.seq, envelope, lineage, is_proven },
        )?;
        let sending = self.sending.get_mut(grant);
        (sending.tip, sending.horizon) = (place, sending.horizon.max(header.expires_at));
        if header.is_urgent() {
            self.urgency.note(tx, grant, place.seq, place.seq == sending.accepted + 1)?;
        }
        self.runs.set_tip(&header, tx.now);
        self.unaccepted.insert(grant);
        Ok(())
    }

    /// For a position that has never left, and that no ping has proven. It moves if none can.
    pub(crate) fn prove_without_ping(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        grant: GrantId,
        seq: u64,
    ) -> Result<Proof> {
        let entry = tx.records.get(&entry_key(grant, seq))?;
        // An envelope of an earlier version is left as it is, as its release would have sent it.
        if entry.is_proven || entry.lineage.is_none() {
            Ok(Proof::Sure)
        } else if self.is_of_serving_link(grant, entry.run) && self.sending.get(grant).tip.run == entry.run {
            // A ping proves the run of the store's tip, which another process may have moved on.
            Ok(Proof::AwaitsPong(entry.copy.bundle))
        } else if directory.peer(directory.edge(grant).recipient).keys.is_none() {
            Ok(Proof::AwaitsKey)
        } else {
            self.move_to_new_run(tx, directory, grant, seq).map(|()| Proof::Sure)
        }
    }

    /// Whether the receipt shows that another copy of this process has put bundles into one of this one's runs.
    ///
    /// The proofs rule that out for positions that have left, so this only stands behind them. Say that this process
    /// ended a run at 5, and the recipient has signed for 7. The receipt does not say which bundle was at 5.
    ///
    /// A relay calls stored whatever a receipt has gone past. So what is not accepted yet leaves such a run.
    pub(crate) fn leave_if_contested(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        receipt: &Receipt,
    ) -> Result<bool> {
        let Receipt { grant, place, .. } = *receipt;
        let Sending { submitted, tip, accepted, .. } = *self.sending.get(grant);
        let is_contested = match tx.records.find(&entry_key(grant, place.seq))? {
            Some(entry) if entry.run == place.run => !names(receipt, entry.lineage),
            // An edge's end takes back positions that have left.
            None if place.seq <= submitted && tip.seq < place.seq => false,
            _ => self.is_own_run(grant, place.run),
        };
        if is_contested
            && tx.records.find(&entry_key(grant, accepted + 1))?.is_some_and(|it| it.run == place.run)
        {
            self.move_to_new_run(tx, directory, grant, accepted + 1)?;
        }
        Ok(is_contested)
    }

    /// Seals the positions from `first` on again, in a new run. None of them may be accepted.
    ///
    /// The phone that this store is a backup of may have sent these bundles too. The recipient knows them by their ids
    /// and drops the second copies. They keep their `seq`, up to which it calls nothing expired that it cannot name.
    pub(crate) fn move_to_new_run(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        grant: GrantId,
        first: u64,
    ) -> Result<()> {
        self.move_and_amend(tx, directory, (grant, first), |header, _| header)
    }

    /// The same, with each header as `amend` makes it.
    pub(crate) fn move_and_amend(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        (grant, first): (GrantId, u64),
        mut amend: impl FnMut(Header, &Dates) -> Header,
    ) -> Result<()> {
        self.moves += 1;
        let entries = entries(tx, grant, first..=u64::MAX)?;
        let bundles = Vec::from_iter(entries.iter().flat_map(|entry| entry.copy.bundle.0));
        for entry in entries {
            let old = Envelope::parse(entry.envelope).map_err(Error::damaged)?;
            if entry.seq == first {
                let (run, seq) = old.header().place.predecessor().unwrap_or_default();
                self.sending.get_mut(grant).tip = Place { run, seq, ..Place::default() };
            }
            let sent = sent_bundle(tx, entry.copy.bundle)?;
            let header = amend(Header { version: sent.envelope_version(), ..*old.header() }, &sent.dates);
            let is_undated_value = sent.latest.is_some() && header.may_outlast_expiry();
            let header = if is_undated_value { header.keeping_its_turn(false) } else { header };
            let in_run = self.position_in_run(tx.now, header).filter(|_| entry.seq > first);
            let header = in_run.map_or_else(|| self.position_in_new_run(tx, header, &bundles), Ok)?;
            let envelope = envelop(tx, directory, header, sent.key_if(old.wrapped_key().is_some())?);
            let envelope = envelope.ok_or_else(|| Error::Damaged("a recipient's key is gone".into()))?;
            self.append(tx, entry.copy, &envelope, true)?;
        }
        Ok(())
    }
}
