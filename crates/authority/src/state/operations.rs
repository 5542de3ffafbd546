//! An *operation* is one operator's request as the log stores it: who asked, what, how far it has got, and its result.
//! A repeat finds it by its [`Name`], and resumes it or reads that result. Each [`Record`] of what it has done names it.
//!
//! One that is held up is in the log alone. Any other is on a card, so that it outlasts a restore, but only if a repeat
//! could need it: a request that is done in one entry, and has no id and no counts, leaves nothing but its records. One
//! that has made a revocation under its caller's id has that for its result.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use postern_admin::{FirstTargets, Request, Role};
use postern_wire::pb::dossier::Kind;
use postern_wire::{Hash, OperatorId, PublicKey, RequestId, Time, pb};
use serde::{Deserialize, Serialize};

use super::State;
use super::directory::DeviceIndex;
use super::records::Record;
use super::released::notes;

/// No card ever goes away, so the operations that have no id share these.
pub(super) const SHARED_CARDS: RangeInclusive<u8> = 0..=u8::MAX;
/// A list that was held up counts as the same try for so long.
const LIST_REPEATS_WITHIN: std::time::Duration = std::time::Duration::from_hours(24);
/// The first byte of a hold's cause.
const MAY_BE_STOLEN: u8 = 1;
const NOT_STOLEN: u8 = 2;

/// What every try of one request has in common.
#[derive(Clone, Copy)]
pub(crate) enum Name<'a> {
    /// The id that its caller has chosen.
    Call(RequestId),
    /// One of the requests that a caller makes under one id, by its kind.
    Step(RequestId, &'a str),
    /// A command has no id, and is known by a hash of what it asks. The same command may later be meant anew.
    Retyped(Hash),
}

