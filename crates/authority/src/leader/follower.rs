//! One relay's place in the directory.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use postern_wire::{COMMON, Partition, pb};

use super::signatures::Signatures;
use crate::state::{DeviceIndex, Item, State};

struct Cursor {
    partition: Partition,
    /// The number up to which all has been sent.
    after: u64,
    /// No unsent item has a lower number, if one is known. It spares each frame a search of every history.
    next: Option<u64>,
}

pub(super) struct Follower {
    cursors: Vec<Cursor>,
    /// The number up to which all common cards have been sent.
    common: u64,
    /// One bit for each device whose card has been sent. Later versions come through the history.
    cards_sent: Vec<u64>,
    /// The last `through` that was sent.
    announced: Option<u64>,
}

impl Follower {
    /// What this link has sent already is not sent again, though the relay may not have read it yet.
    pub(super) fn new(state: &State, follow: &pb::Follow, earlier: Option<Self>) -> Option<Self> {
        let directory = &state.directory;
        let is_valid = follow.partitions.len() == follow.after.len()
            && follow.partitions.len() <= directory.partitions() as usize
            && follow.partitions.iter().all(|partition| *partition < directory.partitions());
        // A number that this log never gave is from a lost one, and says nothing about what the relay lacks.
        let after =
            follow.after.iter().map(|after| if directory.numbers().never_gave(*after) { 0 } else { *after });
        let common =
            if directory.numbers().never_gave(follow.common_after) { 0 } else { follow.common_after };
        let common = common.max(earlier.as_ref().map_or(0, |earlier| earlier.common));
        let sent = earlier.into_iter().flat_map(|earlier| earlier.cursors);
        let sent: BTreeMap<_, _> = sent.map(|it| (it.partition, it.after)).collect();
        let cursor = |(&partition, after): (&Partition, u64)| Cursor {
            partition,
            after: after.max(*sent.get(&partition).unwrap_or(&0)),
            next: None,
        };
        let mut cursors: Vec<_> = follow.partitions.iter().zip(after).map(cursor).collect();
        cursors.sort_unstable_by_key(|it| it.partition);
        is_valid.then_some(Self { cursors, common, cards_sent: Vec::new(), announced: None })
    }

    pub(super) fn has_partitions(&self) -> bool {
        !self.cursors.is_empty()
    }

    pub(super) fn follows(&self, partition: Partition) -> bool {
        self.cursors.binary_search_by_key(&partition, |it| it.partition).is_ok()
    }

    pub(super) fn sent_through(&self) -> u64 {
        self.cursors.first().map_or(0, |it| it.after)
    }

    pub(super) fn is_current(&self, state: &State) -> bool {
        self.announced == Some(state.directory.number())
    }

    /// Takes the common cards, and then merges its partitions' histories, until `signatures.cost` reaches `cost_max`.
    ///
    /// Only the frame that reaches the end has a `through`. An earlier one cannot promise its own
    /// highest number, because it passes over items that have since been given a higher one.
    pub(super) fn next(&mut self, state: &State, signatures: &mut Signatures, cost_max: usize) -> pb::Feed {
        let history = state.directory.history();
        for entry in history.after(COMMON, self.common) {
            if signatures.cost >= cost_max {
                let directory = Some(signatures.take(state));
                return pb::Feed { directory, names_earlier_phones: true, ..Default::default() };
            }
            self.add(state, signatures, entry.number(), history.item(entry));
            self.common = entry.number();
        }
        let unsent = |cursor: &Cursor| history.after(cursor.partition, cursor.after);
        let upcoming = self.cursors.iter_mut().enumerate().filter_map(|(at, cursor)| {
            cursor.next = cursor.next.or_else(|| Some(unsent(cursor).first()?.number()));
            Some(Reverse((cursor.next?, at)))
        });
        let (mut heap, mut rests) = (BinaryHeap::from_iter(upcoming), vec![None; self.cursors.len()]);
        signatures.cost += 2 + self.cursors.len() / 32;
        let mut reached = 0;
        while (signatures.cost < cost_max || reached == 0)
            && let Some(Reverse((number, at))) = heap.pop()
        {
            let rest = rests[at].get_or_insert_with(|| unsent(&self.cursors[at]).iter().peekable());
            let entry = rest.next_if(|entry| entry.number() == number);
            self.cursors[at].next = rest.peek().map(|entry| entry.number());
            heap.extend(self.cursors[at].next.map(|next| Reverse((next, at))));
            if let Some(entry) = entry.filter(|_| number != reached) {
                self.add(state, signatures, number, history.item(entry));
                reached = number;
            }
        }
        let (mut directory, mut partitions) = (signatures.take(state), Vec::new());
        if heap.is_empty() {
            reached = state.directory.number();
            (self.announced, directory.through) = (Some(reached), reached);
            partitions.extend(self.cursors.iter().map(|it| it.partition));
        }
        self.cursors.iter_mut().for_each(|it| it.after = reached.max(it.after));
        let common_through = if directory.through == 0 { self.common } else { 0 };
        let mark = heap.is_empty().then(|| signatures.mark(state));
        pb::Feed { directory: Some(directory), partitions, common_through, mark, names_earlier_phones: true }
    }

    /// Unless the item has outgrown that number.
    fn add(&mut self, state: &State, signatures: &mut Signatures, number: u64, item: Item) {
        match item {
            _ if number != state.directory.number_of(item) => return,
            Item::Card(device) => _ = self.mark_sent(device),
            Item::Keyless(_) => {}
            Item::Grant(index) => {
                let grant = &state.directory.grants()[index];
                for end in [grant.sender, grant.recipient] {
                    if self.mark_sent(end) {
                        signatures.queue(state, Item::Card(end));
                    }
                }
            }
        }
        signatures.queue(state, item);
    }

    /// Returns whether it is the first time.
    fn mark_sent(&mut self, device: DeviceIndex) -> bool {
        let (word, bit) = (device as usize / 64, 1 << (device % 64));
        if word >= self.cards_sent.len() {
            self.cards_sent.resize(word + 1, 0);
        }
        let is_first = self.cards_sent[word] & bit == 0;
        self.cards_sent[word] |= bit;
        is_first
    }
}
