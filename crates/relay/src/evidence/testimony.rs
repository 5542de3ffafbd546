//! What a custodian says when a revocation has ended edges. It is gathered in steps, after the confirmation
//! that the commit waits for, and before the purge.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use postern_gate::{Gate, subjects};
use postern_wire::limits::{REPORT_BUNDLES_A_DEVICE_MAX, REPORT_BUNDLES_MAX};
use postern_wire::pb::{self, MeasureKind};
use postern_wire::{BootTime, DeviceId, GrantId, IdMap, Message, Partition, Place, Time, TimeBounds};

use super::displaced::Displaced;
use super::edge::{Examined, Scope, Tally};
use super::giving::Giving;
use super::handed::Handed;
use super::unpurged::{REPEATED_AT_START, Unpurged};
use super::{archive, files};
use crate::custody::{Custody, Directory, ReadAhead, Reader, StoredBundle};
use crate::replicas::Replicas;
use crate::view::View;

/// A few milliseconds.
const STEP_COST: usize = 200_000;
const EDGE_COST: usize = 100;
const SEAT_COST: usize = 4;
const BUNDLE_COST: usize = 4;
const HANDOVER_COST: usize = 10;
const READS_A_STEP: usize = 2_000;
const READ_BYTES_MAX: usize = 256 << 10;
const STRETCHES_MIN: usize = 16;
/// Later testimony counts only from a whole copy, so it waits a while for that.
const PROMPT_WITHIN: Duration = Duration::from_secs(15);
const WHOLE_WAIT: Duration = Duration::from_secs(20);

/// A report waits 2 s for testimony, and is better off with counts that say *at most* than without.
const REPEATS_SEARCH_MAX: Duration = Duration::from_secs(1);

/// Without a lease there is no testimony, but what was revoked must be erased all the same.
const PURGE_WAIT_MAX: Duration = Duration::from_secs(120);

/// What testifying needs of the relay.
pub(super) struct Sources<'a> {
    pub(super) view: View<'a>,
    pub(super) replicas: &'a Replicas,
    pub(super) handed: &'a Handed,
}

/// A revocation that awaits this relay's testimony.
struct Summons {
    revocation: pb::Revocation,
    since: BootTime,
    /// The edges may have been purged.
    is_repeat: bool,
    /// The placement's epoch, if the last boot has left the partitions [as they were](Unpurged) at the revocation.
    kept_in: Option<u64>,
    holds_up_purges: bool,
    /// A directory number that has every grant which it names.
    directory: Option<u64>,
    /// The partitions of its mailboxes, if this relay knows them all. Otherwise it speaks for all that it keeps.
    concerned: Option<BTreeSet<Partition>>,
}

/// A waiting bundle whose id must be read, with its mailbox's and its edge's index in the evidence.
type Unread = ((usize, usize), GrantId, Place);

struct Draft {
    summons: Summons,
    evidence: pb::Evidence,
    named_max: usize,
    /// Each recipient that is still to come, with its ended edges.
    recipients: Vec<(DeviceId, Vec<GrantId>)>,
    mailbox: Option<Mailbox>,
    unread: Vec<Unread>,
    /// Those that no clearance covers. They are read last, and only to find repeats.
    later: Vec<Unread>,
    searches_until: Option<BootTime>,
    reading: ReadAhead<(usize, usize)>,
    /// In this step. A read from the page cache ends at once, so the window alone would not end a step.
    reads_left: usize,
}

/// The mailbox that is being described.
struct Mailbox {
    device: DeviceId,
    evidence: pb::MailboxEvidence,
    unexamined: VecDeque<GrantId>,
    /// Each with its index in the evidence.
    examined: IdMap<GrantId, (Examined, usize)>,
    /// The edge that is being described. Once its receipts are read, it has a tally, and is the evidence's last.
    edge: Option<(GrantId, Option<Tally>)>,
    /// See [`Draft::unread`], and how many more of those it may have.
    unread: Vec<Unread>,
    names_left: usize,
    later: Vec<Unread>,
}

#[derive(Default)]
pub(crate) struct Testifier {
    summoned: Vec<Summons>,
    /// The revocations whose testimony is to come from the archive.
    recalled: BTreeSet<u64>,
    draft: Option<Draft>,
    pub(crate) giving: Giving,
    booted_by: Option<Time>,
    unpurged: Unpurged,
    displaced: Displaced,
}

