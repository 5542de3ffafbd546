//! What a run's index has of an envelope: about 18 bytes in place of its header's 130, and little to parse.
//!
//! | field | when |
//! | --- | --- |
//! | The kind, one byte | Always |
//! | The grant, and the place as four `u64` | Unless it comes next after the envelope before it in the file |
//! | The [`Entry`] | Always |
//! | The bundle's id, and the length of its body as a `u32` | If the body is apart |

use bytes::{Buf, BufMut};
use postern_store::Location;
use postern_wire::{BundleId, GrantId, Place};

use super::Entry;
use super::record::{ABRIDGED, ABRIDGED_NEXT, Form, Label};

/// An envelope, as far as the index needs it.
pub(super) struct Listed {
    pub(super) grant: GrantId,
    pub(super) place: Place,
    pub(super) entry: Entry,
    /// Of a body that is apart.
    pub(super) body: Option<(BundleId, u32)>,
}

fn successor(place: Place) -> Place {
    Place { seq: place.seq + 1, ..place }
}

/// See [`postern_store::Abridge`].
pub(super) fn abridge(previous: &[u8], label: &[u8], out: &mut Vec<u8>) {
    let Ok(Label::Envelope { form, header, received_at }) = Label::parse(label) else {
        return out.put_slice(label);
    };
    let fields = |Place { first, run, seq, parent }| [first, run, seq, parent];
    match Label::parse(previous) {
        Ok(Label::Envelope { header: previous, .. })
            if (previous.grant, fields(successor(previous.place)))
                == (header.grant, fields(header.place)) =>
        {
            out.put_u8(ABRIDGED_NEXT)
        }
        _ => {
            out.put_u8(ABRIDGED);
            out.put_slice(&header.grant.0);
            fields(header.place).into_iter().for_each(|field| out.put_u64(field));
        }
    }
    Entry::new(Location::default(), &header, received_at, None, form == Form::Shrunk).write(out);
    if form == Form::Apart {
        out.put_slice(&header.bundle().0);
        out.put_u32(header.body_bytes);
    }
}

impl Listed {
    /// `next` is the place after the envelope that was shown last.
    pub(super) fn read(at: Location, mut label: &[u8], next: Option<(GrantId, Place)>) -> Option<Self> {
        let id = |label: &mut &[u8]| label.try_get_u128().ok().map(u128::to_be_bytes);
        let (grant, place) = if label.try_get_u8().ok()? == ABRIDGED_NEXT {
            next?
        } else {
            let (grant, mut field) = (GrantId(id(&mut label)?), || label.try_get_u64().ok());
            (grant, Place { first: field()?, run: field()?, seq: field()?, parent: field()? })
        };
        let entry = Entry::read(at, &mut label)?;
        let body = id(&mut label).map(BundleId).zip(label.try_get_u32().ok());
        Some(Self { grant, place, entry, body })
    }
}
