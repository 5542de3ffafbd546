//! An *operation* is one operator's request as the log stores it: who asked, what, how far it has got, and its result.
//!
//! So far only a restriction that no leader could serve becomes one. An operation that is under way is here whole. One
//! that has ended leaves a card, so that no restore and no late copy of its request brings it back.

use std::collections::BTreeMap;

use bytes::Bytes;
use postern_admin::{FirstTargets, Request, Role};
use postern_wire::pb::dossier::Kind;
use postern_wire::{Hash, PublicKey, RequestId, Time, pb};
use serde::{Deserialize, Serialize};

use super::State;
use super::directory::DeviceIndex;

/// A list that was held up counts as the same try for so long.
const LIST_REPEATS_WITHIN: std::time::Duration = std::time::Duration::from_hours(24);
/// The first byte of a hold's cause.
const MAY_BE_STOLEN: u8 = 1;
const NOT_STOLEN: u8 = 2;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Operation {
    pub id: RequestId,
    pub asker: PublicKey,
    /// By the later of its asker's clock and its keeper's.
    pub asked_at: Time,
    pub what: What,
    pub progress: Progress,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct What {
    /// For people. No decision reads them.
    pub words: String,
    pub first_targets: FirstTargets,
    /// The least that may ask it.
    pub role: Role,
    /// As [`Request::into_frame`] gives it. Absent if it was too long to keep, or is from a mark of an earlier release.
    pub request: Option<Bytes>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Progress {
    /// A node or a relay has it, and no leader has weighed it.
    Kept,
    /// It is not carried out, and keeps from its subjects what it would have taken.
    HeldUp(Hold),
    Ended(Outcome),
}

/// What an operation holds besides the devices and grants that are suspended for its [cause](Operation::cause).
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hold {
    /// The leader could not tell all that it means.
    pub is_unresolved: bool,
    /// No lease is given meanwhile.
    pub closes_everything: bool,
    /// It would have cut a phone off, and not only have changed what that may do.
    pub suspects_theft: bool,
    /// The operators' keys that it would have revoked. They change nothing meanwhile.
    pub keys: Vec<PublicKey>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// Nothing is left for it to do.
    Done,
    GivenUp,
    Refused,
}

impl Operation {
    /// With the id under which it is to be done once.
    pub(crate) fn request(&self) -> Option<(Request, Option<RequestId>)> {
        Request::decode_once(self.what.request.as_ref()?).ok()
    }

    pub(crate) fn hold(&self) -> Option<&Hold> {
        if let Progress::HeldUp(hold) = &self.progress { Some(hold) } else { None }
    }

    pub(crate) fn closes_everything(&self) -> bool {
        self.hold().is_some_and(|it| it.closes_everything)
    }

    /// Of the suspensions by which it holds mail.
    pub(crate) fn cause(&self, suspects_theft: bool) -> Bytes {
        [&[if suspects_theft { MAY_BE_STOLEN } else { NOT_STOLEN }][..], &self.id.0].concat().into()
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Operations {
    under_way: BTreeMap<RequestId, Operation>,
    /// An operator has restored this state from a backup, and has yet to say that deliveries may start. Requests may
    /// have been lost with the nodes' data.
    pub await_resumption: bool,
}

impl Operations {
    pub(crate) fn get(&self, id: RequestId) -> Option<&Operation> {
        self.under_way.get(&id)
    }

    pub(crate) fn under_way(&self) -> impl Iterator<Item = &Operation> {
        self.under_way.values()
    }

    pub(crate) fn close_everything(&self) -> bool {
        self.await_resumption || self.under_way().any(Operation::closes_everything)
    }

    /// Whether another key has asked to revoke this one, which may thus be a thief's.
    pub(crate) fn accuse(&self, key: PublicKey) -> bool {
        self.under_way().any(|it| it.asker != key && it.hold().is_some_and(|hold| hold.keys.contains(&key)))
    }

    pub(super) fn forget(&mut self, card: [u8; 16]) {
        self.under_way.retain(|id, _| card_id(*id) != card);
    }
}

fn card_id(operation: RequestId) -> [u8; 16] {
    Hash::of(&[b"postern/1/operation-card-id", &operation.0]).first_half()
}

fn list_card_id(asker: PublicKey, list: Hash) -> [u8; 16] {
    Hash::of(&[b"postern/1/held-up-list-id", &asker.0, &list.0]).first_half()
}

impl State {
    /// The number of its card, if it has ended in this log or a lost one.
    pub(crate) fn end_of(&self, operation: RequestId) -> Option<u64> {
        self.directory.keyless_card(card_id(operation)).map(|card| card.number)
    }

    /// Nothing moves an operation that has ended.
    pub(super) fn set_operation(&mut self, operation: Operation) {
        let Operation { id, asker, asked_at, what, progress } = &operation;
        let outcome = match progress {
            _ if self.end_of(*id).is_some() => return,
            Progress::Kept | Progress::HeldUp(_) => {
                return drop(self.operations.under_way.insert(*id, operation));
            }
            Progress::Ended(Outcome::Done) => pb::Outcome::Done,
            Progress::Ended(Outcome::GivenUp) => pb::Outcome::GivenUp,
            Progress::Ended(Outcome::Refused) => pb::Outcome::Refused,
        };
        let (asker, words) = (asker.to_bytes(), what.words.clone());
        let dossier = pb::OperationDossier { asker, asked_at: asked_at.0, words, outcome: outcome.into() };
        self.operations.under_way.remove(id);
        self.witness(card_id(*id), Kind::Operation(dossier));
    }

    pub(super) fn advance_operation(&mut self, id: RequestId, progress: &Progress) {
        if let Some(operation) = self.operations.get(id) {
            self.set_operation(Operation { progress: progress.clone(), ..operation.clone() });
        }
    }

    /// The ids of the devices and of the grants whose mail it holds, but for those that are revoked.
    pub(crate) fn held_by(&self, operation: &Operation) -> [Vec<[u8; 16]>; 2] {
        let (directory, mut held) = (&self.directory, [Vec::new(), Vec::new()]);
        let cause = operation.cause(operation.hold().is_some_and(|it| it.suspects_theft));
        for id in directory.holds().causes.with_cause(&cause) {
            let device = directory
                .devices()
                .by_id(postern_wire::DeviceId(id))
                .map(|it| (0, directory.devices()[it].restriction));
            let grant = || {
                Some((
                    1,
                    directory.grants()[directory.grants().by_id(postern_wire::GrantId(id))?].restriction,
                ))
            };
            if let Some((at, _)) = device.or_else(grant).filter(|(_, restriction)| !restriction.is_revoked())
            {
                held[at].push(id);
            }
        }
        held
    }

    pub(crate) fn holds_mail(&self, operation: &Operation) -> bool {
        self.held_by(operation).iter().any(|it| !it.is_empty())
    }

    /// Whether the phone is suspended by anything but the hold of an operation.
    pub(crate) fn is_suspended_outright(&self, device: DeviceIndex) -> bool {
        self.is_suspended_beyond(device, &[MAY_BE_STOLEN, NOT_STOLEN])
    }

    /// Whether the phone is suspended by anything but the hold of an operation that suspects no theft.
    pub(crate) fn is_suspended_in_doubt(&self, device: DeviceIndex) -> bool {
        self.is_suspended_beyond(device, &[NOT_STOLEN])
    }

    fn is_suspended_beyond(&self, device: DeviceIndex, kinds: &[u8]) -> bool {
        let phone = &self.directory.devices()[device];
        let is_of_kind =
            |cause: &Bytes| cause.len() == 1 + size_of::<RequestId>() && kinds.contains(&cause[0]);
        let mut causes = self.directory.holds().causes.causes(phone.id.0).peekable();
        phone.restriction.is_suspended() && (causes.peek().is_none() || !causes.all(is_of_kind))
    }

    pub(super) fn note_held_up_list(&mut self, asker: PublicKey, list: Hash, at: Time) {
        self.witness(list_card_id(asker, list), Kind::ListHeldUpAt(at.0));
    }

    /// When the key first asked for a sync of this list, if that was held up lately and has not been tried since.
    pub(crate) fn list_held_up_at(&self, asker: PublicKey, list: Hash) -> Option<Time> {
        let Some(Kind::ListHeldUpAt(at)) =
            self.directory.keyless_card(list_card_id(asker, list))?.dossier.0.kind
        else {
            return None;
        };
        Some(Time(at)).filter(|at| self.lead.time.early < *at + LIST_REPEATS_WITHIN)
    }
}
