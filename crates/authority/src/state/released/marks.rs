//! What releases 0.4.0 to 0.6.0 stored of a restriction that was held up: in logs, in a file beside them, and at relays.
//!
//! A mark lacks its request, so it becomes an operation that cannot be resolved.

use bytes::Bytes;
use postern_admin::{Request, Role};
use postern_wire::pb::dossier::Kind;
use postern_wire::{DeviceId, Hash, PublicKey, RequestId, Time};
use serde::{Deserialize, Serialize};

use super::sentences::first_targets;
use crate::state::{Operation, Progress, State, What};

const MARKS_A_KEY_MAX: usize = 1_024;
/// In the first byte of a mark's id.
const ADMINS_ONLY: u8 = 32;
/// What relays' copies were sealed under, in place of a device's id.
const DEPOSIT_SUBJECT: DeviceId = DeviceId(*b"postern/1/marks.");

/// Of one asking. A card says of each that it was repeated or given up.
pub(crate) type Stamp = [u8; 16];

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub id: RequestId,
    pub key: PublicKey,
    is_strangers: bool,
    words: Option<String>,
    /// A zero and its [`Notes`]. Release 0.5.0 left this empty, and 0.4.0 stored the whole request here.
    rest: Bytes,
}

#[derive(Deserialize)]
struct Notes {
    _asked_at: Option<Time>,
    /// A whole log had found that the key had a right to ask.
    is_upheld: bool,
    _names: Option<(Vec<String>, Vec<String>, bool)>,
    _request: Option<RequestId>,
    stamps: Vec<Stamp>,
    first_asked_at: Time,
}

/// In the order in which they came.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Marks(pub(crate) Vec<Mark>);

impl Marks {
    pub(in crate::state) fn add(&mut self, new: &Mark) {
        let shares_room = |it: &&Mark| it.key == new.key || (it.is_strangers && new.is_strangers);
        let has_room =
            new.id == RequestId::default() || self.0.iter().filter(shares_room).count() < MARKS_A_KEY_MAX;
        if has_room && self.0.iter().all(|it| (it.id, it.key) != (new.id, new.key)) {
            self.0.push(new.clone());
        }
    }

    pub(in crate::state) fn lift(&mut self, names: &[(RequestId, PublicKey)]) {
        self.0.retain(|mark| !names.contains(&(mark.id, mark.key)));
    }
}

fn card_id(stamp: Stamp) -> [u8; 16] {
    Hash::of(&[b"postern/1/stamp-id", &stamp]).first_half()
}

impl State {
    pub(in crate::state) fn settle(&mut self, stamp: Stamp) {
        self.witness(card_id(stamp), Kind::RequestIsJudged(true));
    }

    /// The card means nothing any more. But it took a number in the directory, which a replay of the log must take too.
    pub(in crate::state) fn end_first_deferred(&mut self) {
        if !self.marks.0.is_empty() {
            let mark = self.marks.0.remove(0);
            let id = Hash::of(&[b"postern/1/judgement-id", &mark.key.0, &mark.id.0]).first_half();
            self.witness(id, Kind::RequestIsJudged(true));
        }
    }

    pub(crate) fn open_deposit(&self, sealed: &[u8]) -> Marks {
        let opened = self.keys.dossiers.open_slip(DEPOSIT_SUBJECT, sealed).ok();
        opened.and_then(|it| postcard::from_bytes(&it).ok()).unwrap_or_default()
    }

    /// With whether its key is known to have had a right to it. `None` if it was repeated or given up.
    pub(crate) fn convert(&self, mark: &Mark) -> Option<(Operation, bool)> {
        let notes = mark.rest.strip_prefix(&[0]).and_then(|it| postcard::from_bytes::<Notes>(it).ok());
        let undated = || (vec![Hash::of(&[&mark.id.0, &mark.key.0]).first_half()], false, Time(0));
        let (stamps, is_upheld, asked_at) =
            notes.map_or_else(undated, |it| (it.stamps, it.is_upheld, it.first_asked_at));
        let open = Vec::from_iter(
            stamps.into_iter().filter(|it| self.directory.keyless_card(card_id(*it)).is_none()),
        );
        let whole = Request::decode(&mark.rest).ok();
        let role =
            if mark.id.0[0] & ADMINS_ONLY == 0 || whole.is_some() { Role::Revoker } else { Role::Admin };
        let words = whole.map(|it| it.words()).or(mark.words.clone()).unwrap_or_default();
        let id = RequestId(Hash::of(&[b"postern/1/mark", open.last()?]).first_half());
        let what = What { first_targets: first_targets(&words), words, role, request: None };
        Some((
            Operation { id, asker: mark.key, asked_at, is_retyped: false, what, progress: Progress::Kept },
            is_upheld,
        ))
    }
}
