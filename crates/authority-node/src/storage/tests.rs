use std::collections::BTreeMap;
use std::fs;

use openraft::StorageError;
use openraft::entry::RaftEntry;
use openraft::storage::{IOFlushed, RaftLogReader, RaftLogStorage, RaftSnapshotBuilder, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use postern_authority::{Authority, Command, Contact, Genesis};
use postern_net::Reactor;
use postern_wire::{Entropy, SigningKey};
use tempfile::TempDir;

use super::*;
use crate::handle::Handle;
use crate::host::Host;
use crate::types::{Entry, LogId, Peer, Proposal, Term, Types, Vote};

fn open(data: &Path, root: PublicKey) -> io::Result<Opened> {
    super::open(data, Mount::of(data)?, root)
}

fn root() -> SigningKey {
    SigningKey::from_seed([7; 32])
}

fn start(data: &Path) -> (LogStore, Machine, u64) {
    let (root, mut entropy) = (root(), Entropy::from_seed(1));
    let genesis = Genesis::new(&root, "first", root.public(), Vec::new(), &mut entropy);
    let logic = Authority::new(&genesis, root.public(), entropy).unwrap();
    let reactor = Reactor::new(&root, Default::default()).unwrap();
    let ((handle, tasks), (links, _)) = (Handle::new(reactor.waker()), Handle::new(reactor.waker()));
    let (host, _) = Host::new(reactor, logic, Default::default(), root.clone(), links);
    std::thread::spawn(move || host.run(&tasks));
    let opened = open(data, root.public()).unwrap();
    (opened.log, Machine::new(handle, opened.snapshots), opened.damage.files())
}

fn fresh() -> (TempDir, LogStore, Machine) {
    let dir = TempDir::new().unwrap();
    create(dir.path()).unwrap();
    let (log, machine, _) = start(dir.path());
    (dir, log, machine)
}

struct Fresh;

impl StoreBuilder<Types, LogStore, Machine, TempDir> for Fresh {
    async fn build(&self) -> Result<(TempDir, LogStore, Machine), StorageError<Types>> {
        Ok(fresh())
    }
}

#[tokio::test]
async fn meets_openrafts_storage_contract() {
    Suite::test_all(Fresh).await.unwrap();
}

fn id(term: u64, index: u64) -> LogId {
    LogId::new(Vote::new(Term(term), 1).leader_id, index)
}

/// A snapshot through entry 3, and a log from there that had its end replaced.
async fn used() -> (TempDir, Vec<LogId>) {
    let (dir, mut log, mut machine) = fresh();
    log.append((0..8).map(|index| Entry::new_blank(id(1, index))), IOFlushed::noop()).await.unwrap();
    machine.apply(futures_util::stream::iter([Ok((Entry::new_blank(id(1, 3)), None))])).await.unwrap();
    machine.get_snapshot_builder().await.build_snapshot().await.unwrap();
    log.purge(id(1, 2)).await.unwrap();
    log.truncate_after(Some(id(1, 5))).await.unwrap();
    log.append([Entry::new_blank(id(2, 6))], IOFlushed::noop()).await.unwrap();
    log.save_vote(&Vote::new(Term(3), 2)).await.unwrap();
    (dir, vec![id(1, 3), id(1, 4), id(1, 5), id(2, 6)])
}

async fn ids(log: &mut LogStore) -> Vec<LogId> {
    log.try_get_log_entries(..).await.unwrap().iter().map(|entry| entry.log_id).collect()
}

#[tokio::test]
async fn everything_survives_a_restart() {
    let (dir, expected) = used().await;
    let (mut log, mut machine, faults) = start(dir.path());
    assert_eq!((faults, log.is_rejoining()), (0, false));
    assert_eq!(ids(&mut log).await, expected);
    assert_eq!(log.position().vote, Some(Vote::new(Term(3), 2)));
    assert_eq!(machine.applied_state().await.unwrap().0, Some(id(1, 3)));
}

#[tokio::test]
async fn every_flipped_bit_and_every_cut_is_noticed() {
    let (dir, _) = used().await;
    let sound = [LOG, SNAPSHOT].map(|name| (name, fs::read(dir.path().join(name)).unwrap()));
    let whole = open(dir.path(), root().public()).unwrap().log.position();
    for (name, bytes) in &sound {
        // Every byte of the log; a spread of the snapshot's.
        for (at, cut) in
            (0..bytes.len()).step_by(1 + bytes.len() / 400).flat_map(|at| [(at, false), (at, true)])
        {
            sound.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
            let mut bad = bytes.clone();
            bad[at] ^= 1 << (at % 8);
            bad.truncate(if cut { at } else { bytes.len() });
            fs::write(dir.path().join(name), bad).unwrap();

            let Opened { mut log, damage, .. } = open(dir.path(), root().public()).unwrap();
            let case = format!("{name}, byte {at}, cut {cut}");
            if cut && *name == LOG {
                // Only its peers can tell this from a crash, by its position.
                assert!(log.position().is_behind(&whole), "{case}");
            } else {
                assert!(damage.files() > 0 && log.is_rejoining(), "{case}");
                assert!(open(dir.path(), root().public()).unwrap().log.is_rejoining(), "{case}");
            }
            let written = |found: &LogId| *found == id(1, found.index) || *found == id(2, 6);
            assert!(ids(&mut log).await.iter().all(written), "{case}");
        }
    }
}

#[tokio::test]
async fn a_log_that_cannot_be_written_anew_goes_on_in_place_behind_a_torn_or_damaged_end() {
    let (dir, expected) = used().await;
    let (path, vote) = (dir.path().join(LOG), Vote::new(Term(4), 2));
    let sound = fs::read(&path).unwrap();
    let mut record = Vec::new();
    write_record(&mut record, &[7; 100]).unwrap();
    let torn = (0..record.len()).map(|bytes| (&record[..bytes], false));
    for (end, is_damage) in torn.chain([(&[0; 4096][..], true)]) {
        fs::write(&path, [&sound, end].concat()).unwrap();
        let mut log = Log::default();
        assert_eq!(log_file::read(dir.path(), &mut log).is_ok(), end.is_empty());
        log.rejoining = is_damage;
        log_file::append(&log_file::reopen(dir.path(), &log).unwrap(), [Change::Vote(vote)]).unwrap();

        let Opened { mut log, damage, .. } = open(dir.path(), root().public()).unwrap();
        assert_eq!((damage.files(), log.is_rejoining(), log.position().vote), (0, is_damage, Some(vote)));
        assert_eq!(ids(&mut log).await, expected);
    }
}

#[tokio::test]
async fn a_missing_file_means_rejoining() {
    for name in [LOG, SNAPSHOT] {
        let (dir, _) = used().await;
        fs::remove_file(dir.path().join(name)).unwrap();
        assert!(open(dir.path(), root().public()).unwrap().log.is_rejoining());
    }
}

#[tokio::test]
async fn another_networks_or_a_later_releases_data_is_left_alone() {
    let (dir, _) = used().await;
    let error = open(dir.path(), SigningKey::from_seed([8; 32]).public()).err().unwrap();
    assert!(error.to_string().contains("another network"), "{error}");

    let mut later = Vec::new();
    record::write_format(&mut later, "Postern authority log", 2).unwrap();
    fs::write(dir.path().join(LOG), &later).unwrap();
    let error = open(dir.path(), root().public()).err().unwrap();
    assert!(error.to_string().contains("version 2"), "{error}");
    assert_eq!(fs::read(dir.path().join(LOG)).unwrap(), later);
}

/// The sample has every kind of change and of entry. The first release wrote it.
#[tokio::test]
async fn version_1_files_open() {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join(LOG), include_bytes!("samples/log-v1")).unwrap();
    fs::write(dir.path().join(SNAPSHOT), include_bytes!("samples/snapshot-v1")).unwrap();
    let (mut log, mut machine, faults) = start(dir.path());
    assert_eq!((faults, log.is_rejoining()), (0, false));
    assert_eq!(log.try_get_log_entries(..).await.unwrap(), sample_entries()[1..]);
    assert_eq!(log.get_log_state().await.unwrap().last_purged_log_id, Some(id(1, 0)));
    assert_eq!([log.position(), log.remembered(2)], [sample_position(); 2]);
    let (applied, members) = machine.applied_state().await.unwrap();
    assert_eq!((applied, members.voter_ids().collect()), (Some(id(1, 1)), vec![1]));
}

