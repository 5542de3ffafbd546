//! A long body can have recipients in every partition. A relay that is being filled names the ones that it has got
//! lately, so that it does not get them again with each.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::custody::{BodyKey, Custody};

const NAMED_MAX: usize = 512;

#[derive(Default)]
pub(super) struct MergedBodies(VecDeque<BodyKey>);

pub(super) fn name_of((sender, bundle): BodyKey) -> Bytes {
    [sender.to_bytes(), bundle.to_bytes()].concat().into()
}

impl MergedBodies {
    pub(super) fn note(&mut self, key: BodyKey) {
        self.0.retain(|other| *other != key);
        self.0.push_front(key);
        self.0.truncate(NAMED_MAX);
    }

    /// If one is freed before the answer comes, the merge fails and is made again without its name.
    pub(super) fn names(&self, custody: &Custody) -> Vec<Bytes> {
        let is_held =
            |key: &BodyKey| custody.mail().bodies().find(key).is_some_and(|(_, body)| body.is_claimed());
        self.0.iter().copied().filter(is_held).map(name_of).collect()
    }
}