fn ended(revocation: &pb::Revocation, kind: MeasureKind) -> impl Iterator<Item = [u8; 16]> {
    revocation.measures.iter().filter(move |measure| measure.kind() == kind).flat_map(subjects)
}

/// Those that are revoked, and those that a leaving or a changed rule holds.
fn ended_grants(revocation: &pb::Revocation) -> impl Iterator<Item = GrantId> {
    ended(revocation, MeasureKind::RevokeGrant).chain(ended(revocation, MeasureKind::HoldGrant)).map(GrantId)
}

/// Those that are revoked, and those that leave a mission. Their whole mailboxes are reported.
fn ended_devices(revocation: &pb::Revocation) -> impl Iterator<Item = DeviceId> {
    ended(revocation, MeasureKind::RevokeDevice)
        .chain(ended(revocation, MeasureKind::LeaveMission))
        .map(DeviceId)
}

fn unname_later_singles(pb::EdgeEvidence { named, singles, .. }: &mut pb::EdgeEvidence) {
    if named.iter().any(|it| it.is_later) {
        let mut counts = BTreeMap::<_, usize>::new();
        named.iter().for_each(|it| *counts.entry(it.id.clone()).or_default() += 1);
        *singles = named.extract_if(.., |it| it.is_later && counts[&it.id] == 1).count() as u64;
    }
}

/// Whether a revocation after this number has had the device's whole mailbox reported.
pub(super) fn has_reported_since(gate: &Gate, number: u64, device: DeviceId) -> bool {
    gate.revocations.after(number).any(|(_, revocation)| ended_devices(revocation).any(|it| it == device))
}

fn ended_count(revocation: &pb::Revocation) -> usize {
    ended_devices(revocation).count() + ended_grants(revocation).count()
}

impl Testifier {
    pub(super) fn summon(&mut self, sources: &Sources, custody: &mut Custody, revocation: &pb::Revocation) {
        if ended_count(revocation) == 0 {
            return;
        }
        let (View { now, layout, .. }, number) = (sources.view, revocation.number);
        let (summons, directory) = (Summons::new(now, revocation), custody.directory());
        let is_repeat =
            self.displaced.may_have_purged(directory, ended_devices(revocation), ended_grants(revocation));
        // A leaver's other edges have stayed open since.
        if let Some(testimony) = self.displaced.take(revocation).filter(|_| !summons.has_leavers()) {
            archive::keep(custody, sources.view.gate, &testimony);
            return self.giving.add(testimony);
        }
        self.summoned.push(Summons { is_repeat, ..summons });
        if !is_repeat && sources.replicas.iter().all(|(_, it)| it.is_whole() && it.purged_through() < number)
        {
            self.unpurged.add(custody, now, number, layout.epoch);
        }
    }

    /// For the revocations that were on the disk.
    pub(super) fn summon_again(&mut self, view: View, custody: &mut Custody, is_damaged: bool) {
        let all = view.gate.revocations.after(0).map(|(_, revocation)| revocation);
        let mut ending: Vec<_> = all.filter(|revocation| ended_count(revocation) > 0).collect();
        ending.reverse();
        ending.truncate(REPEATED_AT_START);
        self.unpurged.recall(custody, view.now, is_damaged);
        self.unpurged.forget_if(custody, |number| ending.iter().all(|it| it.number != number));
        for revocation in ending {
            let epoch = view.layout.epoch;
            let kept_in = self.unpurged.covers(revocation.number, epoch).then_some(epoch);
            if kept_in.is_none() && archive::find(custody, view.gate, revocation.number).is_some() {
                self.recalled.insert(revocation.number);
            } else {
                self.summoned.push(Summons {
                    is_repeat: true,
                    kept_in,
                    ..Summons::new(view.now, revocation)
                });
            }
        }
    }

    /// The authority has lost these with a restore.
    pub(crate) fn take_wanted(&mut self, wanted: pb::WantedTestimony) {
        self.recalled.extend(wanted.revocations);
    }

