//! What an index has of an envelope: in place of its header's 130 bytes, about 12 in a run and 45 in the journal.
//!
//! | field | when |
//! | --- | --- |
//! | The kind, one byte | Always |
//! | The grant, and the place as four varints | Unless it comes next after the file's envelope before it |
//! | The [`Entry`], as it differs from that envelope's | Always |
//! | A varint: how many bodies the file had named before it first named this one | If the body is apart |
//! | The bundle's id, and the length of its body as a varint | If the file has not named that body yet |

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};
use postern_store::{Abridger, Location};
use postern_wire::{BundleId, GrantId, Place};

use super::Entry;
use super::record::{ABRIDGED, ABRIDGED_NEXT, Form, Label};

/// A body that is apart, with its length.
pub(super) type NamedBody = (BundleId, u32);

/// An envelope, as far as the index needs it. Its entry's body is an index among those that its file names.
#[derive(Clone, Copy)]
pub(super) struct Listed {
    pub(super) grant: GrantId,
    pub(super) place: Place,
    pub(super) entry: Entry,
}

pub(super) fn put_varint(out: &mut Vec<u8>, number: u64) {
    prost::encode_length_delimiter(number as usize, out).expect("a vector grows");
}

pub(super) fn get_varint(from: &mut &[u8]) -> Option<u64> {
    prost::decode_length_delimiter(from).ok().map(|number| number as u64)
}

const _: () = assert!(usize::BITS == u64::BITS, "varints go by way of `usize`");

fn successor(place: Place) -> Place {
    Place { seq: place.seq + 1, ..place }
}

#[derive(Default)]
pub(in crate::custody) struct Abridging {
    last: Option<Listed>,
    bodies: BTreeMap<NamedBody, usize>,
}

impl Abridger for Abridging {
    fn abridge(&mut self, label: &[u8], out: &mut Vec<u8>) {
        let Ok(Label::Envelope { form, ground, header, received_at }) = Label::parse(label) else {
            return out.put_slice(label);
        };
        let entry =
            Entry::new(Location::default(), &header, received_at, None, form == Form::Shrunk).on(ground);
        let last = self.last.replace(Listed { grant: header.grant, place: header.place, entry });
        let fields = |Place { first, run, seq, parent }| [first, run, seq, parent];
        if last
            .is_some_and(|it| (it.grant, fields(successor(it.place))) == (header.grant, fields(header.place)))
        {
            out.put_u8(ABRIDGED_NEXT);
        } else {
            out.put_u8(ABRIDGED);
            out.put_slice(&header.grant.0);
            fields(header.place).into_iter().for_each(|field| put_varint(out, field));
        }
        entry.write(last.as_ref().map(|it| &it.entry), out);
        if form == Form::Apart {
            let named = self.bodies.len();
            let index = *self.bodies.entry((header.bundle(), header.body_bytes)).or_insert(named);
            put_varint(out, index as u64);
            if index == named {
                out.put_slice(&header.bundle().0);
                put_varint(out, header.body_bytes.into());
            }
        }
    }
}

impl Listed {
    /// `bodies` are those that the file has named so far.
    pub(super) fn read(
        at: Location,
        mut label: &[u8],
        last: Option<&Self>,
        bodies: &mut Vec<NamedBody>,
    ) -> Option<Self> {
        let id = |label: &mut &[u8]| label.try_get_u128().ok().map(u128::to_be_bytes);
        let (grant, place) = if label.try_get_u8().ok()? == ABRIDGED_NEXT {
            (last?.grant, successor(last?.place))
        } else {
            let (grant, mut field) = (GrantId(id(&mut label)?), || get_varint(&mut label));
            (grant, Place { first: field()?, run: field()?, seq: field()?, parent: field()? })
        };
        let mut entry = Entry::read(at, last.map(|it| &it.entry), &mut label)?;
        if !label.is_empty() {
            let index = get_varint(&mut label).filter(|index| *index <= bodies.len() as u64)? as usize;
            if index == bodies.len() {
                bodies.push((BundleId(id(&mut label)?), get_varint(&mut label)?.try_into().ok()?));
            }
            entry = entry.with_body(Some(index));
        }
        Some(Self { grant, place, entry })
    }
}
