//! Lets a standby cancel an order for those whom only the first attempt was addressed to.
//!
//! Say ben leaves the mission while the primary's order waits for him. The standby's repeat has no copy for him, and he
//! would get the order on his return. So an attempt is noted with a *sketch* of its recipients: a digest, which says
//! whether a repeat has the same, and a Bloom filter, which says who else it may have had. Relays can read neither.

use std::collections::BTreeSet;

use postern_names::name_key;
use postern_wire::BundleId;

use super::Outbox;
use super::bundles::sent_bundle;
use crate::directory::Directory;
use crate::records::{self, Addressee, CopyId};
use crate::transaction::Transaction;
use crate::{Result, State};

const DIGEST_BYTES: usize = 8;
const FILTER_BYTES_MIN: usize = 16;
const FILTER_BYTES_MAX: usize = 256;
/// With four bits set for each, one stranger in 400 passes.
const FILTER_BYTES_A_NAME: usize = 2;
const BITS_A_NAME: usize = 4;
pub(super) const SKETCH_BYTES_MAX: usize = DIGEST_BYTES + FILTER_BYTES_MAX;

struct Fingerprint([u8; 32]);

impl Fingerprint {
    fn of(tx: &Transaction, bundle: BundleId, name: &str) -> Self {
        Self(tx.me.blind(&format!("recipient\0{bundle}\0{}", name_key(name))).0)
    }

    /// Each as a byte's index and a mask.
    fn bits(&self, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
        self.0[DIGEST_BYTES..].chunks(2).take(BITS_A_NAME).map(move |pair| {
            let bit = usize::from(u16::from_be_bytes([pair[0], pair[1]]));
            (bit / 8 % filter_bytes, 1 << (bit % 8))
        })
    }
}

fn recipients(tx: &mut Transaction, bundle: BundleId) -> Result<BTreeSet<String>> {
    let all = tx.records.all(&records::addressees().id(&bundle.0))?;
    Ok(all.iter().map(|it| name_key(&it.name).into_owned()).collect())
}

pub(super) fn sketch(tx: &mut Transaction, bundle: BundleId) -> Result<Vec<u8>> {
    let names = recipients(tx, bundle)?;
    let filter_bytes = (names.len() * FILTER_BYTES_A_NAME).clamp(FILTER_BYTES_MIN, FILTER_BYTES_MAX);
    let mut sketch = vec![0; DIGEST_BYTES + filter_bytes];
    let (digest, filter) = sketch.split_at_mut(DIGEST_BYTES);
    for fingerprint in names.iter().map(|name| Fingerprint::of(tx, bundle, name)) {
        digest.iter_mut().zip(fingerprint.0).for_each(|(byte, own)| *byte ^= own);
        fingerprint.bits(filter_bytes).for_each(|(index, mask)| filter[index] |= mask);
    }
    Ok(sketch)
}

/// For a repeat, with the first attempt's sketch.
pub(super) fn note_first_recipients(tx: &mut Transaction, bundle: BundleId, first: &[u8]) -> Result<()> {
    if first.len() <= DIGEST_BYTES || first == sketch(tx, bundle)? {
        return Ok(());
    }
    tx.records.put(&records::first_recipients().id(&bundle.0), &first[DIGEST_BYTES..].to_vec())
}

impl Outbox {
    /// Adds a copy for each who may have the first attempt and has no repeat: of those in `to`, or of all if it is empty.
    /// Such a copy is never sent, and is there to be cancelled.
    pub(super) fn add_absentees(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        bundle: BundleId,
        to: &[String],
    ) -> Result<()> {
        let Some(filter) = tx.records.find(&records::first_recipients().id(&bundle.0))? else {
            return Ok(());
        };
        let (mut sent, mut known) = (sent_bundle(tx, bundle)?, recipients(tx, bundle)?);
        let wanted = BTreeSet::from_iter(to.iter().map(|name| name_key(name)));
        for name in directory.edges().filter_map(|edge| directory.recipient_of(edge.grant)) {
            if (to.is_empty() || wanted.contains(&name_key(name)))
                && sent.recipients < u16::MAX
                && self.live_grant_to(directory, name).is_some()
                && Fingerprint::of(tx, bundle, name)
                    .bits(filter.len())
                    .all(|(index, mask)| filter[index] & mask != 0)
                && known.insert(name_key(name).into_owned())
            {
                let copy = CopyId { bundle, index: sent.recipients };
                tx.records.put(&copy.key(), &Addressee { name: name.into(), state: State::Unknown })?;
                sent.recipients += 1;
            }
        }
        tx.records.put(&records::sent_bundles().id(&bundle.0), &sent)
    }
}