    /// After a fork, higher numbers mean other revocations.
    pub(crate) fn forget_after(&mut self, custody: &mut Custody, kept: u64, displaced: Vec<pb::Revocation>) {
        let untouched = self.holding_up_purges().filter(|it| !it.is_repeat || it.kept_in.is_some());
        let untouched = BTreeSet::from_iter(untouched.map(|it| it.revocation.number));
        for revocation in displaced.iter().filter(|it| !untouched.contains(&it.number)) {
            self.displaced.add(custody, revocation);
        }
        self.summoned.retain(|summons| summons.revocation.number <= kept);
        self.draft.take_if(|draft| draft.summons.revocation.number > kept);
        self.giving.forget_after(kept);
        self.unpurged.forget(custody, kept + 1..);
    }

    /// The authority has logged this relay's testimony.
    pub(crate) fn take_logged(&mut self, custody: &mut Custody, revocation: u64) {
        self.unpurged.forget(custody, revocation..=revocation);
    }

    /// The first revocation whose ended edges must stay as they are. So must those of all later ones.
    pub(crate) fn holds_up_purges_from(&mut self, custody: &Custody) -> u64 {
        let noted = self.unpurged.holds_up_purges_from(custody);
        self.holding_up_purges().map(|it| it.revocation.number).chain(noted).min().unwrap_or(u64::MAX)
    }

    /// The edge whose bundles are half counted. No receipt may free any of them.
    pub(crate) fn counting(&self) -> Option<GrantId> {
        Some(self.draft.as_ref()?.mailbox.as_ref()?.edge.as_ref()?.0)
    }

    fn holding_up_purges(&self) -> impl Iterator<Item = &Summons> {
        let all = self.summoned.iter().chain(self.draft.as_ref().map(|draft| &draft.summons));
        all.filter(|summons| summons.holds_up_purges)
    }

    /// After a long wait purges go ahead, and testimony will say so.
    pub(super) fn give_way_to_purges(&mut self, custody: &mut Custody, now: BootTime) {
        self.unpurged.give_way_after(custody, now, PURGE_WAIT_MAX);
        if self.holding_up_purges().any(|summons| now - summons.since >= PURGE_WAIT_MAX) {
            self.summoned.extend(self.draft.take().map(|draft| draft.summons));
            self.summoned
                .iter_mut()
                .for_each(|it| (it.is_repeat, it.kept_in, it.holds_up_purges) = (true, None, false));
        }
    }

    pub(crate) fn record_arrived(&mut self, custody: &mut Custody, token: u64, record: &Option<Bytes>) {
        if let Some(draft) = &mut self.draft {
            draft.reading.arrived(token, record);
            draft.read_on(custody);
        }
    }

    pub(super) fn step(&mut self, sources: &Sources, custody: &mut Custody) {
        let mut budget = STEP_COST;
        // Only a fresh lease shows that no other custodians have taken over.
        let Ok(time) = sources.view.gate.open(sources.view.now) else { return };
        let booted_by = *self.booted_by.get_or_insert(time.late);
        while budget > 0
            && self.giving.has_room()
            && let Some(number) = self.recalled.pop_last()
        {
            let found = archive::find(custody, sources.view.gate, number);
            budget = budget.saturating_sub(EDGE_COST + found.as_ref().map_or(0, Message::encoded_len));
            if let Some(testimony) = found.filter(|_| !self.giving.is_to_give(number)) {
                self.giving.add(testimony);
            }
        }
        while budget > 0 {
            if self.draft.is_none() {
                let ready =
                    self.summoned.iter_mut().position(|it| it.is_ready(sources, custody.directory(), time));
                let Some(ready) = ready.filter(|_| self.giving.has_room()) else { break };
                let draft = Draft::new(self.summoned.remove(ready), sources, custody.directory(), time);
                let seats: usize = draft.evidence.seats.iter().map(|it| it.partitions.len()).sum();
                (self.draft, budget) = (Some(draft), budget.saturating_sub(EDGE_COST + SEAT_COST * seats));
            }
            let Some(draft) = self.draft.take_if(|draft| draft.advance(sources, custody, time, &mut budget))
            else {
                break;
            };
            let testimony = draft.finish(sources, booted_by);
            archive::keep(custody, sources.view.gate, &testimony);
            self.giving.add(testimony);
        }
    }
}

