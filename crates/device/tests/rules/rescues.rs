//! A store that has lost records becomes a restored device's, with all the mail that can still be read.

use std::os::unix::fs::FileExt;
use std::path::Path;

use postern_device::{Cancelled, Config, Device, Error, Event, Mode, Resend, Sent, Skip, State};
use postern_wire::Entropy;

use crate::custodians_word::questions;
use crate::damage::{PAGE_BYTES, block_rows, files, killed, lose_with_spare, open};
use crate::file_budgets::{post_without_files, send_files};
use crate::stage::*;

const ORDERS: usize = 100;
const REPORTS: usize = 30;
const KEY: Option<&[u8; 32]> = Some(&[1; 32]);

/// Bob has handled three orders, has a hundred more in his inbox, and has reports in his outbox. His store is closed.
struct Scene {
    authority: Authority,
    bob: Phone,
    folder: tempfile::TempDir,
    reports: Vec<Sent>,
    later: Vec<Down>,
}

fn order(number: usize) -> String {
    format!("order {number:03} ").repeat(if number.is_multiple_of(10) { 100 } else { 10 })
}

impl Scene {
    fn new() -> Self {
        let (folder, mut authority) = (tempfile::tempdir().unwrap(), Authority::default());
        let [mut alice, mut bob] = ["alice", "bob"].map(|each| {
            let invite = authority.invite(each);
            Phone::redeem(&mut authority, &invite, (each == "bob").then(|| open(folder.path(), KEY).unwrap()))
        });
        authority.grant(alice.device.id(), bob.device.id(), EPOCH);
        authority.grant(bob.device.id(), alice.device.id(), EPOCH);
        alice.post(&authority);
        bob.connect(&authority, Mode::Collect);
        (0..3).for_each(|_| _ = alice.send("handled"));
        (0..ORDERS).for_each(|number| _ = alice.send(&order(number)));
        bob.hear_all(alice.post(&authority));
        bob.events();
        bob.device.save_shown().unwrap();
        bob.device.confirm(3).unwrap();
        bob.set_mode(Mode::Offline);
        let mut reports = Vec::from_iter((1..REPORTS).map(|_| bob.send_for(&["alice"], b"report", HOUR)));
        reports.push(send_files(&mut bob, &["alice"], 1, 3_000));
        bob.device = Phone::join(&mut authority, "dave").device;
        open(folder.path(), KEY).unwrap().scrub();
        alice.send("later");
        let later = alice.post(&authority);
        Self { authority, bob, folder, reports, later }
    }

    fn device_in(&self, folder: &Path) -> Result<Device, Error> {
        Device::open(open(folder, KEY)?, Config::default(), Entropy::from_seed(1), clocks(self.bob.now))
    }

    /// Uses all of Bob's store, until nothing fails. Returns how many orders he reads, and how many reports can still go.
    fn go_on_in(&mut self, folder: &Path, place: &str) -> (usize, usize) {
        self.bob.device = self.device_in(folder).unwrap_or_else(|error| panic!("{place}: {error}"));
        let bob = &mut self.bob;
        bob.wires.open.clear();
        assert_eq!(bob.device.status().name.as_deref(), Some("bob"), "{place}");
        for _ in 0..2 {
            let listed = bob.device.outbox().map(drop);
            assert!(listed.is_ok() || listed == Err(Error::mending()), "{place}: {listed:?}");
            self.reports.iter().for_each(|it| _ = bob.device.deliveries(it.id).unwrap());
        }
        bob.device.show_inbox();
        let (mut orders, mut has_notice, mut last) = (Vec::new(), false, None);
        while let Some((number, event)) = bob.device.next_numbered_event().unwrap() {
            // An application that has stored 103 as handled must meet no other item under such a number.
            match (event, number) {
                (Event::Bundle(it), Some(number)) => {
                    let index = it.seq as usize - 4;
                    assert!(it.payload == order(index) && (number == it.seq || number > 103), "{place}");
                    orders.push(index);
                }
                (Event::Skipped(it), _) => has_notice |= it.reason == Skip::Damaged,
                _ => {}
            }
            last = number.or(last);
        }
        assert!(orders.is_sorted_by(|one, next| one < next) && last >= Some(103), "{place}");
        let unsent = bob.device.unsent().unwrap();
        assert!(unsent.iter().all(|it| it.state == State::Unknown), "{place}");
        let reports = unsent.len() + bob.device.outbox().unwrap().len();
        assert!(has_notice || (orders.len(), reports) == (ORDERS, REPORTS), "{place}: a loss in silence");
        while let Err(error) = bob.device.confirm(last.unwrap()) {
            assert_eq!(error, Error::mending(), "{place}");
        }
        (orders.len(), reports)
    }

