//! Brings a device's grants and cards up to date, as differences.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use postern_wire::FrameBudget;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{DeviceId, GrantId, IdSet, LinkId, pb};

use super::Delivering;
use crate::custody::{Directory, Edge, Paper, ReceiptFeed, Wanted};
use crate::fence::Sockets;
use crate::work::{self, Slice};

/// Usually about 16 KB, so that a slow link shows signs of life and a broken one loses little.
const RECORDS_PER_FRAME: usize = 64;
const FRAME_BYTES: usize = 64 << 10;

const BACKLOG_BYTES_MAX: usize = 256 << 10;

/// An edge, its queue and the card at its other end are looked up.
const EDGE_STEPS: usize = 3;

/// What a device has yet to be sent of one difference.
#[derive(Default)]
pub(super) struct UnsentPapers {
    /// The edges that have yet to be looked at. No frame goes before that, since any may have the lowest number.
    unseen: Vec<GrantId>,
    /// The number through which the device has all.
    had: u64,
    /// After a Hello, the serial of the last receipt that the device remembers.
    receipt_serial: Option<u64>,
    reminders_from: (GrantId, u64),
    /// By their numbers. `None` once the last frame has gone, which may be empty.
    papers: Option<BinaryHeap<Reverse<(u64, Paper)>>>,
    carded: IdSet<DeviceId>,
    /// A device that reads nothing can ask for the same card without end.
    repeated: IdSet<DeviceId>,
    through: u64,
}

impl UnsentPapers {
    pub(super) fn is_empty(&self) -> bool {
        self.papers.is_none()
    }

    fn add(&mut self, number: u64, paper: Paper) {
        self.papers.get_or_insert_default().extend((number > self.had).then_some(Reverse((number, paper))));
    }

    /// Whatever the device is said to have. A relay before release 0.4.0 may have left the card out.
    pub(super) fn repeat_card(&mut self, device: DeviceId) {
        if self.repeated.insert(device) {
            self.papers.get_or_insert_default().push(Reverse((1, Paper::Card(device))));
        }
    }

    fn add_card(&mut self, directory: &Directory, device: DeviceId) {
        directory.card(device).into_iter().for_each(|card| self.add(card.number, Paper::Card(device)));
    }

    /// Lists an edge's new papers, and has the device reminded of the receipts there that it has forgotten.
    fn look_at(&mut self, edge: &Edge, directory: &Directory, device: DeviceId, reminders: &mut ReceiptFeed) {
        let above_serial = self
            .receipt_serial
            .filter(|_| edge.terms.recipient == device && edge.terms.grant >= self.reminders_from.0);
        if above_serial.zip(edge.queue.as_ref()).is_some_and(|(last, it)| it.receipts.serial_max() > last) {
            let (grant, seq) = self.reminders_from;
            let from = (if edge.terms.grant == grant { seq } else { 0 }, 0);
            reminders.want(edge.terms.grant, Wanted { from, above_serial, ..Wanted::default() });
        }
        self.add(edge.number, Paper::Grant(edge.terms.grant));
        self.add_card(directory, edge.other_end(device));
    }

    fn next_frame(
        &mut self,
        directory: &Directory,
        device: DeviceId,
        bytes_max: usize,
    ) -> Option<pb::Directory> {
        // A device leaves a relay that sends it a paper under a retired key.
        let in_force = |paper| directory.signed(paper).filter(|signed| directory.is_in_force(signed));
        let (papers, mut frame) = (self.papers.as_mut()?, pb::Directory::default());
        let mut budget = FrameBudget::new(bytes_max);
        while frame.cards.len() + frame.grants.len() < RECORDS_PER_FRAME
            && let Some(&Reverse((_, paper))) = papers.peek()
        {
            let (end, grant) = match paper {
                Paper::Card(end) => (Some(end), None),
                Paper::Grant(grant) => {
                    (directory.edge(grant).map(|it| it.other_end(device)), in_force(paper))
                }
            };
            let end = end.filter(|end| !self.carded.contains(end));
            let cards = Vec::from_iter(end.and_then(|end| in_force(Paper::Card(end))));
            let next = pb::Directory { cards, grants: Vec::from_iter(grant), through: 0 };
            if !budget.take(&next) {
                break;
            }
            papers.pop();
            self.carded.extend(end);
            frame.cards.extend(next.cards);
            frame.grants.extend(next.grants);
        }
        frame.through = papers.peek().map_or(self.through, |Reverse((next, _))| self.through.min(next - 1));
        if papers.is_empty() {
            *self = Self::default();
        }
        Some(frame)
    }
}

