//! An edge runs between two names, so an earlier phone's mail comes before that of the next.

use postern_store::{Config, MemoryDisk};
use postern_wire::pb::MeasureKind;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Envelope, GrantId, Signable, pb};

use crate::authority::{RECIPIENTS, SENDER, card, grant, sign};
use crate::rig::{Device, NEXT_DAY, Rig, collect, envelope, is_caught_up, place};

const OLD: u8 = RECIPIENTS[0];
const NEW: u8 = 40;
const NEW_PHONE: u8 = 9;

fn rig() -> Rig {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::tiny());
    let terms = pb::Grant::unverified(&grant(NEW, (NEW_PHONE, OLD), 1, u64::MAX)).unwrap();
    rig.directory.cards.push(card(NEW_PHONE));
    rig.directory.grants.push(sign(pb::Grant { earlier_phones: GrantId([OLD; 16]).to_bytes(), ..terms }));
    rig.run(100);
    rig
}

fn send(rig: &mut Rig, relay: usize, (phone, edge): (u8, u8), count: u64) {
    let sender = rig.connect(relay, phone);
    let envelopes = Vec::from_iter((1..=count).map(|seq| envelope(edge, place(seq), b"news", NEXT_DAY)));
    rig.submit(sender, &envelopes, b"news");
    rig.run(50);
}

fn collector(rig: &mut Rig) -> Device {
    let phone = rig.connect(0, OLD);
    rig.send(phone, collect(1));
    rig.run(100);
    phone
}

fn edges(told: &[ToDevice]) -> Vec<u8> {
    let edge = |frame: &ToDevice| match frame {
        ToDevice::Parcel(parcel) => {
            Some(Envelope::parse(parcel.envelope.clone()).unwrap().header().grant.0[0])
        }
        _ => None,
    };
    told.iter().filter_map(edge).collect()
}

#[test]
fn a_broken_phones_mail_goes_first_and_a_stolen_ones_holds_nothing_up() {
    for (is_broken, expected) in [(true, &[OLD, OLD, OLD, NEW, NEW][..]), (false, &[NEW, NEW])] {
        let mut rig = rig();
        send(&mut rig, 0, (SENDER, OLD), 3);
        rig.authority.order(MeasureKind::RevokeDevice, SENDER);
        if is_broken {
            rig.authority.order_before(MeasureKind::ReleaseQuarantine, OLD, u64::MAX);
        }
        send(&mut rig, 0, (NEW_PHONE, NEW), 2);
        let phone = collector(&mut rig);
        let told = rig.told(phone);
        assert!(is_caught_up(&told, 1));
        assert_eq!(edges(&told), expected);
    }
}

#[test]
fn also_if_only_the_other_custodians_have_it() {
    let mut rig = rig();
    let phone = collector(&mut rig);
    rig.apart = vec![(0, 1)];
    send(&mut rig, 1, (SENDER, OLD), 1);
    assert_eq!([0, 1, 2].map(|relay| rig.report(relay).bundles), [0, 1, 1]);
    send(&mut rig, 0, (NEW_PHONE, NEW), 1);
    rig.run(50);
    assert_eq!(edges(&rig.told(phone)), [OLD, NEW]);
}