    fn exchange_mail(&mut self, place: &str) {
        let Self { authority, bob, later, .. } = self;
        bob.poll();
        bob.post(authority);
        for unsent in bob.device.unsent().unwrap() {
            bob.device
                .resend(bob.now, unsent.id, Resend::default())
                .unwrap_or_else(|it| panic!("{place}: {it}"));
        }
        let sent = bob.send_for(&["alice"], b"still here", HOUR);
        bob.post(authority);
        assert_eq!(bob.state(sent), State::Accepted, "{place}");
        bob.connect(authority, Mode::Collect);
        bob.hear_all(later.clone());
        assert_eq!(bob.device.store_failure(), None, "{place}");
        bob.set_mode(Mode::Offline);
    }
}

/// phone-207
#[test]
fn a_block_that_is_lost_with_its_spare_costs_only_what_is_in_it() {
    let mut scene = Scene::new();
    let rows = block_rows(scene.folder.path());
    let (mut lost_orders, mut lost_reports) = (0, 0);
    for row in &rows {
        let (copy, place) = (killed(scene.folder.path()), format!("{row:?}"));
        lose_with_spare(copy.path(), row);
        let (orders, reports) = scene.go_on_in(copy.path(), &place);
        (lost_orders, lost_reports) = (lost_orders + ORDERS - orders, lost_reports + REPORTS - reports);
        scene.exchange_mail(&place);
    }
    // A block's border can part a report from its copy.
    assert!(
        rows.len() > 5 && lost_orders <= ORDERS && lost_reports <= REPORTS + rows.len(),
        "{lost_orders}, {lost_reports}"
    );
}

/// truth-906
#[test]
fn a_cancellation_waits_for_the_grants_that_a_rescue_has_dropped() {
    let (mut scene, mut count) = (Scene::new(), 0);
    for row in block_rows(scene.folder.path()) {
        let (copy, place) = (killed(scene.folder.path()), format!("{row:?}"));
        lose_with_spare(copy.path(), &row);
        scene.go_on_in(copy.path(), &place);
        let Scene { bob, authority, .. } = &mut scene;
        let Some(unsent) = bob.device.unsent().unwrap().into_iter().next() else { continue };
        bob.device.cancel(unsent.id, &[]).unwrap();
        assert_eq!(
            bob.device.cancellations(unsent.id, &[]).unwrap()[0].answer,
            Cancelled::Pending,
            "{place}"
        );
        bob.connect(authority, Mode::SendOnly);
        assert!(
            questions(bob).iter().any(|it| it.is_cancellation && it.bundle == unsent.id.0[..]),
            "{place}"
        );
        bob.set_mode(Mode::Offline);
        count += 1;
    }
    assert!(count > 0);
}

#[test]
fn no_two_lost_pages_cost_the_device() {
    let mut scene = Scene::new();
    let pages = scene.folder.path().join("db").metadata().unwrap().len() / PAGE_BYTES as u64;
    // The first six have the roots, and the others pair rows with their spares now and then.
    let pairs = (0..6).flat_map(|one| (one + 1..8).map(move |other| [one, other]));
    for pair in pairs.chain((6..pages - 1).map(|one| [one, one + 1])) {
        let (copy, place) = (killed(scene.folder.path()), format!("pages {pair:?}"));
        let db = std::fs::OpenOptions::new().write(true).open(copy.path().join("db")).unwrap();
        pair.iter().for_each(|page| db.write_all_at(&[0xa5; PAGE_BYTES], page * PAGE_BYTES as u64).unwrap());
        scene.go_on_in(copy.path(), &place);
        scene.exchange_mail(&place);
    }
}

