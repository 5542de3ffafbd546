//! Keeps a merge from bringing a long body that comes another way, or has come. A summary names such bodies, and the
//! peer also leaves out those that it is copying to the asker. Their envelopes come alone, and the merge ends only
//! once their bodies are here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use postern_wire::{BootTime, BundleId, DeviceId, pb};

use crate::custody::{BodyKey, Custody};

const NAMED_MAX: usize = 512;
/// A body that has not grown for this long is no longer counted on.
const STALLED_AFTER: Duration = Duration::from_secs(2);
/// Nor is one that was announced this long ago, and has not begun.
const EXPECTED_FOR: Duration = Duration::from_secs(60);

pub(super) fn name_of((sender, bundle): BodyKey) -> Bytes {
    [sender.to_bytes(), bundle.to_bytes()].concat().into()
}

fn held_of(custody: &Custody, key: &BodyKey) -> u32 {
    custody.mail().bodies().find(key).map_or(0, |(_, body)| body.bytes)
}

/// A long body can have recipients in every partition. A relay that is being filled names the ones that it has got
/// lately, so that it does not get them again with each.
#[derive(Default)]
pub(super) struct MergedBodies(VecDeque<BodyKey>);

impl MergedBodies {
    pub(super) fn note(&mut self, key: BodyKey) {
        self.0.retain(|other| *other != key);
        self.0.push_front(key);
        self.0.truncate(NAMED_MAX);
    }

    /// If one is freed before the answer comes, the merge is made again without its name.
    pub(super) fn names(&self, custody: &Custody) -> Vec<Bytes> {
        let is_held =
            |key: &BodyKey| custody.mail().bodies().find(key).is_some_and(|(_, body)| body.is_claimed());
        self.0.iter().copied().filter(is_held).map(name_of).collect()
    }
}

/// The bodies that their first custodians are copying here.
#[derive(Default)]
pub(super) struct ArrivingBodies {
    /// With when each last grew.
    begun: BTreeMap<BodyKey, BootTime>,
    /// With when each was announced.
    expected: BTreeMap<BodyKey, BootTime>,
    stirred_at: BootTime,
}

impl ArrivingBodies {
    pub(super) fn expect(&mut self, key: BodyKey, now: BootTime) {
        self.expected.insert(key, now);
        self.stirred_at = now;
    }

    pub(super) fn note(&mut self, key: BodyKey, now: BootTime) {
        self.expected.remove(&key);
        self.begun.insert(key, now);
        self.stirred_at = now;
    }

    pub(super) fn forget_ended(&mut self, custody: &Custody, now: BootTime) {
        let is_loose = |key| custody.mail().bodies().find(&key).is_some_and(|(_, body)| !body.is_claimed());
        self.begun.retain(|key, grew_at| now - *grew_at < STALLED_AFTER && is_loose(*key));
        self.expected.retain(|_, since| now - *since < EXPECTED_FOR && now - self.stirred_at < STALLED_AFTER);
    }

    pub(super) fn add_names(&self, names: &mut BTreeSet<BodyKey>, sender: DeviceId, with_expected: bool) {
        let own = (sender, BundleId([0; _]))..=(sender, BundleId([u8::MAX; _]));
        if names.range(own.clone()).next().is_none() {
            let expected = self.expected.range(own.clone()).take_while(|_| with_expected);
            names.extend(
                self.begun.range(own).chain(expected).map(|(key, _)| key).take(NAMED_MAX - names.len()),
            );
        }
    }
}

/// The envelopes of one merge that have come without their bodies.
#[derive(Clone, Default)]
pub(super) struct Bodiless {
    copies: Vec<pb::Copy>,
    lengths: BTreeMap<BodyKey, u32>,
    /// How many bytes were missing at the last look, and since when.
    missing: Option<(u64, BootTime)>,
}

impl Bodiless {
    pub(super) fn push(&mut self, key: BodyKey, body_bytes: u32, copy: pb::Copy) {
        self.lengths.insert(key, body_bytes);
        self.copies.push(copy);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.copies.is_empty()
    }

    pub(super) fn has_all_of(&self, custody: &Custody, key: &BodyKey) -> bool {
        self.lengths.get(key).is_some_and(|bytes| held_of(custody, key) >= *bytes)
    }

    pub(super) fn are_arriving(&mut self, custody: &Custody, now: BootTime) -> bool {
        let held = |key: &BodyKey| held_of(custody, key);
        self.lengths.retain(|key, bytes| held(key) < *bytes);
        let missing = self.lengths.iter().map(|(key, bytes)| u64::from(bytes - held(key))).sum();
        self.missing.take_if(|(before, _)| *before != missing);
        missing > 0 && now - self.missing.get_or_insert((missing, now)).1 < STALLED_AFTER
    }

    pub(super) fn take(&mut self) -> Vec<pb::Copy> {
        std::mem::take(self).copies
    }
}
