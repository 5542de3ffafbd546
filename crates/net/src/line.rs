//! The callers that wait in one lane. The networks that they call from take turns, so a flood delays mostly itself.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use postern_wire::{BootTime, LinkId};

/// One IPv6 site has all the addresses that begin with the same bits.
const SITE_BITS: u32 = 48;

/// An IPv4 address, or an IPv6 site.
#[derive(Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Source(u64);

impl From<IpAddr> for Source {
    fn from(address: IpAddr) -> Self {
        match address.to_canonical() {
            IpAddr::V4(address) => Self(address.to_bits().into()),
            IpAddr::V6(address) => Self(1 << SITE_BITS | (address.to_bits() >> (128 - SITE_BITS)) as u64),
        }
    }
}

/// One source's callers. Never empty.
struct Party {
    turn: u64,
    /// With when each was accepted. Ids rise, so the oldest is first.
    callers: BTreeMap<LinkId, BootTime>,
}

#[derive(Default)]
pub(crate) struct Line {
    sources: BTreeMap<LinkId, Source>,
    parties: BTreeMap<Source, Party>,
    /// Each party's oldest caller, by the party's turn and by its size.
    by_turn: BTreeSet<(u64, LinkId)>,
    by_size: BTreeSet<(Reverse<usize>, LinkId)>,
    last_turn: u64,
}

impl Line {
    pub(crate) fn len(&self) -> usize {
        self.sources.len()
    }

    pub(crate) fn join(&mut self, link: LinkId, source: Source, accepted_at: BootTime) {
        self.sources.insert(link, source);
        self.change(source, |party, _| party.callers.insert(link, accepted_at));
    }

    pub(crate) fn call_next(&mut self) -> Option<(LinkId, BootTime)> {
        let &(_, link) = self.by_turn.first()?;
        let source = self.sources.remove(&link)?;
        self.change(source, |party, last_turn| {
            party.turn = last_turn;
            party.callers.pop_first()
        })
    }

    pub(crate) fn remove(&mut self, link: LinkId) -> Option<BootTime> {
        let source = self.sources.remove(&link)?;
        self.change(source, |party, _| party.callers.remove(&link))
    }

    /// The oldest of the largest party.
    pub(crate) fn first_to_go(&self) -> Option<LinkId> {
        self.by_size.first().map(|(_, link)| *link)
    }

    /// `change` is also given the turn at the back of the line.
    fn change<T>(&mut self, source: Source, change: impl FnOnce(&mut Party, u64) -> T) -> T {
        self.last_turn += 1;
        let new = || Party { turn: self.last_turn, callers: BTreeMap::new() };
        let mut party = self.parties.remove(&source).unwrap_or_else(new);
        if let Some(&oldest) = party.callers.keys().next() {
            self.by_turn.remove(&(party.turn, oldest));
            self.by_size.remove(&(Reverse(party.callers.len()), oldest));
        }
        let outcome = change(&mut party, self.last_turn);
        if let Some(&oldest) = party.callers.keys().next() {
            self.by_turn.insert((party.turn, oldest));
            self.by_size.insert((Reverse(party.callers.len()), oldest));
            self.parties.insert(source, party);
        }
        outcome
    }
}

#[test]
fn a_caller_waits_for_one_of_each_flood_and_the_largest_flood_gives_way() {
    let mut line = Line::default();
    let mut join = |link, address: &str| {
        line.join(LinkId(link), address.parse::<IpAddr>().unwrap().into(), BootTime::default())
    };
    (0..100).for_each(|link| join(link, ["192.0.2.1", "::ffff:192.0.2.1"][link as usize % 2]));
    (100..1_000).for_each(|link| join(link, &format!("2001:db8:1:{link}::1")));
    join(1_000, "192.0.2.2");
    join(1_001, "2001:db8:2::1");
    assert_eq!(line.first_to_go(), Some(LinkId(100)));
    line.remove(LinkId(100));
    let called = Vec::from_iter(std::iter::from_fn(|| Some(line.call_next()?.0.0)));
    assert_eq!((&called[..6], called.len()), (&[0, 101, 1_000, 1_001, 1, 102][..], 1_001));
    assert!(line.len() == 0 && line.parties.is_empty() && line.first_to_go().is_none());
}
