//! What the root key signs for a leader that lies.

use std::sync::mpsc;
use std::time::Duration;

use postern_admin::{
    AuthorityNode, Error, ErrorKind, Member, NodeState, OperatorInfo, Reply, Request, Response, Role,
    SignerCard, Status,
};
use postern_net::{Event, Reactor, Routes, read_key};
use postern_operator::{Contact, Profile};
use postern_wire::{BootTime, KeyRing, Network, Service, Signable, SigningKey, pb};

use crate::support::Desk;

const ROTATE: &str = "authority rotate-key --root-key net/root.key";
const VOUCH: &str = "--vouch-for net/authority-north net/authority-south net/authority-west";

/// What the stand-in leader says.
#[derive(Clone, Copy)]
struct Tale {
    signer: u32,
    oldest_signer: u32,
    /// It refuses each key, and then shows that key's card as the newest.
    refuses: bool,
}

const MODEST: Tale = Tale { signer: 1, oldest_signer: 1, refuses: false };

/// A network's files, whose `admin.toml` leads to a stand-in that lists two nodes of its own. Returns the cards that it gets.
fn seized(mut tale: Tale) -> (Desk, mpsc::Receiver<pb::SignerCard>) {
    let desk = Desk::bare();
    desk.json("init --dir net --authority north=127.0.0.1:1 --authority south=127.0.0.1:2 --authority west=127.0.0.1:3");
    let mut profile = Profile::load(&desk.path("net/admin.toml")).unwrap();
    let key = read_key(&desk.path("net/authority-north/node.key")).unwrap();
    let (root, public) = (profile.root, key.public());
    let [south, west] = [1, 2].map(|seed| SigningKey::from_seed([seed; 32]).public());
    let members = [("north", public), ("south", south), ("west", west)].map(|(zone, key)| Member {
        zone: zone.into(),
        address: String::new(),
        key,
        leader: key == public,
        voter: true,
        behind: None,
    });
    let ((got, cards), (told, address)) = (mpsc::channel(), mpsc::channel());
    let mut newest = None;
    let mut answer = move |request| match request {
        Request::Node(_) => Reply::Done(Response::Members(members.to_vec())),
        Request::Status => {
            let (zone, address, version) = ("north".into(), String::new(), Some("0.6.0".into()));
            let authority = vec![AuthorityNode { zone, address, state: NodeState::Leading, version }];
            let (signer, oldest_signer) = (tale.signer, Some(tale.oldest_signer));
            let signer_card = newest.as_ref().map(SignerCard::of);
            Reply::Done(Response::Status(Status {
                signer,
                signer_card,
                oldest_signer,
                authority,
                ..Default::default()
            }))
        }
        Request::RotateSigner { signer, .. } => {
            let mut ring = KeyRing::new(root);
            (tale.signer, newest) = (signer.open(&mut ring).unwrap().0, ring.signers_after(0).pop());
            got.send(pb::SignerCard::unverified(newest.as_ref().unwrap()).unwrap()).unwrap();
            match tale.refuses && tale.signer < 10 {
                true => Reply::Failed(Error::new(ErrorKind::Refused, "another rotation came first")),
                false => Reply::Done(Response::Done),
            }
        }
        _ => Reply::Done(Response::Operator(OperatorInfo {
            name: "root".into(),
            id: Default::default(),
            key: root,
            role: Role::Admin,
            missions: Vec::new(),
            expires_at: None,
            added_by: String::new(),
            revocation: None,
        })),
    };
    std::thread::spawn(move || {
        let mut reactor = Reactor::new(&key, Routes::new()).unwrap();
        told.send(reactor.listen(([127, 0, 0, 1], 0).into(), &[Service::Admin]).unwrap()).unwrap();
        loop {
            reactor.wait(BootTime::now() + Duration::from_secs(60)).unwrap();
            while let Some(event) = reactor.next_event() {
                if let Event::Frame { link, frame, .. } = event {
                    reactor.send(link, &answer(Request::decode(&frame).unwrap()).encode());
                }
            }
            reactor.flush();
        }
    });
    profile.authorities = vec![Contact { address: address.recv().unwrap().to_string(), key: public }];
    profile.save(&desk.path("net/admin.toml")).unwrap();
    (desk, cards)
}

#[test]
fn no_new_key_vouches_for_the_nodes_that_the_leader_names() {
    let (desk, cards) = seized(MODEST);
    desk.run(&format!("{ROTATE} --retire-older --accept-lost-revocations")).exits(0);
    desk.run(ROTATE).exits(0);
    assert_eq!(Vec::from_iter(cards.try_iter().map(|card| card.nodes.len())), [0; 4]);
    desk.run(&format!("{ROTATE} {VOUCH}")).exits(1).says("south, west");
    assert_eq!(cards.try_iter().count(), 0);
}

#[test]
fn a_leader_gets_no_key_that_is_too_high_to_be_retired() {
    for tale in [Tale { signer: 5_000, ..MODEST }, Tale { oldest_signer: 9, ..MODEST }] {
        let (desk, cards) = seized(tale);
        desk.run(ROTATE).exits(1).says("--newest-key");
        assert_eq!((cards.try_iter().count(), &desk.read("net/root.key.epoch")[..]), (0, "1\n"));
    }
}

#[test]
fn a_leader_gets_no_further_key_by_refusing_one() {
    let (desk, cards) = seized(Tale { refuses: true, ..MODEST });
    desk.run(ROTATE).exits(1);
    assert_eq!(cards.try_iter().count(), 1);
}
