//! Keeps testimonies on the disk for an authority that is restored from a backup. Their edges are purged by then, so
//! they cannot be given anew.

use postern_gate::Gate;
use postern_store::Reserve;
use postern_wire::{Hash, Message, pb};

use crate::custody::{Custody, SignedKind};

/// The store's signed records are also in memory.
const ARCHIVE_BYTES_MAX: usize = 32 << 20;
/// One record is written in one turn.
const TESTIMONY_BYTES_MAX: usize = 8 << 20;

/// What a record starts with. After a fork, a number alone could mean another revocation.
fn heading(revocation: &pb::Revocation) -> Vec<u8> {
    [&revocation.number.to_be_bytes()[..], &Hash::of(&[&revocation.encode_to_vec()]).first_half()].concat()
}

fn numbered(gate: &Gate, number: u64) -> Option<&pb::Revocation> {
    Some(gate.revocations.after(number.checked_sub(1)?).next()?.1)
}

/// The oldest make room. Testimony after a purge is worth none of it.
pub(super) fn keep(custody: &mut Custody, gate: &Gate, testimony: &pb::Testimony) {
    if testimony.evidence.iter().flat_map(|it| &it.seats).any(|it| it.is_intact)
        && testimony.encoded_len() <= TESTIMONY_BYTES_MAX
        && custody.store().reserve() == Reserve::Whole
        && let Some(heading) = numbered(gate, testimony.revocation).map(heading)
    {
        let payload = [heading, testimony.encode_to_vec()].concat().into();
        let record = pb::Signed { payload, ..Default::default() };
        custody.save_signed(SignedKind::Testimony, testimony.revocation, &record);
        custody.limit_signed(SignedKind::Testimony, ARCHIVE_BYTES_MAX);
    }
}

pub(super) fn find(custody: &Custody, gate: &Gate, number: u64) -> Option<pb::Testimony> {
    find_for(custody, numbered(gate, number)?)
}

pub(super) fn find_for(custody: &Custody, revocation: &pb::Revocation) -> Option<pb::Testimony> {
    let record = custody.signed_records().get(SignedKind::Testimony, revocation.number)?;
    pb::Testimony::decode(record.payload.strip_prefix(&heading(revocation)[..])?).ok()
}
