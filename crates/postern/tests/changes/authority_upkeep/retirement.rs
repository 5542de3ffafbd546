//! What a replaced node, a retired key and a revoked operator can still do to a running cluster.

use std::io::ErrorKind;
use std::net::TcpListener;

use postern_admin::{Attested, Reply, Request, RevocationReport};
use postern_cluster::{Cluster, Role, ZONES, toml};
use postern_net::Client;
use postern_operator::Profile;
use postern_wire::pb::lease_reply::Kind as Told;
use postern_wire::pb::lease_request::Kind as Said;
use postern_wire::{Entropy, Message, NetworkId, PublicKey, Service, Signable, SigningKey, pb};

use super::Spare;
use crate::PATIENCE;
use crate::scene::{await_status, is_at_rest};
use crate::support::*;

const RETIRE: &str = "authority rotate-key --root-key root.key --retire-older";

#[test]
fn relays_stop_dialling_a_replaced_node() {
    let (cluster, _dir) = idle_cluster();
    let before = await_status(&cluster, "service", is_at_rest).placement_epoch;
    let [leader, old, other] = authorities(&cluster);
    let mut spare = Spare::prepare(&cluster, &old.zone);
    spare.start(&cluster);
    postern(&cluster, &spare.replace);
    await_status(&cluster, "a placement", |status| status.placement_epoch > before && is_at_rest(status));
    postern(&cluster, RETIRE);

    cluster.kill(&old.name).unwrap();
    let old_address = TcpListener::bind(old.address).unwrap();
    old_address.set_nonblocking(true).unwrap();
    // While no node leads, restarted relays try all that they know.
    let relays = cluster.nodes().into_iter().filter(|node| node.role == Role::Relay);
    let restarted: Vec<_> = relays.chain([leader, other]).collect();
    restarted.iter().for_each(|node| cluster.kill(&node.name).unwrap());
    restarted.iter().for_each(|node| cluster.start(&node.name).unwrap());
    restarted.iter().for_each(await_ready);
    assert_eq!(old_address.accept().err().map(|error| error.kind()), Some(ErrorKind::WouldBlock));
}

/// The first signing key and its card, as every node's folder has them.
fn first_signer(cluster: &Cluster) -> (NetworkId, SigningKey, pb::Signed) {
    let genesis = std::fs::read_to_string(cluster.dir().join("authority-north/genesis.toml")).unwrap();
    let genesis: toml::Table = genesis.parse().unwrap();
    let [seed, card] =
        ["seed", "card"].map(|part| hex::decode(genesis["signer"][part].as_str().unwrap()).unwrap());
    let network = genesis["root"].as_str().unwrap().parse::<PublicKey>().unwrap().network();
    (network, SigningKey::from_seed(seed.try_into().unwrap()), pb::Signed::decode(&card[..]).unwrap())
}

/// Says Hello under a key that was never invited, and answers each Recall with a placement under the first
/// signing key. Returns whether the leader gave it a lease.
fn is_taken_for_a_relay(cluster: &Cluster) -> bool {
    let (network, first_key, _) = first_signer(cluster);
    let (key, id, epoch) = (SigningKey::generate(&mut Entropy::from_os()), vec![7; 16], 1 << 60);
    let card = pb::RelayCard { relay: id.clone().into(), key: key.public().to_bytes(), ..Default::default() };
    let placement = pb::Placement { epoch, relays: vec![card], ..Default::default() };
    let recalled =
        pb::Recalled { placement: Some(placement.sign(network, 1, &first_key)), ..Default::default() };
    let hello = pb::RelayHello {
        relay: id.clone().into(),
        boot: id.clone().into(),
        placement_epoch: epoch,
        ..Default::default()
    };
    let mut verdict = None;
    eventually("the leader's verdict", || {
        let Ok(leader) = cluster.leader() else { return false };
        let mut link =
            Client::connect(Service::Lease, &leader.address.to_string(), &key, None, PATIENCE).unwrap();
        let mut say = vec![Said::Hello(hello.clone()), Said::Renew(pb::Renew { nonce: id.clone().into() })];
        loop {
            say.drain(..)
                .for_each(|kind| _ = link.send(&pb::LeaseRequest { kind: Some(kind) }.encode_to_vec()));
            match link.receive().map(|frame| pb::LeaseReply::decode(frame).unwrap().kind.unwrap()) {
                Ok(Told::Recall(_)) => say.push(Said::Recalled(recalled.clone())),
                Ok(Told::Elsewhere(elsewhere)) if !elsewhere.refusal.is_empty() => verdict = Some(false),
                Ok(Told::Elsewhere(_)) | Err(_) => return verdict.is_some(),
                Ok(_) => return verdict.replace(true).is_none(),
            }
        }
    });
    verdict.unwrap()
}