impl Summons {
    fn new(now: BootTime, revocation: &pb::Revocation) -> Self {
        let revocation = revocation.clone();
        Self {
            revocation,
            since: now,
            is_repeat: false,
            kept_in: None,
            holds_up_purges: true,
            directory: None,
            concerned: None,
        }
    }

    fn has_leavers(&self) -> bool {
        ended(&self.revocation, MeasureKind::LeaveMission).next().is_some()
    }

    fn is_prompt(&self, time: TimeBounds) -> bool {
        time.late - Time(self.revocation.issued_at) < PROMPT_WITHIN
    }

    fn is_ready(&mut self, sources: &Sources, directory: &Directory, time: TimeBounds) -> bool {
        let replicas = || sources.replicas.iter().map(|(_, replica)| replica);
        if !self.is_prompt(time)
            && sources.view.now - self.since < WHOLE_WAIT
            && !replicas().all(|it| it.is_whole())
        {
            return false;
        }
        let checkpoint = sources.view.gate.lease().map(|lease| lease.checkpoint());
        // A leaver's other edges stay open, so what waits on them now may be read before the commit.
        let committed = checkpoint.map_or(0, |it| it.revocation.saturating_sub(it.pending));
        if committed < self.revocation.number && self.has_leavers() {
            return false;
        }
        // A grant that it does not know yet may end in a mailbox whose clearances it has.
        let named = checkpoint.filter(|it| it.revocation >= self.revocation.number).map(|it| it.directory);
        self.directory = self.directory.or(named);
        self.directory.is_some_and(|number| replicas().all(|replica| replica.directory_through() >= number))
            || ended_grants(&self.revocation).all(|it| directory.edge(it).is_some())
    }

    fn partitions(&self, sources: &Sources) -> Vec<pb::Seats> {
        let is_kept = self.kept_in == Some(sources.view.layout.epoch);
        // A leaver's other edges have stayed open.
        let was_whole = is_kept && !self.has_leavers();
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        let kept = |partition: &Partition| Some((*partition, sources.replicas.get(*partition)?));
        let all = self.concerned.is_none().then(|| sources.replicas.iter());
        for (partition, replica) in
            self.concerned.iter().flatten().filter_map(kept).chain(all.into_iter().flatten())
        {
            let tenure = super::tenure(sources.view, partition).unwrap_or(0);
            let after_purge =
                !is_kept && (self.is_repeat || self.revocation.number <= replica.purged_through());
            let state = (
                tenure,
                sources.view.layout.version(partition),
                was_whole || replica.is_whole(),
                after_purge,
            );
            alike.entry(state).or_default().push(partition);
        }
        let describe = |((tenure, epoch, whole, after_purge), partitions)| pb::Seats {
            partitions,
            tenure,
            epoch,
            whole,
            after_purge,
            is_intact: is_kept || !self.is_repeat,
        };
        alike.into_iter().map(describe).collect()
    }
}

impl Mailbox {
    fn is_described(&self) -> bool {
        self.edge.is_none() && self.unexamined.is_empty()
    }
}

impl Draft {
    fn new(mut summons: Summons, sources: &Sources, directory: &Directory, time: TimeBounds) -> Self {
        let of_grants = ended_grants(&summons.revocation).map(|it| Some(directory.edge(it)?.partition));
        let of_devices = ended_devices(&summons.revocation).map(|it| Some(directory.card(it)?.partition));
        summons.concerned = of_grants.chain(of_devices).collect();
        let mut recipients = BTreeMap::<_, Vec<_>>::new();
        for grant in ended_grants(&summons.revocation).collect::<BTreeSet<_>>() {
            if let Some(edge) = directory.edge(grant) {
                recipients.entry(edge.terms.recipient).or_default().push(grant);
            }
        }
        for device in ended_devices(&summons.revocation).collect::<BTreeSet<_>>() {
            recipients.insert(device, directory.list_incoming(device));
        }
        Self {
            evidence: pb::Evidence {
                seats: summons.partitions(sources),
                prompt: summons.is_prompt(time),
                counts_files: true,
                ..Default::default()
            },
            named_max: (REPORT_BUNDLES_MAX / ended_count(&summons.revocation))
                .min(REPORT_BUNDLES_A_DEVICE_MAX),
            summons,
            recipients: recipients.into_iter().collect(),
            mailbox: None,
            unread: Vec::new(),
            later: Vec::new(),
            searches_until: None,
            reading: ReadAhead::default(),
            reads_left: 0,
        }
    }

