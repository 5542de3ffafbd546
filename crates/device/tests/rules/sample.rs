//! A store of each released format must go on opening.

use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use postern_device::{
    Clocks, Config, Device, Error, Mode, Result, SqliteStore, State, Store, ToMission, Wait,
};
use postern_wire::{BootTime, Entropy, Envelope, Time, pb};

use crate::stage::*;

fn sample() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/device-1.db")
}

fn open(path: &Path) -> Box<dyn Store> {
    Box::new(SqliteStore::open(path, Some(&[1; 32])).unwrap())
}

#[test]
#[ignore = "writes the sample, which is done once for each format"]
fn write_the_sample() {
    let mut authority = Authority::default();
    let mut alice = Phone::join(&mut authority, "alice");
    let invite = authority.invite("bob");
    let mut bob = Phone::redeem(&mut authority, &invite, Some(open(&sample())));
    authority.grant(alice.device.id(), bob.device.id(), EPOCH);
    authority.grant(bob.device.id(), alice.device.id(), EPOCH);
    alice.send("1");
    let first = alice.post(&authority).remove(0);
    alice.restart();
    alice.send("2");
    let parcels = [first, shrunk(&alice.post(&authority)[0])];
    bob.send_for(&["alice"], b"accepted", HOUR);
    bob.post(&authority);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    bob.send_for(&["alice", "nobody"], b"queued", HOUR);
}

#[test]
fn a_run_that_follows_an_unaccepted_one_of_the_first_format_is_marked_and_waits() {
    let folder = tempfile::tempdir().unwrap();
    let copy = folder.path().join("device.db");
    std::fs::copy(sample(), &copy).unwrap();
    let mut bob = Phone::join(&mut Authority::default(), "stand-in");
    bob.device =
        Device::open(open(&copy), Config::default(), Entropy::from_seed(1), clocks(bob.now)).unwrap();
    bob.connect(&Authority::default(), Mode::SendOnly);
    bob.send_for(&["alice"], b"new", HOUR);
    let versions = |submits: &[pb::Submit]| {
        Vec::from_iter(submits.iter().map(envelope).map(|it| (it.header().version, it.header().is_marked)))
    };
    let first = bob.submits();
    assert_eq!(versions(&first), [(1, false)]);
    bob.stored(&first);
    assert_eq!(versions(&bob.submits()), [(3, true)]);
}

#[test]
fn the_first_format_opens() {
    let folder = tempfile::tempdir().unwrap();
    let copy = folder.path().join("device.db");
    std::fs::copy(sample(), &copy).unwrap();
    let mut bob = Phone::join(&mut Authority::default(), "stand-in");
    bob.device =
        Device::open(open(&copy), Config::default(), Entropy::from_seed(1), clocks(BootTime::default()))
            .unwrap();
    bob.device.show_inbox();
    assert_eq!(bob.device.status().name.as_deref(), Some("bob"));
    assert_eq!(bob.story(), ["1", "1 abandoned"]);
    let outbox: Vec<_> =
        bob.device.outbox().unwrap().iter().map(|pending| (pending.state, pending.waits_for)).collect();
    let queued = State::Queued;
    assert_eq!(
        outbox,
        [(State::Accepted, Wait::RecipientToCollect), (queued, Wait::Connection), (queued, Wait::Grant)]
    );
}

/// Release 0.1.0 wrote it. It has sent to `b`, then to a mistyped name, then to `b` after a reboot with its
/// clock 400 days ahead, and once more with the right time. Each was valid for a day.
#[test]
fn an_edge_that_the_first_format_blocked_flows_again() {
    let folder = tempfile::tempdir().unwrap();
    let copy = folder.path().join("device.db");
    std::fs::copy(sample().with_file_name("device-1-blocked.db"), &copy).unwrap();
    let boot = "f0b8cbc63a5441c19dd6969ba0670bca".parse().ok();
    let clocks = Clocks { now: BootTime(Duration::from_secs(2536)), wall: Time(1_799_180_734_000), boot };
    let store = Box::new(SqliteStore::open(&copy, None).unwrap());
    let mut phone = Phone::join(&mut Authority::default(), "stand-in");
    phone.device = Device::open(store, Config::default(), Entropy::from_seed(1), clocks).unwrap();
    phone.now = clocks.now;
    assert_eq!(phone.story(), ["no_grant"]);

    phone.set_mode(Mode::SendOnly);
    let submits = phone.submits();
    let first = *envelope(&submits[0]).header();
    assert_eq!(submits.len(), 1, "an old envelope that starts a run waits for its predecessor");
    drop(phone);
    let mut store = SqliteStore::open(&copy, None).unwrap();
    store.begin().unwrap();
    let entry = store.range(b"n", b"o", usize::MAX).unwrap().pop().unwrap();
    let start = entry.windows(16).position(|bytes| bytes == first.grant.0).unwrap() - 4;
    let second = Envelope::parse(entry.slice(start..start + 246)).unwrap();
    assert!(second.wrapped_key().is_some());
    let second = second.header();
    assert_eq!(
        (first.place.seq, second.place.seq, second.horizon),
        (2, 3, first.expires_at.max(first.horizon))
    );
    assert!((clocks.wall + 23 * HOUR..clocks.wall + 24 * HOUR).contains(&first.expires_at));
    assert!(submits.iter().all(|submit| !submit.body.is_empty()));
}

