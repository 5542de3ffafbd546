//! A model of who can make a relay fresh, on the real signatures and the real rules.
//!
//! Nodes are replaced, the root key rotates, and a relay hears of that or not, and loses its disk. In every state a
//! thief with every signing key that was ever made tries each list of nodes, with each chain that he can put together.

use std::collections::BTreeSet;

use postern_wire::{
    Floor, Hash, KeyRing, KnownNodes, NetworkId, Signable, SigningKey, Statement, digest_of_nodes, pb,
};

/// Keys are named by numbers. The first nodes have those from 0, and the thief makes his own from here.
const THIEFS_OWN: u8 = 100;
const ROOT: u8 = 200;

type List = Vec<u8>;

fn key(name: u8) -> SigningKey {
    static KEYS: std::sync::LazyLock<Vec<SigningKey>> =
        std::sync::LazyLock::new(|| (0..=u8::MAX).map(|name| SigningKey::from_seed([name; 32])).collect());
    KEYS[usize::from(name)].clone()
}

fn network() -> NetworkId {
    key(ROOT).public().network()
}

fn contacts(list: &[u8]) -> Vec<pb::Contact> {
    list.iter()
        .map(|name| pb::Contact { key: key(*name).public().to_bytes(), ..Default::default() })
        .collect()
}

fn digest(list: &[u8]) -> Hash {
    digest_of_nodes(&contacts(list))
}

/// Each signs twice, which must count once.
fn signatures(statement: Statement, by: &[u8], their_list: Hash) -> Vec<pb::Countersignature> {
    by.iter()
        .chain(by)
        .filter_map(|name| statement.countersign(&key(*name), network(), their_list, Floor::default()))
        .collect()
}

fn step(from: &[u8], to: &[u8], by: &[u8]) -> pb::Succession {
    let statement = Statement::Succession { from: digest(from), to: digest(to) };
    pb::Succession {
        from: contacts(from),
        to: digest(to).to_bytes(),
        signatures: signatures(statement, by, digest(to)),
    }
}