    /// Returns whether all is said.
    fn advance(
        &mut self,
        sources: &Sources,
        custody: &mut Custody,
        time: TimeBounds,
        budget: &mut usize,
    ) -> bool {
        while *budget > 0
            && let Some(mut mailbox) = self.mailbox.take().or_else(|| self.begin_mailbox(custody))
        {
            let cost = if mailbox.is_described() {
                self.end_mailbox(mailbox, sources, custody)
            } else {
                let cost = self.describe_some(&mut mailbox, sources, custody, time, *budget);
                self.mailbox = Some(mailbox);
                cost
            };
            *budget = budget.saturating_sub(cost);
        }
        self.reads_left = READS_A_STEP;
        self.read_on(custody);
        if self.is_all_read() && self.searches_until.is_none() {
            self.searches_until = Some(sources.view.now + REPEATS_SEARCH_MAX);
            self.unread = std::mem::take(&mut self.later);
            self.read_on(custody);
        }
        self.is_all_read() || self.searches_until.is_some_and(|until| until <= sources.view.now)
    }

    fn is_all_read(&self) -> bool {
        self.recipients.is_empty()
            && self.mailbox.is_none()
            && self.unread.is_empty()
            && self.reading.is_empty()
    }

    fn begin_mailbox(&mut self, custody: &Custody) -> Option<Mailbox> {
        let (device, grants) = self.recipients.pop()?;
        let clearances = custody.logbooks().clearances(device).to_vec();
        Some(Mailbox {
            device,
            evidence: pb::MailboxEvidence { device: device.to_bytes(), clearances, edges: Vec::new() },
            unexamined: grants.into(),
            examined: IdMap::default(),
            edge: None,
            unread: Vec::new(),
            names_left: self.named_max,
            later: Vec::new(),
        })
    }

    /// Reads some of an edge's receipts, or counts some of its bundles. Returns the cost.
    fn describe_some(
        &self,
        mailbox: &mut Mailbox,
        sources: &Sources,
        custody: &Custody,
        time: TimeBounds,
        budget: usize,
    ) -> usize {
        let (pb::MailboxEvidence { clearances, edges, .. }, nothing) =
            (&mut mailbox.evidence, Default::default());
        let scope = Scope { clearances, time: time.early, stretches_max: self.named_max.max(STRETCHES_MIN) };
        let queue = |grant| custody.directory().queue(grant).unwrap_or(&nothing);
        let Some((grant, tally)) = &mut mailbox.edge else {
            // A collected bundle that is still in its queue would count twice, so the step ends here.
            let is_ready = |grant: &mut GrantId| !custody.mail().is_freeing(*grant);
            let Some(grant) = mailbox.unexamined.pop_front_if(is_ready) else { return budget };
            mailbox.examined.insert(grant, (Examined::new(queue(grant), &scope), edges.len()));
            mailbox.edge = Some((grant, None));
            return EDGE_COST;
        };
        let (receipts, _) = mailbox.examined.get_mut(grant).expect("it was put there when the edge began");
        let Some(tally) = tally else {
            let mut seen = receipts.read_some(queue(*grant), &scope, budget.div_ceil(HANDOVER_COST));
            if receipts.is_read() {
                let handed = sources.handed.on(mailbox.device, *grant);
                let (evidence, begun) =
                    receipts.describe(queue(*grant), &scope, handed, sources.handed.numbers(*grant));
                let may_lack_branches = evidence.may_lack_branches
                    || custody.notes().has_had_false_receipt(mailbox.device, *grant);
                let lane = grant.other_lane();
                let files = files::describe(queue(lane), sources.handed.files(lane));
                seen += files.as_ref().map_or(0, files::count_listed);
                edges.push(pb::EdgeEvidence {
                    grant: grant.to_bytes(),
                    may_lack_branches,
                    files,
                    ..evidence
                });
                *tally = Some(begun);
            }
            return HANDOVER_COST * seen;
        };
        let (index, count) = ((self.evidence.mailboxes.len(), edges.len() - 1), budget.div_ceil(BUNDLE_COST));
        let (seen, early, later) =
            tally.add_waiting((queue(*grant), receipts), &scope, count, &mut edges[index.1]);
        mailbox.unread.extend(early.iter().take(mailbox.names_left).map(|place| (index, *grant, *place)));
        mailbox.names_left = mailbox.names_left.saturating_sub(early.len());
        let later = later.iter().take(self.named_max - mailbox.later.len());
        mailbox.later.extend(later.map(|place| (index, *grant, *place)));
        mailbox.edge.take_if(|_| seen < count);
        BUNDLE_COST * seen
    }

