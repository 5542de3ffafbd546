//! A backlog that release 0.4.0 wrote becomes sorted runs in place.

use std::path::Path;

use bytes::{Buf, BufMut, Bytes};
use postern_store::{Config, Disk, FileName, Lane, MemoryDisk, Op};
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Envelope, Place, Time};

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{NEXT_DAY, Rig, START, acknowledge, collect, envelope};

/// Each file's name and then its contents, both after their lengths as `u32`.
const SAMPLE: &str = "tests/samples/backlog-0.4.0";
/// On each of two edges.
const SENT: u64 = 110;
const COLLECTED: u64 = 10;

fn config() -> Config {
    Config { segment_bytes: 2 << 10, ..Config::tiny() }
}

/// A sender's run has thirty bundles.
fn place(seq: u64) -> Place {
    let run = (seq - 1) / 30;
    Place { first: run * 30 + 1, run: run + 1, seq, parent: run }
}

fn is_shared(seq: u64) -> bool {
    seq.is_multiple_of(3)
}

fn bundle(edge: u8, seq: u64) -> (Envelope, Bytes) {
    let body = format!("order {seq} for {}", if is_shared(seq) { 0 } else { edge });
    (envelope(edge, place(seq), body.as_bytes(), NEXT_DAY), body.into())
}

#[test]
#[ignore = "writes the sample, in a checkout of release 0.4.0"]
fn write_backlog() {
    let mut rig = Rig::cold(MemoryDisk::new(0), config());
    rig.run(100);
    let sender = rig.connect(0, SENDER);
    for seq in 1..=SENT {
        for sent in RECIPIENTS.map(|edge| bundle(edge, seq)).chunks(if is_shared(seq) { 2 } else { 1 }) {
            rig.submit(sender, &Vec::from_iter(sent.iter().map(|it| it.0.clone())), &sent[0].1);
        }
        rig.run(4);
    }
    for edge in RECIPIENTS {
        let phone = rig.connect(0, edge);
        rig.run(5);
        rig.send(phone, acknowledge(edge, place(COLLECTED)));
    }
    rig.run(30);
    let (disk, mut sample) = (&rig.members[0].disk, Vec::new());
    assert!(disk.edit("1.format", |_| ()).is_some(), "this is a later release");
    for (name, _) in disk.files() {
        for field in [name.as_bytes(), &disk.edit(&name, |data| data.clone()).unwrap()] {
            sample.put_u32(field.len() as u32);
            sample.put_slice(field);
        }
    }
    std::fs::write(Path::new(env!("CARGO_MANIFEST_DIR")).join(SAMPLE), sample).unwrap();
}

fn sample() -> MemoryDisk {
    let mut rest = Bytes::from(std::fs::read(Path::new(env!("CARGO_MANIFEST_DIR")).join(SAMPLE)).unwrap());
    let mut field = || rest.try_get_u32().ok().map(|bytes| rest.split_to(bytes as usize));
    let mut disk = MemoryDisk::new(0);
    while let Some((name, data)) = field().zip(field()) {
        let file = || FileName::from(str::from_utf8(&name).unwrap());
        let (create, write) = (
            Op::Create { file: file(), bytes: 0, prewrite: false },
            Op::Write { file: file(), offset: 0, data },
        );
        disk.submit(Lane::Bulk, 0, vec![create, write, Op::Sync { file: file() }, Op::SyncFolder]);
        disk.wait().outcome.unwrap();
    }
    disk
}

/// Its peers have empty disks, so none can make up for a loss.
fn start_on(disk: MemoryDisk, disk_bytes_max: u64) -> Rig {
    disk.set_capacity(Some(disk_bytes_max));
    let mut rig = Rig::cold(disk, Config { disk_bytes_max, ..config() });
    rig.start = Time(START.0 + 60_000);
    assert_eq!((rig.report(0).bundles, rig.report(0).damaged), (2 * (SENT - COLLECTED), 0));
    rig
}

fn assert_delivers_all(mut rig: Rig) {
    rig.start = Time(START.0 + 300_000);
    rig.run(100);
    for edge in RECIPIENTS {
        let phone = rig.connect(0, edge);
        rig.send(phone, collect(1));
        rig.run(50);
        let told = rig.told(phone);
        let parcels = told.iter().cloned().filter_map(|told| match told {
            ToDevice::Parcel(parcel) => Some((parcel.envelope, parcel.body)),
            _ => None,
        });
        let sent = (COLLECTED + 1..=SENT).map(|seq| bundle(edge, seq));
        let parcels = Vec::from_iter(parcels);
        let sent = Vec::from_iter(sent.map(|(envelope, body)| (envelope.bytes().clone(), body)));
        assert!(parcels == sent, "{} parcels, and last {:?}", parcels.len(), told.last());
    }
    assert_eq!(rig.report(0).damaged, 0);
}

#[test]
fn it_is_sorted_on_a_disk_that_is_four_fifths_full_and_can_be_killed_at_every_operation() {
    let disk = sample();
    let (disk_bytes_max, earlier) = (disk.used_bytes() * 5 / 4, disk.files());
    let left =
        || disk.files().iter().filter(|file| file.0.ends_with(".log") && earlier.contains(file)).count();
    let (segments, mut rig, mut operations) = (left(), start_on(disk.clone(), disk_bytes_max), 0);
    disk.stall(true);
    while left() > 0 {
        assert!(rig.now().0.as_secs() < 120, "{} of {segments} segments are not sorted", left());
        rig.run(1);
        assert_ne!(rig.members[0].relay.accepting(), Err(postern_wire::pb::Reason::DiskFull));
        while disk.step() {
            operations += 1;
            for stop in [MemoryDisk::kill, MemoryDisk::lose_power] {
                let stopped = disk.snapshot();
                stop(&stopped);
                let again = start_on(stopped, disk_bytes_max);
                if operations % 16 == 1 {
                    assert_delivers_all(again);
                }
            }
        }
    }
    let in_runs =
        disk.files().iter().filter(|(name, _)| name.starts_with("30") && name.ends_with(".log")).count();
    assert!(in_runs > segments / 2, "{in_runs} files of runs for {segments} segments");
    assert_delivers_all(start_on(disk.snapshot(), disk_bytes_max));
}
