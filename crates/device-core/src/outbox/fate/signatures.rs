//! Checks the signatures of receipts. A crowd's come by the thousand, and are checked ahead on several threads.

use std::collections::BTreeMap;

use bytes::Bytes;
use postern_seal::threads::{is_worth_threads, map_on_threads};
use postern_wire::{PublicKey, Receipt};

use crate::outbox::Sender;
use crate::records::Sending;

/// Those of the last such batch that are genuine, each with the key that signed it.
#[derive(Default)]
pub(crate) struct CheckedAhead(BTreeMap<Box<[u8]>, PublicKey>);

pub(crate) fn check_receipts_ahead<'a>(s: &mut Sender, receipts: impl Iterator<Item = &'a Bytes>) {
    let (receipts, threads, network) = (Vec::from_iter(receipts), s.tx.config.open_threads, s.tx.me.network);
    if is_worth_threads(receipts.len(), threads) {
        let with_key =
            |signed: &'a Bytes| Some((&signed[..], key_if_news(s, &Receipt::parse(signed).ok()?)?));
        let jobs = Vec::from_iter(receipts.into_iter().filter_map(with_key));
        let check = |&(signed, key): &(&[u8], _)| {
            Receipt::verify(signed, network, &key).ok().map(|_| (signed.into(), key))
        };
        s.readings.checked =
            CheckedAhead(map_on_threads(&jobs, threads, check).into_iter().flatten().collect());
    }
}

/// Whether the edge's recipient has signed it, and it may settle anything.
pub(super) fn is_genuine_news(s: &Sender, receipt: &Receipt, signed: &[u8]) -> bool {
    key_if_news(s, receipt).is_some_and(|key| {
        s.readings.checked.0.get(signed) == Some(&key)
            || Receipt::verify(signed, s.tx.me.network, &key).is_ok()
    })
}

fn key_if_news(s: &Sender, &Receipt { grant, place, .. }: &Receipt) -> Option<PublicKey> {
    let Sending { settled, tip, refused, .. } = *s.edges.get(grant);
    let edge =
        s.directory.find_edge(grant).filter(|_| settled < place.seq && (settled < tip.seq || refused))?;
    Some(s.directory.find_peer(edge.recipient)?.keys?.0)
}