fn sample_entries() -> [Entry; 4] {
    let node = Peer(Contact { zone: "north".into(), address: "127.0.0.1:7000".into(), key: root().public() });
    [
        Entry::new_blank(id(1, 0)),
        Entry::new_membership(id(1, 1), BTreeMap::from([(1, node)]).into()),
        Entry::new_blank(id(2, 2)),
        Entry::new_normal(id(2, 3), Proposal(Command("opaque to the log".into()))),
    ]
}

fn sample_position() -> Position {
    Position { vote: Some(Vote::new_committed(Term(2), 1)), last: Some(id(2, 3)) }
}

#[tokio::test]
#[ignore = "writes samples of the present version, and prints where"]
async fn write_samples() {
    let ((dir, mut log, mut machine), [first, members, rest @ ..]) = (fresh(), sample_entries());
    log.append([first, members.clone(), Entry::new_blank(id(1, 2))], IOFlushed::noop()).await.unwrap();
    machine.apply(futures_util::stream::iter([Ok((members, None))])).await.unwrap();
    machine.get_snapshot_builder().await.build_snapshot().await.unwrap();
    log.purge(id(1, 0)).await.unwrap();
    log.truncate_after(Some(id(1, 1))).await.unwrap();
    log.append(rest, IOFlushed::noop()).await.unwrap();
    log.remember(2, sample_position()).unwrap();
    log.save_vote(&sample_position().vote.unwrap()).await.unwrap();
    println!("{}", dir.keep().display());
}
