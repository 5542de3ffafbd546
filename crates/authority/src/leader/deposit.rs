//! The marks that a waiting relay keeps until its next lease, so that they outlast the loss of every node's data.

use std::cmp::Reverse;
use std::collections::BTreeMap;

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

    /// Under a key that no restore changes, since marks name devices.
    pub(super) fn sealed(&mut self, state: &State) -> Bytes {
        if !self.marks.is_on() {
            return Bytes::new();
        }
        let seal = || state.keys.dossiers.seal_slip(SUBJECT, &encode(&fitted(&self.marks)));
        self.sealed.get_or_insert_with(seal).clone()
    }

    pub(super) fn open(state: &State, sealed: &[u8]) -> Brake {
        let opened = state.keys.dossiers.open_slip(SUBJECT, sealed).ok();
        opened.and_then(|it| postcard::from_bytes(&it).ok()).unwrap_or_default()
    }
}

type Shortening = fn(&[Mark]) -> Vec<Mark>;

fn encode(marks: &[Mark]) -> Vec<u8> {
    postcard::to_stdvec(marks).expect("marks have known lengths")
}

/// What does not fit is said more briefly, and nothing is left out. The keys that take the most room lose detail first.
fn fitted(marks: &Brake) -> Vec<Mark> {
    const ROOM: usize = DEPOSIT_BYTES_MAX - SEAL_BYTES_MAX;
    let mut by_key = BTreeMap::<_, Vec<_>>::new();
    marks.marks().for_each(|mark| by_key.entry(mark.key).or_default().push(mark.clone()));
    let mut shares = Vec::from_iter(by_key.into_values());
    let mut size: usize = shares.iter().map(|share| encode(share).len()).sum();
    let shortenings: [Shortening; 2] =
        [|share| share.iter().map(Mark::without_concerns).collect(), |share| vec![Mark::folding(share)]];
    for shorten in shortenings {
        shares.sort_by_cached_key(|share| Reverse(encode(share).len()));
        for share in &mut shares {
            if size <= ROOM {
                break;
            }
            let long = std::mem::replace(share, shorten(share));
            size = size + encode(share).len() - encode(&long).len();
        }
    }
    if size <= ROOM { shares.concat() } else { vec![Mark::digesting(&shares.concat())] }
}