/// Release 0.2.0 wrote it. It has an unread bundle, and has sent to `b`, to `c` who has not joined, and twice more
/// to `b` while it was offline.
#[test]
fn the_second_format_opens_and_what_it_queued_goes_out_unchanged() {
    let folder = tempfile::tempdir().unwrap();
    let copy = folder.path().join("device.db");
    std::fs::copy(sample().with_file_name("device-2.db"), &copy).unwrap();
    let clocks = Clocks { now: BootTime::default(), wall: Time(1_799_241_199_000), boot: None };
    let store = Box::new(SqliteStore::open(&copy, None).unwrap());
    let mut phone = Phone::join(&mut Authority::default(), "stand-in");
    phone.device = Device::open(store, Config::default(), Entropy::from_seed(1), clocks).unwrap();
    phone.device.show_inbox();
    assert_eq!(phone.story(), ["unread"]);
    let outbox = phone.device.outbox().unwrap();
    let states = Vec::from_iter(outbox.iter().map(|pending| (pending.to.as_str(), pending.state.code())));
    assert_eq!(states, [("b", "accepted"), ("c", "queued"), ("b", "queued"), ("b", "queued")]);

    phone.set_mode(Mode::SendOnly);
    let headers = Vec::from_iter(phone.submits().iter().map(|submit| *envelope(submit).header()));
    let sent = Vec::from_iter(headers.iter().map(|header| (header.version, header.bundle())));
    assert_eq!(sent, [(2, outbox[2].sent.id), (2, outbox[3].sent.id)]);
}

/// Release 0.4.0 wrote it, with failover on. Each row is a copy, as that release listed it, and how it ends.
#[test]
fn the_fourth_format_opens_with_every_copy_as_it_was_and_each_goes_on() {
    use State::*;
    use postern_device::Cancelled::{Maybe, OverLimit, Pending, TooLate, Yes};
    let collect = Some(Wait::RecipientToCollect);
    let copies = [
        ("511851cb9a06f7a7301ee75a637b4694", 0, Delivered, None, TooLate, Delivered),
        // Nobody has answered about a skip in a receipt, and about an expiry.
        ("2bdb1ac3e2df7d3f2a9eac2eaf194728", 0, Unknown, None, Maybe, Expired),
        ("68370d05b8b8bb0d9e553326bbf22be6", 0, Unknown, None, Maybe, Expired),
        ("26b6a366f95e86595d5a9bc7d8e6be90", 0, Withheld, None, Maybe, Withheld),
        ("7565fbfd9ead6056af49d2a3fd84f8c1", 0, Held, Some(Wait::Held), Maybe, Held),
        ("2a72d93cd1fbea53e9e72f7c7a923e76", 0, Cancelled, None, Yes, Cancelled),
        ("a257846aafb0e6e927e0d0cc5c7a2693", 0, Accepted, collect, OverLimit, Accepted),
        ("e7f4c7309a746e790b0fa5b028f00f9c", 0, Accepted, collect, Pending, Cancelled),
        // An order whose mark for joiners is not kept yet, and one with the key 17.
        ("49f8fad80df773fd488910565cb1c18e", 0, Accepted, collect, Pending, Cancelled),
        ("8a1407bf1128fb74b7a95fc33da2156b", 0, Accepted, collect, Maybe, Accepted),
        ("1598f6980191081ee993443259326d7e", 0, NoGrant, None, Maybe, NoGrant),
        ("7239ce26bb0f829c990e1c4a945e6580", 0, Queued, Some(Wait::RecipientToJoin), Maybe, Queued),
        // It expired before it was accepted. The next is given up, and the one after has only a stale relay's word.
        ("c1e2c1e4042197ce2e4815eb5dc3c995", 0, Queued, collect, Maybe, Expired),
        ("8538d05d448bd3c0ba3d41152fdc3557", 0, Queued, Some(Wait::Custodians), Maybe, NoGrant),
        ("85fa449898b004b38e52623b1b35ca45", 0, Accepted, Some(Wait::Connection), Maybe, Accepted),
        ("20ef797895493694a341aafb7351e5d4", 0, Queued, Some(Wait::Connection), Maybe, Accepted),
        ("20ef797895493694a341aafb7351e5d4", 1, Queued, Some(Wait::Connection), Maybe, Accepted),
        // An order that is not addressed, a keyed bundle that may be a repeat, and one that is not dated.
        ("c22bc4762f15e1e0f4a201c970c3cdf9", 0, Queued, Some(Wait::Members), Maybe, Accepted),
        ("5b8f2893ed8ee6ba36a49f7906c8e501", 0, Queued, Some(Wait::Members), Maybe, Accepted),
        ("dea2108926edd3ced484b134d11653c0", 0, Queued, Some(Wait::Members), Maybe, Accepted),
    ];
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("device.db");
    std::fs::copy(sample().with_file_name("device-4.db"), &path).unwrap();
    let mut hq = Phone::join(&mut Authority::default(), "stand-in");
    hq.now = BootTime(Duration::from_secs(212));
    for _ in ["converted", "opened again"] {
        hq.device =
            Device::open(open(&path), Config::default(), Entropy::from_seed(1), clocks(hq.now)).unwrap();
        let outbox = hq.device.outbox().unwrap();
        for (id, index, state, waits_for, answer, _) in copies {
            let id = id.parse().unwrap();
            let copy = hq.device.deliveries(id).unwrap().remove(index);
            let listed = outbox.iter().find(|it| it.sent.id == id && it.to == copy.to).map(|it| it.waits_for);
            let cancellation = hq.device.cancellations(id, &[]).unwrap()[index].answer;
            assert_eq!((copy.state, listed, cancellation), (state, waits_for, answer), "{id}");
        }
        assert_eq!((hq.device.outcomes().unwrap().len(), hq.device.has_queued()), (7, true));
    }
    let order =
        ToMission { mission: "ridge", payload: b"order", valid_for: 9 * HOUR, idempotency_key: Some("17") };
    assert_eq!(hq.device.send_to_mission(hq.now, order).unwrap().id.to_string(), copies[9].0);

    hq.connect(&Authority::default(), Mode::SendOnly);
    let bodies = Vec::from_iter(hq.post_on_link().into_iter().filter_map(|it| match it {
        Down::Parcel(it) => Some(it.body.len()),
        _ => None,
    }));
    assert!(bodies.len() == 5 && !bodies.contains(&0), "{bodies:?}");
    hq.wait(millis(3_000));
    hq.answer_watches();
    for (id, index, .., end) in copies {
        assert_eq!(hq.device.deliveries(id.parse().unwrap()).unwrap()[index].state, end, "{id}");
    }
}

