//! What nodes and relays alike go by as they keep an operator's restriction that no leader has served.

use crate::limits::{
    KEPT_A_KEY, KEPT_A_KEY_BYTES, KEPT_BYTES_MAX, KEPT_FOR_STRANGERS, KEPT_FOR_STRANGERS_BYTES,
    KEPT_SHORT_BYTES,
};
use crate::{Hash, Message, OperatorId, PublicKey, RequestId, pb};

impl pb::Keep {
    /// Tells it from the JSON on the same link by its first byte, which names its one field.
    pub fn read(frame: &bytes::Bytes) -> Option<pb::KeptRequest> {
        frame.starts_with(&[0x0a]).then(|| Self::decode(frame.clone()).ok()?.request)?
    }
}

impl pb::KeptRequest {
    /// Whether a keeper that has the `others` takes it. Each known key has a share of its own, and all strangers have one
    /// together. Long requests leave room for short ones, so that a job's rosters cannot crowd a revocation out.
    pub fn has_room_among<'a>(
        &self,
        others: impl Iterator<Item = &'a Self>,
        is_known: impl Fn(PublicKey) -> bool,
    ) -> bool {
        let is_strangers = |it: &Self| !PublicKey::parse(&it.asker).is_ok_and(&is_known);
        let (share, (count_max, bytes_max)) = match is_strangers(self) {
            true => (
                Vec::from_iter(others.filter(|it| is_strangers(it))),
                (KEPT_FOR_STRANGERS, KEPT_FOR_STRANGERS_BYTES),
            ),
            false => (
                Vec::from_iter(others.filter(|it| it.asker == self.asker && !self.supersedes(it))),
                (KEPT_A_KEY, KEPT_A_KEY_BYTES),
            ),
        };
        let (own, taken) = (self.encoded_len(), share.iter().map(|it| it.encoded_len()).sum::<usize>());
        share.len() < count_max
            && (own <= KEPT_SHORT_BYTES || (own <= KEPT_BYTES_MAX && taken + own <= bytes_max))
    }

    /// Whether it asks again for what the `earlier` did.
    pub fn supersedes(&self, earlier: &Self) -> bool {
        (&self.asker, &self.topic) == (&earlier.asker, &earlier.topic) && self.kept_at >= earlier.kept_at
    }
}

impl RequestId {
    /// Of ids that stand end to end.
    pub fn list(bytes: &[u8]) -> impl Iterator<Item = Self> {
        bytes.as_chunks().0.iter().copied().map(Self)
    }
}

impl PublicKey {
    /// An operator's card has this id, by which a relay knows that the key is no stranger's.
    pub fn operator_id(&self) -> OperatorId {
        OperatorId(Hash::of(&[&self.0]).first_half())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request(asker: u8, topic: usize, bytes: usize) -> pb::KeptRequest {
        let (asker, topic) = (vec![asker; 32].into(), topic.to_string().into());
        pb::KeptRequest { asker, topic, sealed: vec![0; bytes].into(), ..Default::default() }
    }

    fn fits(new: &pb::KeptRequest, others: &[pb::KeptRequest]) -> bool {
        new.has_room_among(others.iter(), |key| key.0[0] < 10)
    }

    #[test]
    fn strangers_crowd_out_only_each_other() {
        let flood = Vec::from_iter((0..KEPT_FOR_STRANGERS).map(|at| request(10 + at as u8, at, 100)));
        assert!(fits(&request(200, 0, 100), &flood[1..]));
        assert!(!fits(&request(200, 0, 100), &flood));
        assert!(fits(&request(1, 0, 100), &flood));
    }

    #[test]
    fn a_key_with_a_full_share_can_still_repeat_itself_and_crowds_out_no_other() {
        let flood = Vec::from_iter((0..KEPT_A_KEY).map(|at| request(1, at, 100)));
        assert!(!fits(&request(1, KEPT_A_KEY, 100), &flood));
        assert!(fits(&request(1, 0, 100), &flood) && fits(&request(2, KEPT_A_KEY, 100), &flood));
    }

    #[test]
    fn long_requests_leave_room_for_short_ones() {
        let rosters = [0, 1, 2].map(|at| request(1, at, KEPT_A_KEY_BYTES / 3));
        assert!(!fits(&request(1, 3, 2 * KEPT_SHORT_BYTES), &rosters));
        assert!(fits(&request(1, 3, 100), &rosters));
        assert!(!fits(&request(2, 0, KEPT_BYTES_MAX), &[]));
    }
}