impl Name<'_> {
    /// With the operator, so that none can answer for another's request.
    pub(crate) fn id(self, asker: OperatorId) -> RequestId {
        let (kind, id, rest): (&[u8], &[u8], &str) = match &self {
            Self::Call(id) => (b"postern/1/call-id", &id.0, ""),
            Self::Step(id, kind) => (b"postern/1/step-id", &id.0, kind),
            Self::Retyped(gist) => (b"postern/1/gist-id", &gist.0, ""),
        };
        RequestId(Hash::of(&[kind, &asker.0, id, rest.as_bytes()]).first_half())
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Operation {
    pub id: RequestId,
    pub asker: PublicKey,
    /// By the later of its asker's clock and its keeper's.
    pub asked_at: Time,
    /// See [`Name::Retyped`]. It may begin again once it has ended.
    pub is_retyped: bool,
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
    /// As [`Request::into_frame`] gives it. Only while it is held up, and not if it was too long to keep, or is from a
    /// mark of an earlier release.
    pub request: Option<Bytes>,
}

impl What {
    pub(crate) fn in_words(words: String) -> Self {
        Self { words, first_targets: FirstTargets::default(), role: Role::Revoker, request: None }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Progress {
    /// A node or a relay has it, and no leader has weighed it.
    Kept,
    /// It is not carried out, and keeps from its subjects what it would have taken.
    HeldUp(Hold),
    /// It has changed something, and its asker may not know how much.
    Begun(Run),
    Ended(Outcome),
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Run {
    /// The rank of the last record before its first. The log fills it in.
    pub since: Option<u64>,
    /// This and the next: how far its latest job has got, in any unit.
    pub done: u64,
    pub total: u64,
    /// The preview that it was checked against.
    pub shown: Option<Hash>,
    /// The counts that its asker has yet to hear, as [`postern_admin::Plan::to_brief_json`] gives them.
    pub plan: String,
    /// The revocation whose commit its asker waits for.
    pub awaits: Option<RequestId>,
}

impl Run {
    /// Whether a repeat needs more of it than when it began.
    pub(crate) fn is_open(&self) -> bool {
        self.done < self.total || self.shown.is_some() || !self.plan.is_empty()
    }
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

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// Nothing is left for it to do.
    Done,
    /// Another request's revocation had done it all.
    DoneBy(RequestId),
    GivenUp,
    Refused(String),
}

impl Operation {
    /// For one of which nothing more need be known.
    pub(crate) fn ended(id: RequestId, asker: PublicKey, asked_at: Time, outcome: Outcome) -> Self {
        let what = What::in_words(String::new());
        Self { id, asker, asked_at, is_retyped: false, what, progress: Progress::Ended(outcome) }
    }

    fn on_card(kind: &Kind) -> Option<Self> {
        match kind {
            Kind::Operation(bytes) => postcard::from_bytes(bytes).ok(),
            Kind::Plan(plan) => notes::of_plan(plan),
            _ => None,
        }
    }

    pub(crate) fn run(&self) -> Option<&Run> {
        if let Progress::Begun(run) = &self.progress { Some(run) } else { None }
    }

    /// With the id under which it is to be done once.
    pub(crate) fn request(&self) -> Option<(Request, Option<RequestId>)> {
        Request::decode_once(self.what.request.as_ref()?).ok()
    }

    pub(crate) fn describe(&self, state: &State) -> String {
        format!("{:?} by {}", self.what.words, state.operators.name_of(self.asker))
    }

    pub(crate) fn hold(&self) -> Option<&Hold> {
        if let Progress::HeldUp(hold) = &self.progress { Some(hold) } else { None }
    }

    pub(crate) fn closes_everything(&self) -> bool {
        self.hold().is_some_and(|it| it.closes_everything)
    }

    /// Of the suspensions by which it holds mail.
    pub(crate) fn cause(&self) -> Bytes {
        let suspects_theft = self.hold().is_some_and(|it| it.suspects_theft);
        [&[if suspects_theft { MAY_BE_STOLEN } else { NOT_STOLEN }][..], &self.id.0].concat().into()
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Operations {
    held_up: BTreeMap<RequestId, Operation>,
    /// Those whose runs are [open](Run::is_open), by their cards. It follows from the cards.
    #[serde(skip)]
    open: BTreeMap<[u8; 16], Operation>,
    /// An operator has restored this state from a backup, and has yet to say that deliveries may start. Requests may
    /// have been lost with the nodes' data.
    pub await_resumption: bool,
}

impl Operations {
    /// If it is held up.
    pub(crate) fn get(&self, id: RequestId) -> Option<&Operation> {
        self.held_up.get(&id)
    }

    pub(crate) fn held_up(&self) -> impl Iterator<Item = &Operation> {
        self.held_up.values()
    }

    pub(crate) fn close_everything(&self) -> bool {
        self.await_resumption || self.held_up().any(Operation::closes_everything)
    }

    /// Whether another key has asked to revoke this one, which may thus be a thief's.
    pub(crate) fn accuse(&self, key: PublicKey) -> bool {
        self.held_up().any(|it| it.asker != key && it.hold().is_some_and(|hold| hold.keys.contains(&key)))
    }

    pub(crate) fn open(&self) -> impl Iterator<Item = (&Operation, &Run)> {
        self.open.values().filter_map(|it| Some((it, it.run()?)))
    }

    pub(super) fn take_card(&mut self, card: [u8; 16], dossier: &pb::Dossier) {
        self.open.remove(&card);
        let Some(operation) = dossier.kind.as_ref().and_then(Operation::on_card) else { return };
        self.held_up.remove(&operation.id);
        self.open.extend(operation.run().is_some_and(Run::is_open).then_some((card, operation)));
    }

    /// Its own, or else a free one, or else the oldest.
    fn shared_card_for(&self, operation: &Operation) -> Option<[u8; 16]> {
        let own = self.open.iter().find(|(_, it)| it.id == operation.id).map(|(card, _)| *card);
        let asked_at = |card: &[u8; 16]| self.open.get(card).map(|it| it.asked_at);
        own.or_else(|| operation.run().and_then(|_| SHARED_CARDS.map(shared_card_id).min_by_key(asked_at)))
    }
}

pub(super) fn shared_card_id(number: u8) -> [u8; 16] {
    Hash::of(&[b"postern/1/plan-id", &[number]]).first_half()
}

fn card_id(operation: RequestId) -> [u8; 16] {
    Hash::of(&[b"postern/1/operation-card-id", &operation.0]).first_half()
}

fn list_card_id(asker: PublicKey, list: Hash) -> [u8; 16] {
    Hash::of(&[b"postern/1/held-up-list-id", &asker.0, &list.0]).first_half()
}

impl State {
    /// For one that was kept: the number of its card, if it has ended in this log or a lost one.
    pub(crate) fn end_of(&self, operation: RequestId) -> Option<u64> {
        self.directory.keyless_card(card_id(operation)).map(|card| card.number)
    }

    /// Unless it is only kept or held up.
    pub(crate) fn operation(&self, id: RequestId) -> Option<Operation> {
        let open = self.operations.open.values().find(|it| it.id == id);
        open.cloned().or_else(|| Operation::on_card(self.kind_on(card_id(id))?))
    }

    /// What the caller was told of a request that has made no revocation of its own.
    pub(crate) fn outcome(&self, key: PublicKey, request: RequestId) -> Option<Outcome> {
        self.noted_outcome(key, request).or_else(|| {
            match self.operation(Name::Call(request).id(key.operator_id()))?.progress {
                Progress::Ended(outcome) => Some(outcome),
                _ => None,
            }
        })
    }

    /// The request's own revocation, or the one that had done its work.
    pub(crate) fn number_answered(&self, key: PublicKey, request: RequestId) -> Option<u64> {
        let done_by = |it: &RequestId| {
            if let Outcome::DoneBy(other) = self.outcome(key, *it)? { Some(other) } else { None }
        };
        // An alias, the request itself, and the one that had done its work.
        std::iter::successors(Some(request), done_by).take(3).find_map(|it| self.revocations.number_of(it))
    }

    /// What operators have done after the record of that rank, other than by this operation. The newest first.
    pub(crate) fn others_since(&self, operation: RequestId, rank: u64) -> impl Iterator<Item = &Record> {
        let later = self.audit.ranked().take_while(move |it| it.0 > rank).map(|it| it.1);
        later.filter(move |it| it.operation != Some(operation) && !it.keys(&self.operators).is_empty())
    }

    /// Nothing moves an operation that has ended, unless it is retyped.
    pub(super) fn set_operation(&mut self, mut operation: Operation) {
        if self.operation(operation.id).is_some_and(|it| matches!(it.progress, Progress::Ended(_))) {
            return;
        }
        match &mut operation.progress {
            Progress::Kept | Progress::HeldUp(_) => {
                return drop(self.operations.held_up.insert(operation.id, operation));
            }
            Progress::Begun(run) => {
                _ = run.since.get_or_insert(self.audit.ranked().next().map_or(0, |it| it.0))
            }
            Progress::Ended(_) => {}
        }
        let card = if operation.is_retyped {
            self.operations.shared_card_for(&operation)
        } else {
            Some(card_id(operation.id))
        };
        let bytes = postcard::to_stdvec(&operation).expect("an operation has known lengths");
        card.into_iter().for_each(|card| self.witness_operation(card, Kind::Operation(bytes.clone().into())));
    }

    pub(super) fn witness_operation(&mut self, card: [u8; 16], kind: Kind) {
        self.operations.take_card(card, &pb::Dossier { kind: Some(kind.clone()) });
        self.witness(card, kind);
    }

    pub(super) fn advance_operation(&mut self, id: RequestId, progress: &Progress) {
        if let Some(operation) = self.operations.get(id).cloned().or_else(|| self.operation(id)) {
            self.set_operation(Operation { progress: progress.clone(), ..operation });
        }
    }

    /// The ids of the devices and of the grants whose mail it holds, but for those that are revoked.
    pub(crate) fn held_by(&self, operation: &Operation) -> [Vec<[u8; 16]>; 2] {
        let (directory, mut held) = (&self.directory, [Vec::new(), Vec::new()]);
        let cause = operation.cause();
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