/// A disk with room for so many writes in a transaction, under a process that is killed before its second commit.
struct Cramped {
    store: Box<dyn Store>,
    writes: usize,
    has_committed: bool,
}

impl Store for Cramped {
    fn begin(&mut self) -> Result<bool> {
        self.writes = 0;
        self.store.begin()
    }

    fn commit(&mut self) -> Result<()> {
        match self.writes {
            0 => self.store.commit(),
            10.. => Err(Error::DiskFull),
            _ if std::mem::replace(&mut self.has_committed, true) => Err(Error::Closed),
            _ => self.store.commit(),
        }
    }

    fn roll_back(&mut self) {
        self.store.roll_back();
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>> {
        self.store.get(key)
    }

    fn range(&mut self, from: &[u8], to: &[u8], limit: usize) -> Result<Vec<Bytes>> {
        self.store.range(from, to, limit)
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) -> Result<()> {
        self.writes += 1;
        self.store.put(key, value)
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<()> {
        self.store.delete(from, to)
    }

    fn delete_first(&mut self, from: &[u8], to: &[u8], count: usize) -> Result<usize> {
        self.store.delete_first(from, to, count).inspect(|left| self.writes += count - left)
    }
}

#[test]
fn a_conversion_with_little_room_and_a_kill_in_each_step_ends_with_the_same_records() {
    let key = Some(&[1; 32]);
    for (name, key) in [("device-1.db", key), ("device-2.db", None), ("device-4.db", key)] {
        let [(whole, _), (in_steps, kills)] = [false, true].map(|is_cramped| {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("device.db");
            std::fs::copy(sample().with_file_name(name), &path).unwrap();
            let open = || Box::new(SqliteStore::open(&path, key).unwrap());
            let kills = (0..100).position(|_| {
                let store: Box<dyn Store> = if is_cramped {
                    Box::new(Cramped { store: open(), writes: 0, has_committed: false })
                } else {
                    open()
                };
                let now = BootTime(Duration::from_secs(212));
                let failure =
                    Device::open(store, Config::default(), Entropy::from_seed(1), clocks(now)).err();
                failure.inspect(|it| assert_eq!(*it, Error::Closed, "{name}")).is_none()
            });
            (open().range(b"!", b"\x7f", usize::MAX).unwrap(), kills.unwrap())
        });
        assert!(kills > 0 && whole == in_steps, "{name}: {kills}");
    }
}

/// Release 0.4.0 kept an empty record under a letter that now has another table.
#[test]
fn a_store_opens_whose_last_sync_in_format_4_ran_out_of_budget() {
    let [plain, marked] = [false, true].map(|ran_out| {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("device.db");
        std::fs::copy(sample().with_file_name("device-4.db"), &path).unwrap();
        let open = || Box::new(SqliteStore::open(&path, Some(&[1; 32])).unwrap());
        if ran_out {
            let mut store = open();
            store.begin().unwrap();
            store.put(b"!", Vec::new()).unwrap();
            store.commit().unwrap();
        }
        let now = BootTime(Duration::from_secs(212));
        drop(Device::open(open(), Config::default(), Entropy::from_seed(1), clocks(now)).unwrap());
        open().range(b"!", b"\x7f", usize::MAX).unwrap()
    });
    assert!(plain == marked);
}
