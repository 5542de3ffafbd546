//! Times a hub's device on its real store, with scripted relays that take no time: `hub_alone CONTACTS`.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/rules/stage.rs"]
mod stage;

use std::time::Instant;

use postern_device::{Device, Event, Mode, Options, SqliteStore, State, ToMission};
use postern_seal::threads::map_on_threads;
use postern_seal::{NamesKey, PayloadKey, Sealer, SealingKey, SealingPublicKey};
use postern_wire::{DeviceId, ENVELOPE_VERSION, Entropy, GrantId, Hash, Header, Place, Signable, pb};
use stage::*;

/// About what a client takes in one transaction.
const REPORTS_A_POLL: usize = 1_000;

fn main() {
    let count: usize = std::env::args().nth(1).and_then(|it| it.parse().ok()).expect("a number of contacts");
    let (folder, mut authority, config) =
        (tempfile::tempdir().unwrap(), Authority::default(), Options::default().config);
    let store = || Box::new(SqliteStore::open(&folder.path().join("db"), None).unwrap());
    let invite = authority.invite("hub");
    let mut hub = Phone::redeem(&mut authority, &invite, Some(store()));
    let own = pb::DeviceCard::unverified(hub.device.card().unwrap()).unwrap();
    let contacts = map_on_threads(&Vec::from_iter(0..count), config.seal_threads, |it| contact_of(&own, *it));
    hub.connect(&authority, Mode::SendOnly);
    for part in contacts.chunks(100_000) {
        let (cards, grants) =
            (part.iter().map(|it| it.card.clone()), part.iter().flat_map(|it| it.grants.clone()));
        hub.hear(Down::Directory(pb::Directory {
            cards: cards.collect(),
            grants: grants.collect(),
            through: 2,
        }));
    }
    hub.device.scrub();

    let open = || Device::open(store(), config, Entropy::from_os(), clocks(hub.now)).unwrap();
    (hub.device, hub.wires) = (timed("opening", count, open), Wires::default());
    hub.connect(&authority, Mode::Collect);
    hub.verdict(CAUGHT_UP);
    timed("a report from each", count, || take_reports(&mut hub, &contacts));
    hub.set_mode(Mode::Offline);
    timed("an order to all", count, || give_order(&mut hub, &authority, count));
}

fn timed<T>(what: &str, count: usize, work: impl FnOnce() -> T) -> T {
    let own_time = || {
        let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
        counts.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
    };
    let (start, before, result) = (Instant::now(), own_time(), work());
    let (seconds, own) = (start.elapsed().as_secs_f64(), own_time() - before);
    println!(
        "{what}: {seconds:.2} s, or {:.0} a second. The device's thread ran for {own:.2} s",
        count as f64 / seconds
    );
    result
}

struct Contact {
    card: pb::Signed,
    grants: [pb::Signed; 2],
    /// It begins a run, as that of a phone which has just connected does.
    report: Down,
}

fn contact_of(hub: &pb::DeviceCard, number: usize) -> Contact {
    let (name, names) = (format!("phone-{number}"), NamesKey::from_bytes([9; 32]));
    let [id, from, to] =
        ["id", "from", "to"].map(|part| Hash::of(&[name.as_bytes(), part.as_bytes()]).first_half());
    let (id, signing) = (DeviceId(id), key(&name));
    let card = pb::DeviceCard {
        device: id.to_bytes(),
        sealed_name: names.seal(id, &name),
        signing_key: signing.public().to_bytes(),
        sealing_key: SealingKey::from_bytes(signing.public().0).public().0.to_vec().into(),
        ..hub.clone()
    };
    let grant = |id, sender: &pb::DeviceCard, recipient: &pb::DeviceCard| pb::Grant {
        number: 1,
        grant: GrantId(id).to_bytes(),
        sender: sender.device.clone(),
        recipient: recipient.device.clone(),
        not_after: (EPOCH + 1000 * HOUR).0,
        ..Default::default()
    };
    let for_orders = pb::Grant {
        missions: Some(names.mission_tag("everyone").to_bytes()),
        sealed_missions: names.seal_missions(id, vec!["everyone".into()]),
        ..grant(to, hub, &card)
    };
    let (payload_key, body) = PayloadKey::seal(&[7; 256], &mut Entropy::from_seed(number as u64));
    let header = Header {
        version: ENVELOPE_VERSION,
        grant: GrantId(from),
        place: Place { first: 1, run: u64::MAX - number as u64, seq: 1, parent: 0 },
        expires_at: EPOCH + HOUR,
        body_bytes: body.len() as u32,
        body_hash: Hash::of(&[&body]),
        ..Header::default()
    };
    let hub_key = SealingPublicKey(hub.sealing_key[..].try_into().unwrap());
    let envelope = Sealer::new(key("root").public().network(), signing).seal(header, &payload_key, hub_key);
    let report =
        Down::Parcel(pb::Parcel { envelope: envelope.unwrap().bytes().clone(), body, ..Default::default() });
    Contact { card: sign(&card), grants: [sign(&grant(from, &card, hub)), sign(&for_orders)], report }
}

fn take_reports(hub: &mut Phone, contacts: &[Contact]) {
    let (start, began_at) = (Instant::now(), hub.now);
    for part in contacts.chunks(REPORTS_A_POLL) {
        hub.now = began_at + start.elapsed();
        hub.hear_all(part.iter().map(|it| it.report.clone()));
        let events = hub.events();
        let Some(Event::Bundle(last)) = events.last() else { panic!("{events:?}") };
        assert_eq!(events.iter().filter(|it| matches!(it, Event::Bundle(_))).count(), part.len());
        assert_eq!(hub.receipts().receipts.len(), part.len());
        hub.device.save_shown().unwrap();
        hub.device.confirm(last.number).unwrap();
    }
    hub.device.scrub();
}

fn give_order(hub: &mut Phone, authority: &Authority, count: usize) {
    let order = ToMission { mission: "everyone", payload: b"leave", valid_for: HOUR, idempotency_key: None };
    let sent = hub.device.send_to_mission(hub.now, order).unwrap();
    hub.connect(authority, Mode::SendOnly);
    while let submits @ [_, ..] = &hub.submits()[..] {
        hub.stored(submits);
    }
    let copies = hub.device.deliveries(sent.id).unwrap();
    assert_eq!(copies.iter().filter(|it| it.state == State::Accepted).count(), count);
}
