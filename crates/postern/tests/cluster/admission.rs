//! A lapsed grant stores nothing in any form, and its edge goes on with no gap once it is renewed.

use std::time::Duration;

use postern_wire::limits::{CHUNK_BYTES, CHUNKS_MAX};
use postern_wire::pb::from_device::Kind as Request;
use postern_wire::pb::{self, Reason};
use postern_wire::{Envelope, Header};

use crate::support::*;

const CENTURY: Duration = Duration::from_secs(100 * 365 * 86_400);

#[test]
fn a_lapsed_grant_takes_no_header_and_no_chunk_and_leaves_no_gap() {
    let site = Site::launch();
    site.operate("grant add b a --for 10s");
    site.b.send("a", "first");
    eventually("the grant has lapsed at every relay", || {
        let custodians = site.operate("why b a").remove(0)["custodians"].take();
        custodians.as_array().unwrap().iter().all(|view| view["blocked"] == "grant_lapsed")
    });

    let relays = relays(&site.cluster);
    let mut sender = Raw::connect(&site.b, &relays[0]);
    let header = Header {
        body_bytes: 1,
        ..sender.chain(site.cluster.admin().status().unwrap().network, &site.a).header
    };
    let (before, data) = (data_bytes(&relays[0]), bytes::Bytes::from(vec![1; CHUNK_BYTES]));
    for (bundle, index) in (0..6).flat_map(|bundle| (0..CHUNKS_MAX as u32).map(move |index| (bundle, index)))
    {
        let (bundle, grants) = (vec![bundle; 16].into(), vec![header.grant.to_bytes()]);
        sender.send(Request::Upload(pb::Upload {
            bundle,
            index,
            data: data.clone(),
            grants,
            is_hurried: false,
        }));
    }
    let lasting = Header { expires_at: header.expires_at + CENTURY, ..header };
    for (header, reason) in [(header, Reason::GrantLapsed), (lasting, Reason::ValidityTooLong)] {
        let shrunk = Envelope::new(header, &[0; _], &[0; _], |_| [0; _]).shrunk();
        let envelopes = vec![pb::Ticketed { ticket: 1, envelope: shrunk.bytes().clone() }];
        sender.send(Request::Submit(pb::Submit { envelopes, ..Default::default() }));
        assert_eq!(sender.answer().map(|refusal| refusal.reason()), Some(reason));
    }
    assert!(data_bytes(&relays[0]) <= before + (8 << 20));
    drop(sender);

    // One expires in the outbox, where only its header is left to fill its position.
    site.b.run("send --to a --valid-for 1s --timeout 4s second");
    assert!(site.b.run("send --to a --timeout 2s third").errors.contains("still queued"));
    assert_eq!(site.a.receive(), [""; 0]);
    site.operate("grant add b a --for 1d");
    site.b.send("a", "fourth");
    assert_eq!(site.a.receive(), ["first", "expired:1", "third", "fourth"]);
}