fn placement(list: &[u8], successions: Vec<pb::Succession>) -> pb::Placement {
    pb::Placement { authorities: contacts(list), is_countersigned: true, successions, ..Default::default() }
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
struct World {
    /// Every list that the authority has had, and whether most of the one before have signed it.
    lists: Vec<(List, bool)>,
    /// By epoch from 1: the list that the card names. Those of release 0.4.0 name none.
    cards: Vec<Option<usize>>,
    /// The relay's list, and its epoch. It outlasts the disk.
    relay: Option<(usize, u32)>,
    /// How many cards are on its disk.
    relays_cards: usize,
}

impl World {
    fn present(&self) -> &List {
        &self.lists[self.lists.len() - 1].0
    }

    fn ring(&self, epochs: impl Iterator<Item = usize>) -> KeyRing {
        let mut ring = KeyRing::new(key(ROOT).public());
        for at in epochs {
            let nodes = self.cards[at].map(|list| digest(&self.lists[list].0).to_bytes()).unwrap_or_default();
            let card = pb::SignerCard {
                voids_floors: false,
                epoch: at as u32 + 1,
                key: key(ROOT).public().to_bytes(),
                nodes,
                retires_before: 0,
            };
            ring.add_signer(&card.sign(network(), 0, &key(ROOT))).unwrap();
        }
        ring
    }

    fn chain(&self) -> Vec<pb::Succession> {
        let signed = self.lists.windows(2).filter(|pair| pair[1].1);
        let stayers =
            |from: &List, to: &List| Vec::from_iter(from.iter().copied().filter(|it| to.contains(it)));
        signed.map(|pair| step(&pair[0].0, &pair[1].0, &stayers(&pair[0].0, &pair[1].0))).collect()
    }

    fn known(&self) -> Option<KnownNodes> {
        self.relay.map(|(list, signer)| KnownNodes {
            signer,
            digest: digest(&self.lists[list].0),
            ..Default::default()
        })
    }

    fn hearing_the_leader(&self) -> Option<Self> {
        let (ring, epoch) = (self.ring(0..self.cards.len()), self.cards.len() as u32);
        let known =
            KnownNodes::after(self.known().as_ref(), &ring, epoch, &placement(self.present(), self.chain()))
                .ok()??;
        Some(Self {
            relay: Some((self.lists.len() - 1, known.signer)),
            relays_cards: self.cards.len(),
            ..self.clone()
        })
    }

    fn successors(&self, changes_max: usize) -> Vec<Self> {
        let mut next = vec![Self { relays_cards: 0, ..self.clone() }];
        next.extend(self.hearing_the_leader());
        let mut push = |change: &dyn Fn(&mut Self)| {
            next.push(self.clone());
            change(next.last_mut().unwrap());
        };
        if self.cards.len() < 3 {
            push(&|it| it.cards.push(Some(it.lists.len() - 1)));
        }
        if self.lists.len() <= changes_max {
            let new = (self.present().len() + self.lists.len()) as u8;
            // Which zone it is matters only in that it was replaced before, or not.
            for zone in 0..self.lists.len().min(self.present().len()) {
                let mut list = self.present().clone();
                list[zone] = new;
                // A step goes unsigned if a second node dies in the midst of it.
                [true, false]
                    .into_iter()
                    .for_each(|is_signed| push(&|it| it.lists.push((list.clone(), is_signed))));
            }
        }
        next
    }

    /// Whether a thief with these nodes' keys can have the relay take a lease.
    fn falls_to(&self, stolen: &[u8]) -> bool {
        let own = Vec::from_iter((THIEFS_OWN..).take(self.present().len()));
        let (keys, nonces) = ([stolen, &own].concat(), Statement::Nonces(Hash::default()));
        let true_lists = || self.lists.iter().map(|(list, _)| list);
        let lease = signatures(nonces, &keys, Hash::default());
        let usable = true_lists()
            .chain([&own])
            .filter(|list| nonces.is_signed_by_most(&contacts(list), &lease, network()));
        let usable = Vec::from_iter(usable);
        (1..=self.cards.len()).any(|signer| {
            // He must show his key's card, and may hold back any other that the relay lacks.
            let ring = self.ring((0..self.relays_cards).chain([signer - 1]));
            let takes = |placement: &pb::Placement| {
                KnownNodes::after(self.known().as_ref(), &ring, signer as u32, placement).is_ok()
            };
            let forged = true_lists()
                .map(|from| placement(&own, [self.chain(), vec![step(from, &own, &keys)]].concat()));
            let replayed = usable.iter().map(|list| placement(list, self.chain()));
            let as_of_0_4_0 =
                pb::Placement { is_countersigned: false, ..placement(self.present(), self.chain()) };
            forged.chain(replayed).chain([as_of_0_4_0]).any(|it| takes(&it))
        })
    }
}

fn explore(nodes: u8, first_card: Option<usize>, changes_max: usize, check: impl Fn(&World)) {
    let lists = vec![(Vec::from_iter(0..nodes), true)];
    let first = World { lists, cards: vec![first_card], relay: None, relays_cards: 0 };
    // A relay of an upgraded network is safe from its first placement on.
    let first = if first_card.is_some() { first } else { first.hearing_the_leader().unwrap() };
    let (mut seen, mut open) = (BTreeSet::from([first.clone()]), vec![first]);
    while let Some(world) = open.pop() {
        check(&world);
        open.extend(world.successors(changes_max).into_iter().filter(|next| seen.insert(next.clone())));
    }
    println!("{} states", seen.len());
}

#[test]
fn one_nodes_key_and_every_signing_key_make_no_relay_fresh() {
    for first_card in [Some(0), None] {
        explore(3, first_card, 2, |world| {
            // The first to be replaced, its successor, and one that stays.
            [0, 4, 2]
                .into_iter()
                .for_each(|stolen| assert!(!world.falls_to(&[stolen]), "{stolen} in {world:?}"));
        });
    }
}

#[test]
fn of_five_nodes_it_takes_three() {
    explore(5, Some(0), 1, |world| {
        assert!(!world.falls_to(&[0, 1]), "{world:?}");
        assert!(world.falls_to(&[2, 3, 4]), "{world:?}");
    });
}

#[test]
fn two_replaced_nodes_keys_serve_only_until_the_relay_has_heard_of_one_replacement() {
    explore(3, Some(0), 2, |world| match world.relay {
        Some((1.., _)) => assert!(!world.falls_to(&[0, 1]), "{world:?}"),
        _ if world.cards.len() == 1 => assert!(world.falls_to(&[0, 1]), "{world:?}"),
        _ => {}
    });
}

#[test]
fn a_relay_follows_the_true_nodes_at_once_or_after_a_rotation() {
    for first_card in [Some(0), None] {
        explore(3, first_card, 3, |world| {
            let mut mended = world.clone();
            if world.lists.iter().any(|(_, is_signed)| !is_signed) {
                mended.cards.push(Some(world.lists.len() - 1));
            }
            assert!(mended.hearing_the_leader().is_some(), "{world:?}");
        });
    }
}

#[test]
fn a_node_signs_for_no_other_list_than_its_own() {
    let statement = Statement::Succession { from: digest(&[0, 1, 2]), to: digest(&[0, 1, THIEFS_OWN]) };
    assert!(statement.countersign(&key(1), network(), digest(&[0, 1, 2]), Floor::default()).is_none());
    let statement = Statement::of_placement(b"", &contacts(&[0, 1, THIEFS_OWN]));
    assert!(statement.countersign(&key(1), network(), digest(&[0, 1, 2]), Floor::default()).is_none());
}
