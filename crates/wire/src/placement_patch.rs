//! A placement as its difference from the last. With 1,000 relays a whole one is some 200 KB for each.

use bytes::Bytes;

use crate::{Message, Signable, WireError, pb};

impl pb::PlacementPatch {
    /// `None` if a patch would not give the very bytes that were signed.
    pub fn between(base: &pb::Signed, next: &pb::Signed) -> Option<Self> {
        let (old, new) = (pb::Placement::unverified(base).ok()?, pb::Placement::unverified(next).ok()?);
        let relay_count = new.relays.len() as u32;
        let (relays_at, relays) = changed(&old.relays, new.relays);
        let (partitions_at, partitions) = changed(&old.partitions, new.partitions);
        let patch = Self {
            changed: Some(pb::Placement { relays, partitions, ..new }),
            relays_at,
            partitions_at,
            relay_count,
            signature: next.signature.clone(),
            signer: next.signer,
        };
        Some(patch).filter(|patch| patch.clone().apply(base).as_ref() == Ok(next))
    }

    /// The result's signature is still to be checked, and fails if `base` was another.
    pub fn apply(self, base: &pb::Signed) -> Result<pb::Signed, WireError> {
        let (mut old, changed) = (pb::Placement::unverified(base)?, self.changed.unwrap_or_default());
        old.relays.truncate(self.relay_count as usize);
        let next = pb::Placement {
            relays: patched(old.relays, &self.relays_at, changed.relays)?,
            partitions: patched(old.partitions, &self.partitions_at, changed.partitions)?,
            ..changed
        };
        let signature = Bytes::copy_from_slice(&self.signature);
        Ok(pb::Signed { payload: next.encode_to_vec().into(), signature, signer: self.signer })
    }
}

fn changed<T: PartialEq>(old: &[T], new: Vec<T>) -> (Vec<u32>, Vec<T>) {
    (0..).zip(new).filter(|(at, item)| old.get(*at as usize) != Some(item)).unzip()
}

fn patched<T>(mut items: Vec<T>, places: &[u32], changed: Vec<T>) -> Result<Vec<T>, WireError> {
    for (at, item) in places.iter().map(|at| *at as usize).zip(changed) {
        if at == items.len() {
            items.push(item);
        } else {
            *items.get_mut(at).ok_or(WireError::Malformed("placement patch"))? = item;
        }
    }
    Ok(items)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NetworkId, SigningKey};

    const NETWORK: NetworkId = NetworkId([1; 16]);

    fn key() -> SigningKey {
        SigningKey::from_seed([2; 32])
    }

    /// The first `moved` partitions have changed hands at this epoch.
    fn placement(epoch: u64, relays: u32, moved: u32) -> pb::Signed {
        let card = |at| pb::RelayCard { address: format!("relay{at}:7400"), ..Default::default() };
        let custody = |at| pb::Custody {
            custodians: vec![at % 3],
            since: vec![if at < moved { epoch } else { 1 }],
            ..Default::default()
        };
        let (relays, partitions) = ((0..relays).map(card).collect(), (0..1_024).map(custody).collect());
        pb::Placement { epoch, relays, partitions, ..Default::default() }.sign(NETWORK, 1, &key())
    }

    #[test]
    fn a_patch_is_small_and_gives_what_was_signed() {
        let base = placement(1, 60, 0);
        for next in [placement(2, 60, 3), placement(2, 62, 0), placement(2, 58, 1)] {
            let patch = pb::PlacementPatch::between(&base, &next).unwrap();
            assert!(patch.encoded_len() < 200);
            assert_eq!(patch.apply(&base), Ok(next));
        }
    }

    #[test]
    fn a_patch_on_another_base_gives_nothing_that_verifies() {
        let patch = pb::PlacementPatch::between(&placement(1, 60, 0), &placement(3, 61, 1)).unwrap();
        assert!(patch.clone().apply(&placement(1, 10, 0)).is_err());
        let wrong = patch.apply(&placement(2, 60, 5)).unwrap();
        assert!(pb::Placement::verify(&wrong, NETWORK, &key().public()).is_err());
    }
}