#[test]
fn a_retired_key_makes_no_relay_and_what_it_signed_outlives_the_authority() {
    let (cluster, _dir) = idle_cluster();
    for words in [
        "device add a --mission m",
        "device add b --mission m",
        "grant add a b --for 1d",
        "suspend --device b --yes",
    ] {
        postern(&cluster, words);
    }
    postern(&cluster, RETIRE);
    assert!(!is_taken_for_a_relay(&cluster));

    // The stranger comes first to a wiped authority, whose only key is the retired one.
    let nodes = cluster.nodes();
    nodes.iter().for_each(|node| cluster.kill(&node.name).unwrap());
    let names = ZONES.map(|zone| format!("authority-{zone}"));
    names.iter().for_each(|name| cluster.wipe(name).unwrap());
    names.iter().for_each(|name| cluster.start(name).unwrap());
    std::thread::scope(|scope| {
        let stranger = scope.spawn(|| is_taken_for_a_relay(&cluster));
        await_status(&cluster, "the retirement", |status| status.oldest_signer == Some(3));
        let relays = nodes.iter().filter(|node| node.role == Role::Relay);
        relays.for_each(|relay| cluster.start(&relay.name).unwrap());
        postern(&cluster, "authority rotate-key --root-key root.key");
        assert!(!stranger.join().unwrap());
    });
    let status = await_status(&cluster, "service", is_at_rest);
    assert_eq!((status.relays.len(), status.grants), (3, 1));
    assert_eq!(postern(&cluster, "device show b")[0]["device"]["state"], "suspended");
    let audit = postern(&cluster, "audit");
    for action in ["adopt retirement", "recall placement", "adopt revocation", "adopt directory"] {
        assert!(audit.iter().any(|entry| entry["action"] == action), "no {action} in {audit:?}");
    }
}

#[test]
fn a_revoked_operators_requests_get_one_refusal() {
    let (cluster, _dir) = idle_cluster();
    postern(&cluster, "operator add kim --role viewer --out kim.toml");
    postern(&cluster, "operator revoke kim --yes");
    let key = Profile::load(&cluster.dir().join("kim.toml")).unwrap().key();
    let address = cluster.leader().unwrap().address.to_string();
    let mut link = Client::connect(Service::Admin, &address, &key, None, PATIENCE).unwrap();
    let request = Request::WhoAmI.into_frames().remove(0);
    (0..100).for_each(|_| _ = link.send(&request));
    let refusal = serde_json::from_slice::<Reply>(&link.receive().unwrap()).unwrap();
    assert!(matches!(refusal, Reply::Failed(error) if error.message.contains("revoked")));
    assert!(link.receive().is_err(), "a second request was read");
}

#[test]
fn a_report_under_a_retired_key_stands_only_if_the_authority_confirms_it() {
    let (cluster, _dir) = idle_cluster();
    for words in
        ["device add a --mission m", "revoke --device a --yes", "revocation report 1 --out true.json", RETIRE]
    {
        postern(&cluster, words);
    }
    let report = postern(&cluster, "revocation verify true.json").remove(0);
    let report = RevocationReport { devices: Vec::new(), ..serde_json::from_value(report).unwrap() };
    let (network, key, card) = first_signer(&cluster);
    let forged = serde_json::to_vec(&Attested::by_signer(&report, network, &key, &card)).unwrap();
    std::fs::write(cluster.dir().join("forged.json"), forged).unwrap();
    let nowhere = postern_cluster::reserve_address().unwrap().to_string();
    let mut profile = std::fs::read_to_string(cluster.admin_file()).unwrap();
    for zone in ZONES {
        profile = profile.replace(&cluster.authority(zone).unwrap().address.to_string(), &nowhere);
    }
    postern_net::write_secret(&cluster.dir().join("cut-off.toml"), profile.as_bytes()).unwrap();
    let unasked = command(&cluster, "--admin cut-off.toml revocation verify forged.json").output().unwrap();
    assert_eq!(unasked.status.code(), Some(3), "{unasked:?}");
    let output = command(&cluster, "revocation verify forged.json").output().unwrap();
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("retired"),
        "{output:?}"
    );
}

#[test]
fn a_report_under_an_earlier_key_that_is_not_retired_needs_no_confirmation() {
    let (cluster, _dir) = idle_cluster();
    let rotate = RETIRE.replace(" --retire-older", "");
    for words in ["device add a --mission m", "revoke --device a --yes", &rotate] {
        postern(&cluster, words);
    }
    // As one that was saved before all custodians had testified, it differs from today's.
    let report = postern(&cluster, "revocation report 1").remove(0);
    let report = RevocationReport { devices: Vec::new(), ..serde_json::from_value(report).unwrap() };
    let (network, key, card) = first_signer(&cluster);
    let early = serde_json::to_vec(&Attested::by_signer(&report, network, &key, &card)).unwrap();
    std::fs::write(cluster.dir().join("early.json"), early).unwrap();
    postern(&cluster, "revocation verify early.json");
}
