//! A device with very many contacts costs a relay what has changed, and not what it has.

use postern_wire::Header;

use crate::authority::RECIPIENTS;
use crate::large::{collector, drain, fill, hub_edge, order, with_grants};
use crate::rig::{place, signed};

const HUB: u8 = RECIPIENTS[0];

#[test]
fn among_many_edges_each_gets_several_bundles_a_turn_but_not_all() {
    let bundle = |edge, seq| signed(Header { grant: hub_edge(edge), ..*order(HUB, place(seq)).header() });
    let bundles = (1..=100).flat_map(|seq| (0..100).map(move |edge| bundle(edge, seq)));
    let mut rig = fill(with_grants(100), bundles);
    let hub = collector(&mut rig);
    let headers = drain(&mut rig, hub, |_, _| ());
    let turns = Vec::from_iter(headers.chunk_by(|one, next| one.grant == next.grant).map(<[_]>::len));
    assert_eq!((headers.len(), &turns[..300]), (10_000, &[32; 300][..]));
}
