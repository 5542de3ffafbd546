//! A store that the first release wrote, with every kind of record, must go on opening.

use std::fs;
use std::path::Path;

use postern_store::{Config, Disk, Lane, MemoryDisk, Op};
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Envelope, Header, Receipt, Time, pb};

use crate::authority::{RECIPIENTS, SENDER, directory};
use crate::rig::{
    NEXT_DAY, Rig, START, acknowledge, collect, envelope, is_caught_up, place, receipt, signed,
    signed_receipt,
};

const EDGE: u8 = RECIPIENTS[0];
const UNUSED_EDGE: u8 = 99;
const BODIES: [&[u8]; 4] = [b"acknowledged", b"expired", b"inline", b"shared"];

fn config() -> Config {
    Config { segment_bytes: 2 << 10, ..Config::tiny() }
}

fn sent(seq: usize) -> Envelope {
    envelope(EDGE, place(seq as u64), BODIES[seq - 1], if seq == 2 { START } else { NEXT_DAY })
}

#[test]
fn a_version_1_store_opens() {
    let mut disk = MemoryDisk::new(0);
    for entry in Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/store-v1").read_dir().unwrap() {
        let entry = entry.unwrap();
        let (name, data) = (entry.file_name().into_string().unwrap(), fs::read(entry.path()).unwrap());
        let create = Op::Create { file: name.as_str().into(), bytes: 0, prewrite: false };
        disk.submit(
            Lane::Bulk,
            0,
            vec![create, Op::Write { file: name.into(), offset: 0, data: data.into() }],
        );
        disk.wait().outcome.unwrap();
    }
    let mut rig = Rig::cold(disk, config());
    rig.authority.revoke_edge(UNUSED_EDGE);
    (rig.start, rig.directory) = (Time(START.0 + 60_000), pb::Directory::default());
    rig.run(1);
    let hello = rig.members[0].hello.clone().unwrap();
    assert!(hello.checkpoint.is_some());
    assert_eq!((hello.signer, hello.revocation, hello.placement_epoch, hello.directory), (1, 1, 1, 14));

    rig.run(100);
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, collect(1));
    rig.run(20);
    let told = rig.told(recipient);
    let parcel = |envelope: Envelope, body: &'static [u8]| {
        ToDevice::Parcel(pb::Parcel {
            arrived_at: 0,
            envelope: envelope.bytes().clone(),
            body: body.into(),
            turn: 0,
            cancelled: false,
            not_member: false,
        })
    };
    let sent = |seq| signed(Header { version: 1, ..*sent(seq).header() });
    let first = Receipt { expires_at: None, ..Receipt::parse(&receipt(EDGE, place(1))).unwrap() };
    let pb::Directory { cards, grants, .. } = directory();
    let expected = [
        ToDevice::Directory(pb::Directory {
            cards: cards[..2].into(),
            grants: grants[..1].into(),
            through: 0,
        }),
        ToDevice::Reminders(pb::Receipts { receipts: vec![signed_receipt(EDGE, &first)] }),
        parcel(sent(2).shrunk(), b""),
        parcel(sent(3), BODIES[2]),
        parcel(sent(4), BODIES[3]),
    ];
    assert_eq!(told[1..told.len() - 1], expected);
    assert!(is_caught_up(&told, 1));
    assert_eq!((rig.report(0).bundles, rig.report(0).damaged), (4, 0));
}

#[test]
#[ignore = "writes a sample of the present version into the temporary folder"]
fn write_sample() {
    let mut rig = Rig::cold(MemoryDisk::new(0), config());
    rig.authority.revoke_edge(UNUSED_EDGE);
    rig.run(100);
    let (sender, recipient) = (rig.connect(0, SENDER), rig.connect(0, EDGE));
    for seq in 1..=BODIES.len() {
        let other = (seq == 4).then(|| envelope(RECIPIENTS[1], place(1), BODIES[3], NEXT_DAY));
        rig.submit(sender, &[sent(seq)].into_iter().chain(other).collect::<Vec<_>>(), BODIES[seq - 1]);
        rig.run(10);
    }
    rig.send(recipient, acknowledge(EDGE, place(1)));
    rig.run(200);
    let (disk, folder) = (&rig.members[0].disk, Path::new(env!("CARGO_TARGET_TMPDIR")).join("store"));
    fs::create_dir(&folder).unwrap();
    for (name, _) in disk.files() {
        fs::write(folder.join(&*name), disk.edit(&name, |bytes| bytes.clone()).unwrap()).unwrap();
    }
}