#[test]
fn nor_does_the_loss_of_the_whole_file_and_of_one_key_file() {
    let mut scene = Scene::new();
    let whole = std::fs::read(scene.folder.path().join("db")).unwrap();
    let ruins = [
        vec![],
        vec![0; whole.len()],
        vec![0xa5; 100],
        whole[..3 * PAGE_BYTES].into(),
        whole[..whole.len() / 2].into(),
    ];
    for (index, ruin) in ruins.iter().enumerate() {
        let (copy, place) = (killed(scene.folder.path()), format!("ruin {index}"));
        std::fs::write(copy.path().join("db"), ruin).unwrap();
        std::fs::write(copy.path().join(format!("db.keys-{}", 1 + index % 2)), [7; 500]).unwrap();
        scene.go_on_in(copy.path(), &place);
        scene.exchange_mail(&place);
    }
}

#[test]
fn a_ruin_is_not_touched_under_another_key_and_a_removed_or_wiped_store_stays_gone() {
    let scene = Scene::new();
    let copy = killed(scene.folder.path());
    std::fs::write(copy.path().join("db"), [0xa5; 10 * PAGE_BYTES]).unwrap();
    let before = files(copy.path());
    for key in [None, Some(&[2; 32])] {
        assert_eq!(open(copy.path(), key).err(), Some(Error::WrongKey));
        assert!(files(copy.path()) == before);
    }
    std::fs::remove_file(copy.path().join("db")).unwrap();
    assert_eq!(scene.device_in(copy.path()).err(), Some(Error::NotJoined));

    postern_device_store::wipe(&scene.folder.path().join("db")).unwrap();
    assert_eq!(files(scene.folder.path()).len(), 0);
}

#[test]
fn a_process_that_is_connected_goes_on_after_another_has_rescued_the_store() {
    let mut scene = Scene::new();
    let folder = killed(scene.folder.path());
    scene.bob.device = scene.device_in(folder.path()).unwrap();
    scene.bob.wires.open.clear();
    scene.bob.connect(&scene.authority, Mode::SendOnly);
    open(folder.path(), KEY).unwrap().scrub();
    lose_with_spare(folder.path(), block_rows(folder.path()).last().unwrap());
    assert_eq!(scene.device_in(folder.path()).unwrap().unsent().unwrap().len(), REPORTS);
    scene.bob.poll();
    scene.bob.wait(millis(10));
    scene.bob.set_mode(Mode::Offline);
    scene.exchange_mail("the first process");
    let notices = scene
        .bob
        .events()
        .into_iter()
        .filter(|it| matches!(it, Event::Skipped(it) if it.reason == Skip::Damaged));
    assert!(notices.count() >= 1 && scene.bob.device.unsent() == Ok(vec![]));
}

/// phone-850. Nothing was signed for, so relays send it all again.
#[test]
fn with_failover_what_is_lost_comes_again_as_late_and_nothing_comes_twice() {
    let (authority, mut alice, mut bob, _) = pair();
    bob.device.set_failover(true).unwrap();
    ["1", "2", "3"].into_iter().for_each(|text| _ = alice.send(text));
    let parcels = alice.post(&authority);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels.clone());
    // The second item, and the settings.
    bob.store.lose(|key| key == [&b"x"[..], &2u64.to_be_bytes()].concat() || key == b"S");
    bob.restart();
    assert!(bob.device.settings().failover);
    alice.send("4");
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels.into_iter().chain(alice.post(&authority)));
    let word = |event| match event {
        Event::Bundle(it) => Some(format!("{}{}", it.seq, if it.late { " late" } else { "" })),
        Event::Skipped(it) if it.at_least => Some(it.reason.code().into()),
        _ => None,
    };
    let story = Vec::from_iter(bob.events().into_iter().filter_map(word));
    assert_eq!(story, ["1", "damaged", "3", "damaged", "2 late", "4"]);
    assert_eq!(bob.wires.acknowledgements, 0);
}

