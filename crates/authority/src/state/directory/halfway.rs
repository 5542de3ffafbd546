//! What keeps a name in the missions that fill themselves while it is between two others.
//!
//! Its last memberships do, though they have ended, so half a move must not vouch for what a stolen key has given.
//! The leaving therefore names the act that had made each.

use bytes::Bytes;
use postern_wire::{MissionTag, OperatorId, Time};

use super::*;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Basis {
    /// Any other leaving, or one from before release 0.6.0.
    #[default]
    Unnoted,
    Act(Act),
    /// There was no membership, or it was suspended for another act. Only the rest of the move ends the doubt.
    Nothing,
}

impl Basis {
    /// For the `cause` of the leaving's measure.
    pub(super) fn encode(self) -> Bytes {
        match self {
            Self::Unnoted => Bytes::new(),
            Self::Act(Act { key, at }) => [&key.0[..], &at.0.to_be_bytes()].concat().into(),
            Self::Nothing => Bytes::from_static(&[0]),
        }
    }

    pub(super) fn decode(cause: &[u8]) -> Self {
        let act = cause.split_last_chunk().and_then(|(key, at)| {
            Some(Act { key: OperatorId::parse(key).ok()?, at: Time(u64::from_be_bytes(*at)) })
        });
        act.map_or(if cause.is_empty() { Self::Unnoted } else { Self::Nothing }, Self::Act)
    }
}

impl Leavings<'_> {
    /// The missions that the name has left last, if it is between missions.
    pub(crate) fn bases(self, device: DeviceIndex) -> impl Iterator<Item = (MissionTag, Basis)> {
        let all = if self.is_between_missions(device) { self.of(device) } else { BTreeMap::new() };
        let last = all.values().map(|it| it.number).max();
        all.into_iter().filter(move |(_, it)| Some(it.number) == last).map(|(tag, it)| (tag, it.basis))
    }
}
