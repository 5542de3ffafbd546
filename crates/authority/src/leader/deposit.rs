//! The marks that a waiting relay keeps until its next lease, so that they outlast the loss of every node's data.

use bytes::Bytes;
use postern_wire::DeviceId;
use postern_wire::limits::DEPOSIT_BYTES_MAX;

use crate::state::{Brake, Mark, State};

/// In place of a device's id.
const SUBJECT: DeviceId = DeviceId(*b"postern/1/marks.");
const SEAL_BYTES_MAX: usize = 1 << 10;

/// It only grows. Until that lease, no relay has the repeat that has lifted a mark.
#[derive(Default)]
pub(super) struct Deposit {
    marks: Brake,
    sealed: Option<Bytes>,
}

impl Deposit {
    pub(super) fn of(marks: Brake) -> Self {
        Self { marks, sealed: None }
    }

    pub(super) fn add<'a>(&mut self, marks: impl IntoIterator<Item = &'a Mark>) {
        for mark in marks {
            if self.marks.take_over(mark) {
                self.sealed = None;
            }
        }
    }

    /// Under a key that no restore changes, since marks name devices. Strangers' marks get the room that is left.
    pub(super) fn sealed(&mut self, state: &State) -> Bytes {
        if !self.marks.is_on() {
            return Bytes::new();
        }
        let seal = || {
            let encode = |marks: &[&Mark]| postcard::to_stdvec(marks).expect("marks have known lengths");
            let (mut marks, mut room) =
                (Vec::from_iter(self.marks.marks()), DEPOSIT_BYTES_MAX - SEAL_BYTES_MAX);
            marks.sort_by_cached_key(|mark| !mark.is_revokers(&state.operators));
            marks.retain(|mark| room.checked_sub(encode(&[mark]).len()).map(|left| room = left).is_some());
            state.keys.dossiers.seal_slip(SUBJECT, &encode(&marks))
        };
        self.sealed.get_or_insert_with(seal).clone()
    }

    pub(super) fn open(state: &State, sealed: &[u8]) -> Brake {
        let opened = state.keys.dossiers.open_slip(SUBJECT, sealed).ok();
        opened.and_then(|it| postcard::from_bytes(&it).ok()).unwrap_or_default()
    }
}
