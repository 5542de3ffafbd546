//! One relay's place in the directory.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use postern_wire::{COMMON, Partition, pb};

use super::signatures::Signatures;
use crate::state::{DeviceIndex, Item, State};

pub(super) struct Follower {
    /// For each partition, the number up to which all has been sent.
    cursors: Vec<(Partition, u64)>,
    /// The same for the common cards.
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
        let sent: BTreeMap<_, _> = earlier.into_iter().flat_map(|earlier| earlier.cursors).collect();
        let cursor = |(partition, after): (&Partition, u64)| {
            (*partition, after.max(*sent.get(partition).unwrap_or(&0)))
        };
        let mut cursors: Vec<_> = follow.partitions.iter().zip(after).map(cursor).collect();
        cursors.sort_unstable();
        is_valid.then_some(Self { cursors, common, cards_sent: Vec::new(), announced: None })
    }

    pub(super) fn has_partitions(&self) -> bool {
        !self.cursors.is_empty()
    }

    pub(super) fn follows(&self, partition: Partition) -> bool {
        self.cursors.binary_search_by_key(&partition, |(followed, _)| *followed).is_ok()
    }

    pub(super) fn is_current(&self, state: &State) -> bool {
        self.announced == Some(state.directory.number())
    }

    /// Takes the common cards, and then merges its partitions' histories, until `signatures.cost` reaches `cost_max`.
    ///
    /// Only the frame that reaches the end has a `through`. An earlier one cannot promise its own
    /// highest number, because it passes over items that have since been given a higher one.
    pub(super) fn next(&mut self, state: &State, signatures: &mut Signatures, cost_max: usize) -> pb::Feed {
        let mut directory = pb::Directory::default();
        for &(number, item) in state.directory.history().after(COMMON, self.common) {
            if signatures.cost >= cost_max {
                return pb::Feed {
                    directory: Some(directory),
                    names_earlier_phones: true,
                    ..Default::default()
                };
            } else if number == state.directory.number_of(item) {
                self.add(state, signatures, item, &mut directory);
            }
            self.common = number;
        }
        let history =
            |(partition, after): &(Partition, u64)| state.directory.history().after(*partition, *after);
        let mut rests: Vec<_> = self.cursors.iter().map(history).filter(|rest| !rest.is_empty()).collect();
        let mut heap: BinaryHeap<_> =
            rests.iter().enumerate().map(|(at, rest)| Reverse((rest[0], at))).collect();
        signatures.cost += 2 + self.cursors.len() / 32 + heap.len() / 8;
        let mut reached = 0;
        while (signatures.cost < cost_max || reached == 0)
            && let Some(Reverse(((number, item), at))) = heap.pop()
        {
            rests[at] = &rests[at][1..];
            heap.extend(rests[at].first().map(|next| Reverse((*next, at))));
            if number != reached && number == state.directory.number_of(item) {
                self.add(state, signatures, item, &mut directory);
            }
            reached = number;
        }
        directory.grants = signatures.take_grants(state);
        let mut partitions = Vec::new();
        if heap.is_empty() {
            reached = state.directory.number();
            (self.announced, directory.through) = (Some(reached), reached);
            partitions.extend(self.cursors.iter().map(|(partition, _)| *partition));
        }
        self.cursors.iter_mut().for_each(|(_, after)| *after = reached.max(*after));
        let common_through = if directory.through == 0 { self.common } else { 0 };
        let mark = heap.is_empty().then(|| signatures.mark(state));
        pb::Feed { directory: Some(directory), partitions, common_through, mark, names_earlier_phones: true }
    }

    fn add(&mut self, state: &State, signatures: &mut Signatures, item: Item, directory: &mut pb::Directory) {
        match item {
            Item::Card(device) => {
                self.mark_sent(device);
                directory.cards.push(signatures.card(state, device));
            }
            Item::Keyless(id) => directory.cards.extend(signatures.keyless_card(state, id)),
            Item::Grant(index) => {
                let grant = &state.directory.grants()[index];
                for end in [grant.sender, grant.recipient] {
                    if self.mark_sent(end) {
                        directory.cards.push(signatures.card(state, end));
                    }
                }
                signatures.queue_grant(state, index);
            }
        }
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