    /// Names the bundles that were handed over. Returns the cost.
    fn end_mailbox(&mut self, mailbox: Mailbox, sources: &Sources, custody: &Custody) -> usize {
        let (Mailbox { device, mut evidence, examined, unread, later, .. }, mut cost) = (mailbox, EDGE_COST);
        let logged = sources.handed.unlogged(device).chain(custody.logbooks().handovers(device));
        for (handover, (edge, index)) in
            logged.filter_map(|it| Some((it, examined.get(&it.grant)?))).take(self.named_max)
        {
            let described = &mut evidence.edges[*index];
            described.named.push(pb::NamedBundle {
                run: handover.run,
                seq: handover.seq,
                id: handover.bundle.to_bytes(),
                received_at: handover.received_at.0,
                handed_at: handover.handed_at.0,
                acknowledged: edge.is_acknowledged(handover.run, handover.seq, &described.early),
                is_later: false,
            });
            cost += HANDOVER_COST;
        }
        self.evidence.mailboxes.push(evidence);
        self.unread.extend(unread);
        self.later.extend(later);
        cost
    }

    fn read_on(&mut self, custody: &mut Custody) {
        loop {
            while let Some(((mailbox, edge), records)) = self.reading.pop() {
                let Some((record, _)) = records else { continue };
                let StoredBundle { envelope, received_at, .. } = StoredBundle::parse(record, None);
                let header = envelope.header();
                self.evidence.mailboxes[mailbox].edges[edge].named.push(pb::NamedBundle {
                    run: header.place.run,
                    seq: header.place.seq,
                    id: header.bundle().to_bytes(),
                    received_at: received_at.0,
                    is_later: self.searches_until.is_some(),
                    ..Default::default()
                });
            }
            if self.reading.bytes() >= READ_BYTES_MAX || self.reads_left == 0 {
                return;
            }
            let Some((index, grant, place)) = self.unread.pop() else { return };
            self.reads_left -= 1;
            let at = custody.directory().queue(grant).and_then(|it| it.get(&place)).map(|it| it.at);
            at.into_iter().for_each(|at| {
                _ = self.reading.push(&mut custody.mail_mut(), Reader::Testimony, index, at, None)
            });
        }
    }

    fn finish(mut self, sources: &Sources, booted_by: Time) -> pb::Testimony {
        // A partition that has moved meanwhile may have taken its records along.
        let now = self.summons.partitions(sources);
        for group in &mut self.evidence.seats {
            let is_same = |it: &&pb::Seats| {
                (it.tenure, it.epoch) == (group.tenure, group.epoch) && it.whole >= group.whole
            };
            let same: Vec<_> = now.iter().filter(is_same).collect();
            group
                .partitions
                .retain(|partition| same.iter().any(|it| it.partitions.binary_search(partition).is_ok()));
        }
        for mailbox in &mut self.evidence.mailboxes {
            let is_blank = |edge: &pb::EdgeEvidence| {
                edge.highest + edge.later == 0
                    && !edge.may_lack_branches
                    && edge.early.is_empty()
                    && edge.handed.is_empty()
                    && edge.named.is_empty()
                    && edge.files.is_none()
                    && edge.skips.as_ref().is_none_or(|skips| skips.handed.is_empty())
            };
            mailbox.edges.retain(|edge| !is_blank(edge));
            mailbox.edges.iter_mut().for_each(unname_later_singles);
        }
        self.evidence
            .mailboxes
            .retain(|mailbox| !(mailbox.edges.is_empty() && mailbox.clearances.is_empty()));
        pb::Testimony {
            revocation: self.summons.revocation.number,
            evidence: Some(pb::Evidence { booted_by: booted_by.0, ..self.evidence }),
            ..Default::default()
        }
    }
}