fn was_skipped(given: &pb::GivenNumbers, number: u64) -> bool {
    given.skipped_from.iter().zip(&given.skipped_to).any(|(from, to)| *from < number && number < *to)
}

impl Delivering<'_> {
    /// Starts over with the devices that came before this relay could tell that their number is from a lost log.
    pub(crate) fn take_given_numbers(&mut self, given: pb::GivenNumbers) {
        let is_lost = |number| number > given.highest || was_skipped(&given, number);
        let lost = self.sessions.all.iter().filter(|(_, session)| is_lost(session.directory_through));
        for link in Vec::from_iter(lost.map(|(link, _)| *link)) {
            if let Some(session) = self.sessions.wake(link) {
                (session.directory_through, session.is_directory_due, session.changed_edges) =
                    (0, true, None);
            }
        }
        self.custody.mail_mut().note_given_numbers(given);
    }

    /// Begins to look at the device's edges, for papers and for receipts after `receipt_serial`.
    pub(super) fn sync_directory(&mut self, net: &mut Sockets, link: LinkId, receipt_serial: u64) {
        if let Some(session) = self.sessions.all.get_mut(&link) {
            session.unsent_papers = UnsentPapers {
                receipt_serial: Some(receipt_serial),
                reminders_from: session.reminders_from,
                ..Default::default()
            };
            session.changed_edges = None;
        }
        self.sync_changed_edges(net, link);
    }

    /// Lists what the device lacks, once it has been sent the last list.
    pub(super) fn sync_changed_edges(&mut self, net: &mut Sockets, link: LinkId) {
        let session = self.sessions.all.get_mut(&link);
        let Some(session) = session.filter(|session| session.unsent_papers.is_empty()) else { return };
        let Some((device, partition)) = session.served() else { return };
        // A card in a Hello can be ahead of the directory, but cannot overrule it.
        if self
            .custody
            .directory()
            .card(device)
            .and_then(|card| card.key)
            .is_some_and(|key| key != session.key)
        {
            return self.dismiss_for(net, link, pb::Reason::DirectoryBehind);
        }
        let (directory, claimed) = (self.custody.directory(), session.directory_through);
        let through = self.replicas.get(partition).map_or(0, |replica| replica.directory_through());
        // A lost log's numbers can be ahead of this one's. A device that is only a moment ahead gets some papers twice.
        let is_current = self.view.gate.open(self.view.now).is_ok()
            && self.replicas.has_current_directory(self.view, partition);
        let is_lost = (claimed > through && is_current) || was_skipped(&directory.given, claimed);
        let had = if is_lost { 0 } else { claimed };

        let unseen = match session.changed_edges.replace(Vec::new()).filter(|_| !is_lost) {
            Some(changed) => BTreeSet::from_iter(changed).into_iter().collect(),
            None => directory.list_changed(device, had, session.unsent_papers.receipt_serial),
        };
        let unsent = &mut session.unsent_papers;
        (unsent.unseen, unsent.had, unsent.through, unsent.papers) =
            (unseen, had, through, Some(BinaryHeap::new()));
        unsent.add_card(directory, device);
        session.directory_through = had.max(through);
        (session.is_directory_due, session.is_end_due) = (false, true);
    }

    /// Returns whether the device has been sent all. Nothing of its mailbox goes before that.
    pub(super) fn send_papers(&mut self, net: &mut Sockets, link: LinkId) -> bool {
        let Some(session) = self.sessions.all.get_mut(&link) else { return false };
        let (Some((device, _)), slice) = (session.served(), Slice::begin()) else { return false };
        let (directory, unsent) = (self.custody.directory(), &mut session.unsent_papers);
        while !slice.is_over()
            && let Some(grant) = unsent.unseen.pop()
        {
            work::count(EDGE_STEPS);
            if let Some(edge) = directory.edge(grant) {
                unsent.look_at(edge, directory, device, &mut session.reminders);
            }
        }
        while !session.unsent_papers.is_empty() && session.unsent_papers.unseen.is_empty() {
            if net.backlog(link) >= BACKLOG_BYTES_MAX {
                return false;
            } else if slice.is_over() {
                break;
            }
            let bytes_max = FRAME_BYTES.min(net.frame_budget());
            let frame = session.unsent_papers.next_frame(self.custody.directory(), device, bytes_max);
            frame.into_iter().for_each(|frame| self.fence.tell(net, link, ToDevice::Directory(frame)));
        }
        let is_done = session.unsent_papers.is_empty() && !session.is_directory_due;
        if !is_done {
            self.sessions.wake(link);
        }
        is_done
    }
}
