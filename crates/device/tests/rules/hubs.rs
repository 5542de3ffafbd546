//! A device with many grants does work for what has changed, which these tests count in rows of its store.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use postern_device::{Config, Device, Error, MemoryStore, Mode, Outgoing, Result, State, Store};
use postern_seal::{NamesKey, SealingKey};
use postern_wire::{DeviceId, Entropy, GrantId, pb};

use crate::stage::*;

/// Counts the rows that are read or written.
#[derive(Clone, Default)]
struct Counted(MemoryStore, Arc<AtomicUsize>);

impl Counted {
    fn take_count(&self) -> usize {
        self.1.swap(0, Ordering::Relaxed)
    }

    fn count(&self, rows: usize) {
        self.1.fetch_add(rows, Ordering::Relaxed);
    }
}

impl Store for Counted {
    fn begin(&mut self) -> Result<bool> {
        self.0.begin()
    }

    fn commit(&mut self) -> Result<()> {
        self.0.commit()
    }

    fn roll_back(&mut self) {
        self.0.roll_back();
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>> {
        self.count(1);
        self.0.get(key)
    }

    fn range(&mut self, from: &[u8], to: &[u8], limit: usize) -> Result<Vec<Bytes>> {
        self.0.range(from, to, limit).inspect(|rows| self.count(rows.len().max(1)))
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) -> Result<()> {
        self.count(1);
        self.0.put(key, value)
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<()> {
        self.count(1);
        self.0.delete(from, to)
    }
}

struct Hub {
    phone: Phone,
    store: Counted,
    number: u64,
}

fn id(kind: u8, unit: u64) -> [u8; 16] {
    (u128::from(kind) << 120 | u128::from(unit)).to_be_bytes()
}

impl Hub {
    /// Online, with grants to and from that many units.
    fn new(units: u64, have_joined: bool) -> Self {
        let (mut authority, store) = (Authority::default(), Counted::default());
        let invite = authority.invite("hub");
        let mut phone = Phone::redeem(&mut authority, &invite, Some(Box::new(store.clone())));
        phone.connect(&authority, Mode::SendOnly);
        let mut hub = Self { phone, store, number: 100 };
        hub.hear(0..units, have_joined, pb::Standing::Good);
        hub
    }

    /// New editions of the units' cards and grants.
    fn papers(&mut self, units: Range<u64>, have_joined: bool, standing: pb::Standing) -> Down {
        let (mut frame, hub) = (pb::Directory::default(), self.phone.device.id());
        let sealing_key = Bytes::copy_from_slice(&SealingKey::from_bytes([3; 32]).public().0);
        for unit in units {
            let device = DeviceId(id(0, unit));
            self.number += 1;
            frame.cards.push(sign(&pb::DeviceCard {
                number: self.number,
                device: device.to_bytes(),
                sealed_name: NamesKey::from_bytes([9; 32]).seal(device, &format!("unit-{unit}")),
                suite: 1,
                signing_key: if have_joined { key("unit").public().to_bytes() } else { Bytes::new() },
                sealing_key: sealing_key.clone(),
                ..Default::default()
            }));
            frame.grants.extend([(1, hub, device), (2, device, hub)].map(|(kind, sender, recipient)| {
                sign(&pb::Grant {
                    number: self.number,
                    grant: GrantId(id(kind, unit)).to_bytes(),
                    sender: sender.to_bytes(),
                    recipient: recipient.to_bytes(),
                    not_before: EPOCH.0,
                    not_after: (EPOCH + 1000 * HOUR).0 + self.number,
                    standing: standing.into(),
                    ..Default::default()
                })
            }));
        }
        Down::Directory(pb::Directory { through: self.number, ..frame })
    }

    fn hear(&mut self, units: Range<u64>, have_joined: bool, standing: pb::Standing) {
        let papers = self.papers(units, have_joined, standing);
        self.phone.hear_all([papers, Down::Synced(pb::Synced {})]);
    }

    fn other_process(&self) -> Device {
        let (store, clocks) = (Box::new(self.store.0.clone()), clocks(self.phone.now));
        Device::open(store, Config::default(), Entropy::from_seed(7), clocks).unwrap()
    }
}

fn order(device: &mut Device, unit: u64, key: Option<&str>) -> Result<postern_device::Sent> {
    let to = [format!("unit-{unit}")];
    device
        .send(Default::default(), Outgoing { to: &to, payload: b"go", valid_for: HOUR, idempotency_key: key })
}

fn assert_same_work_at_any_size(work: impl Fn(u64) -> usize) {
    assert_eq!(work(1_200), work(150));
}

#[test]
fn one_units_papers_cost_the_same_however_many_orders_wait_for_others() {
    assert_same_work_at_any_size(|units| {
        let mut hub = Hub::new(units, false);
        (0..units).for_each(|unit| _ = order(&mut hub.phone.device, unit, None).unwrap());
        hub.phone.poll();
        hub.store.take_count();
        hub.hear(5..6, true, pb::Standing::Good);
        assert_eq!(hub.phone.submits().len(), 1);
        hub.store.take_count()
    });
}

#[test]
fn another_processs_order_and_a_refused_call_cost_the_same_at_any_size() {
    assert_same_work_at_any_size(|units| {
        let mut hub = Hub::new(units, true);
        order(&mut hub.other_process(), 5, Some("first")).unwrap();
        hub.store.take_count();
        hub.phone.poll();
        assert!(matches!(order(&mut hub.phone.device, 6, Some("first")), Err(Error::BadInput(_))));
        assert_eq!(hub.phone.submits().len(), 1);
        hub.store.take_count()
    });
}

#[test]
fn a_process_learns_of_a_revocation_however_many_transactions_it_has_missed() {
    for missed in [0, 1_022, 1_023, 1_024, 2_100] {
        let mut hub = Hub::new(150, true);
        let mut other = hub.other_process();
        hub.hear(5..6, true, pb::Standing::Revoked);
        hub.hear(150..151, true, pb::Standing::Good);
        (0..missed).for_each(|_| _ = order(&mut hub.phone.device, 6, None).unwrap());
        assert_eq!(other.contacts().unwrap(), hub.phone.device.contacts().unwrap());
        assert!(!other.can_reach("unit-5") && other.can_reach("unit-150"));
    }
}

#[test]
fn papers_that_were_rolled_back_are_forgotten() {
    let mut hub = Hub::new(150, true);
    hub.store.0.leave_free(Some(0));
    hub.hear(150..151, true, pb::Standing::Good);
    assert_eq!(hub.phone.device.store_failure(), Some(&Error::DiskFull));
    assert!(!hub.phone.device.can_reach("unit-150") && hub.phone.device.can_reach("unit-149"));
}

#[test]
fn papers_that_change_nothing_are_not_written_and_forged_news_is_not_taken() {
    let mut hub = Hub::new(2, true);
    let Down::Directory(mut renewal) = hub.papers(0..2, true, pb::Standing::Good) else { unreachable!() };
    renewal.cards.clear();
    renewal.grants = renewal.grants.into_iter().skip(1).step_by(2).collect();
    hub.store.take_count();
    hub.phone.hear(Down::Directory(pb::Directory { through: 0, ..renewal }));
    assert_eq!(hub.store.take_count(), 0);

    let Down::Directory(mut forged) = hub.papers(0..1, true, pb::Standing::Revoked) else { unreachable!() };
    forged.cards.iter_mut().chain(&mut forged.grants).for_each(|paper| paper.signature = vec![1; 64].into());
    let link = hub.phone.link;
    hub.phone.hear(Down::Directory(forged));
    assert!(hub.phone.device.can_reach("unit-0") && !hub.phone.wires.open.contains_key(&link));
}

#[test]
fn a_grant_is_revoked_also_under_a_lower_number() {
    let mut hub = Hub::new(2, true);
    hub.number = 50;
    hub.hear(1..2, true, pb::Standing::Revoked);
    assert!(hub.phone.device.can_reach("unit-0") && !hub.phone.device.can_reach("unit-1"));
}

#[test]
fn an_order_is_accepted_ahead_of_a_long_directory() {
    assert_same_work_at_any_size(|size| {
        let (mut hub, frames) = (Hub::new(1, true), size / 10);
        let sent = order(&mut hub.phone.device, 0, None).unwrap();
        hub.phone.poll();
        let stored = vec![hub.phone.submits()[0].envelopes[0].ticket];
        let papers =
            (0..frames).map(|frame| hub.papers(20 * frame..20 * frame + 20, true, pb::Standing::Good));
        let mut all = Vec::from_iter(papers);
        all.extend([
            Down::Synced(pb::Synced {}),
            Down::Answers(pb::Answers { stored, ..Default::default() }),
        ]);
        hub.store.take_count();
        hub.phone.hear_all(all);
        let work = hub.store.take_count();
        assert_eq!(hub.phone.state(sent), State::Accepted);
        assert!(hub.phone.device.unfinished().is_some());
        hub.phone.wait(millis(100));
        assert!(hub.phone.device.can_reach(&format!("unit-{}", 20 * frames - 1)));
        assert_eq!(hub.phone.device.unfinished(), None);
        work
    });
}

#[test]
fn bundles_that_wait_for_members_to_join_cost_a_greeting_nothing_and_still_expire_and_go() {
    let mut hub = Hub::new(20, false);
    let names = Vec::from_iter((0..20).map(|unit| format!("unit-{unit}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let sent = [2, 1].repeat(25).into_iter().map(|hours| hub.phone.send_for(&names, b"hold", hours * HOUR));
    let sent = Vec::from_iter(sent);
    let greet = |hub: &mut Hub| {
        hub.phone.set_mode(Mode::Offline);
        hub.phone.connect(&Authority::default(), Mode::SendOnly);
        hub.hear(0..0, false, pb::Standing::Good);
    };
    greet(&mut hub);
    hub.store.take_count();
    greet(&mut hub);
    let rows = hub.store.take_count();
    assert!(rows < 500, "{rows} rows for 1,000 copies");

    hub.phone.set_mode(Mode::Offline);
    hub.phone.wait(HOUR * 3 / 2);
    greet(&mut hub);
    hub.phone.answer_watches();
    let states = Vec::from_iter(sent.iter().map(|sent| hub.phone.state(*sent)));
    assert_eq!(states, [postern_device::State::Queued, postern_device::State::Expired].repeat(25));
    hub.hear(0..1, true, pb::Standing::Good);
    let has_body = |parcel: Down| matches!(parcel, Down::Parcel(it) if !it.body.is_empty());
    assert_eq!(Vec::from_iter(hub.phone.post_on_link().into_iter().map(has_body)), [true, false].repeat(25));
}