#[test]
fn a_revoked_device_stays_revoked() {
    let (mut authority, _, mut bob, _) = pair();
    authority.change_card(bob.device.id(), |card| card.standing = postern_wire::pb::Standing::Revoked.into());
    bob.set_mode(Mode::SendOnly);
    bob.answer(Down::Welcome(authority.welcome("north", bob.time())));
    bob.hear_directory(&authority);
    bob.store.lose(|_| true);
    bob.restart();
    assert!(bob.device.is_revoked());
}

#[test]
fn a_bundle_that_comes_again_lists_no_file_twice() {
    let (authority, mut alice, mut bob, _) = pair();
    send_files(&mut alice, &["bob"], 1, 3_000);
    let parcel = post_without_files(&authority, &mut alice);
    bob.connect(&authority, Mode::Collect);
    bob.hear(parcel.clone());
    let files = bob.device.files().unwrap();
    // The notes of what it has seen.
    bob.store.lose(|key| key[0] == b's' || key == b"S");
    bob.restart();
    bob.connect(&authority, Mode::Collect);
    bob.hear(parcel);
    assert_eq!((files.len(), bob.device.files().unwrap()), (1, files));
}

/// A slip counts only for a position that the device knows it has passed, and a rescue forgets those.
#[test]
fn a_rescued_device_asks_to_be_reminded_of_every_receipt() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send("order");
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post(&authority));
    bob.receipts();
    let serial = |bob: &mut Phone| {
        bob.restart();
        crate::progress::greet(bob, &authority, Mode::Collect).receipt_serial
    };
    assert_eq!(serial(&mut bob), 1);
    bob.store.lose(|key| key[0] == b's' || key == b"S");
    assert_eq!(serial(&mut bob), 0);
}

#[test]
fn whichever_block_is_lost_no_consumer_misses_an_order_that_can_be_read() {
    let scene = Scene::new();
    let mut device = scene.device_in(scene.folder.path()).unwrap();
    device.add_consumers(&["fast".into(), "slow".into()]).unwrap();
    device.read_page(Some("fast"), 0, 50).unwrap();
    device.confirm_page(Some("fast"), 53).unwrap();
    drop(device);
    open(scene.folder.path(), KEY).unwrap().scrub();
    for row in block_rows(scene.folder.path()) {
        let copy = killed(scene.folder.path());
        lose_with_spare(copy.path(), &row);
        let mut device = scene.device_in(copy.path()).unwrap();
        device.outbox().ok();
        let [fast, slow] = ["fast", "slow"].map(|name| {
            let page = device.read_page(Some(name), 0, 1_000).unwrap_or_else(|it| panic!("{row:?}: {it}"));
            device.confirm_page(Some(name), page.items.last().unwrap().0).unwrap();
            let seq = |(_, event)| if let Event::Bundle(it) = event { Some(it.seq) } else { None };
            Vec::from_iter(page.items.into_iter().filter_map(seq))
        });
        assert!(slow.iter().all(|seq| *seq <= 53 || fast.contains(seq)), "{row:?}");
        assert!(fast.iter().all(|seq| slow.contains(seq)), "{row:?}");
        assert_eq!(device.unconfirmed(), Ok(0), "{row:?}");
    }
}

#[test]
fn a_hub_that_has_lost_the_file_of_its_batches_says_so_and_keeps_what_its_blocks_have() {
    let mut scene = Scene::new();
    let mut store = open(scene.folder.path(), KEY).unwrap();
    store.begin().unwrap();
    (0..9_000u16).for_each(|index| store.put(&[&b"s"[..], &index.to_le_bytes()].concat(), vec![]).unwrap());
    (0..9_000u16).for_each(|index| store.put(&[&b"sa"[..], &index.to_le_bytes()].concat(), vec![]).unwrap());
    store.commit().unwrap();
    let copy = killed(scene.folder.path());
    let lost =
        Vec::from_iter(files(copy.path()).into_keys().filter(|it| it.to_string_lossy().contains(".side-")));
    assert_eq!(lost.len(), 1);
    std::fs::remove_file(&lost[0]).unwrap();
    assert_eq!(scene.go_on_in(copy.path(), "no batches").0, ORDERS);
    assert!(scene.bob.device.unsent().is_ok_and(|unsent| !unsent.is_empty()), "it has not started over");
    scene.exchange_mail("no batches");
}
