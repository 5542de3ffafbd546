//! A disk for simulations and tests, whose every choice follows from a seed.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use postern_wire::Entropy;

use super::volatile::Folder;
use super::{Completion, Disk, FileName, JobError, Lane, Op, Volume};
use crate::Mark;

/// Clones are handles on one disk: give one to the store, and keep one to inject faults.
/// Jobs complete at the store's next poll, unless the disk is stalled.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<State>>);

/// What a disk has been asked for since it was made.
#[derive(Clone, Copy, Default)]
pub struct Written {
    pub bytes: u64,
    pub syncs: u64,
}

struct State {
    written: Written,
    folder: Folder,
    entropy: Entropy,
    /// Each with what its last operation has read.
    jobs: Vec<(u64, VecDeque<Op>, Bytes)>,
    completions: VecDeque<Completion>,
    stalled: bool,
    syncs_fail: bool,
    read_error: Option<i32>,
    /// If the error is only for these.
    unreadable: Option<Vec<FileName>>,
    wipe_error: Option<i32>,
    capacity: u64,
    volume: Volume,
    /// These two are no part of the files.
    mark: Option<Mark>,
    opening: Option<Mark>,
}

impl MemoryDisk {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            folder: Folder::default(),
            entropy: Entropy::from_seed(seed),
            jobs: Vec::new(),
            completions: VecDeque::new(),
            written: Written::default(),
            stalled: false,
            syncs_fail: false,
            read_error: None,
            unreadable: None,
            wipe_error: None,
            capacity: u64::MAX,
            volume: Volume { bytes: u64::MAX, free_bytes: u64::MAX },
            mark: None,
            opening: None,
        })))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// While stalled, jobs advance only by [`Self::step`] and [`Self::finish`], and during an open.
    pub fn stall(&self, stalled: bool) {
        self.state().stalled = stalled;
    }

    /// Whether any job is unfinished.
    pub fn is_busy(&self) -> bool {
        !self.state().jobs.is_empty()
    }

    /// Runs the next operation of one job, drawn at random. False if there is none.
    pub fn step(&self) -> bool {
        self.state().step()
    }

    /// Completes every job submitted so far.
    pub fn finish(&self) {
        while self.step() {}
    }

    /// The process dies with its jobs at random points. Drop the store, and open a new one.
    pub fn kill(&self) {
        let mut state = self.state();
        let ops: usize = state.jobs.iter().map(|(_, ops, _)| ops.len()).sum();
        for _ in 0..state.entropy.below(ops as u64 + 1) {
            state.step();
        }
        state.jobs.clear();
        state.completions.clear();
    }

    /// Like [`Self::kill`], and whatever was not synced is kept, lost or torn at random.
    pub fn lose_power(&self) {
        self.kill();
        let state = &mut *self.state();
        state.folder.lose_power(&mut state.entropy);
        state.mark = None;
    }

    /// See [`Disk::recall_opening`].
    pub fn set_opening(&self, mark: Mark) {
        self.state().opening = Some(mark);
    }

    /// As when the host reboots in good order.
    pub fn forget_mark(&self) {
        self.state().mark = None;
    }

    /// A separate disk with the files as they are now.
    pub fn snapshot(&self) -> Self {
        let mut state = self.state();
        let copy = Self::new(state.entropy.number());
        copy.state().folder = state.folder.clone();
        copy
    }

    /// Like [`Self::kill`], and the files become those of `snapshot`.
    pub fn roll_back(&self, snapshot: &Self) {
        let folder = snapshot.state().folder.clone();
        self.kill();
        self.state().folder = folder;
    }

    /// Like [`Self::kill`], and no file is left.
    pub fn wipe(&self) {
        self.kill();
        self.state().folder = Folder::default();
    }

    /// Files cannot grow past `bytes` in all. Zero fills the disk, and `None` lifts the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.state().capacity = bytes.unwrap_or(u64::MAX);
    }

    /// Only what the disk says of itself. Writes fail at its capacity.
    pub fn set_volume(&self, volume: Volume) {
        self.state().volume = volume;
    }

    pub fn fail_syncs(&self, failing: bool) {
        self.state().syncs_fail = failing;
    }

    /// Every read fails with this `errno`.
    pub fn fail_reads(&self, error: Option<i32>) {
        self.state().read_error = error;
    }

    /// Files that are made later can be read, whatever [`Self::fail_reads`] says.
    pub fn spare_later_files(&self) {
        let present = self.files().into_iter().map(|(name, _)| name).collect();
        self.state().unreadable = Some(present);
    }

    /// Only this file's reads fail, as [`Self::fail_reads`] says.
    pub fn spare_files_but(&self, file: FileName) {
        self.state().unreadable = Some(vec![file]);
    }

    /// Every overwriting of a file fails with this `errno`.
    pub fn fail_wipes(&self, error: Option<i32>) {
        self.state().wipe_error = error;
    }

    pub fn written(&self) -> Written {
        self.state().written
    }

    pub fn used_bytes(&self) -> u64 {
        self.state().folder.used_bytes()
    }

    /// Every file's name and length.
    pub fn files(&self) -> Vec<(FileName, u64)> {
        self.state().folder.files.iter().map(|(name, file)| (name.clone(), file.data.len() as u64)).collect()
    }

    /// Inspects or alters a file's bytes. `None` if there is no such file.
    pub fn edit<T>(&self, file: &str, edit: impl FnOnce(&mut Vec<u8>) -> T) -> Option<T> {
        self.state().folder.files.get_mut(file).map(|file| edit(&mut file.data))
    }

    /// Flips one bit in a file drawn at random. False if nothing is written yet.
    pub fn flip_bit(&self) -> bool {
        self.damage(|data, at| data[at] ^= 1 << (at % 8))
    }

    /// Cuts the end off a file drawn at random. False if nothing is written yet.
    pub fn truncate(&self) -> bool {
        self.damage(Vec::truncate)
    }

    fn damage(&self, harm: impl FnOnce(&mut Vec<u8>, usize)) -> bool {
        let state = &mut *self.state();
        let mut written: Vec<_> = (state.folder.files.values_mut())
            .filter_map(|file| Some((file.data.iter().rposition(|&byte| byte != 0)?, file)))
            .collect();
        let drawn = state.entropy.below(written.len() as u64) as usize;
        let Some((last, file)) = written.get_mut(drawn) else { return false };
        harm(&mut file.data, state.entropy.below(*last as u64 + 1) as usize);
        true
    }
}

impl State {
    fn step(&mut self) -> bool {
        if self.jobs.is_empty() {
            return false;
        }
        let drawn = self.entropy.below(self.jobs.len() as u64) as usize;
        let (job, ops, last_read) = &mut self.jobs[drawn];
        let outcome = ops.pop_front().map_or(Ok(Default::default()), |op| {
            let fault = match op {
                Op::Sync { .. } if self.syncs_fail => Some(io::Error::other("the medium failed")),
                Op::Read { ref file, .. } | Op::Salvage { ref file, .. } => {
                    let is_concerned = self.unreadable.as_ref().is_none_or(|files| files.contains(file));
                    self.read_error.filter(|_| is_concerned).map(io::Error::from_raw_os_error)
                }
                Op::Wipe { .. } | Op::Shred { .. } => self.wipe_error.map(io::Error::from_raw_os_error),
                _ => None,
            };
            let result = fault.map_or_else(|| self.folder.apply(&op, last_read, self.capacity), Err);
            result.map_err(|error| JobError::new(&op, error))
        });
        match outcome {
            Ok(read) if !ops.is_empty() => *last_read = read,
            outcome => {
                self.completions.push_back(Completion { job: *job, outcome });
                self.jobs.swap_remove(drawn);
            }
        }
        true
    }

    fn next_completion(&mut self) -> Option<Completion> {
        while self.completions.is_empty() && self.step() {}
        self.completions.pop_front()
    }
}

impl Disk for MemoryDisk {
    fn recall_mark(&mut self) -> Option<Mark> {
        self.state().mark
    }

    fn recall_opening(&mut self) -> Option<Mark> {
        self.state().opening
    }

    fn leave_mark(&mut self, mark: Option<Mark>) {
        self.state().mark = mark;
    }

    fn volume(&self) -> Volume {
        self.state().volume
    }

    fn list(&mut self) -> io::Result<Vec<(FileName, u64)>> {
        // A new store means that the one before it is gone.
        self.kill();
        Ok(self.files())
    }

    fn submit(&mut self, _: Lane, job: u64, ops: Vec<Op>) {
        let mut state = self.state();
        for op in &ops {
            match op {
                Op::Write { data, .. } => state.written.bytes += data.len() as u64,
                Op::Sync { .. } => state.written.syncs += 1,
                _ => {}
            }
        }
        state.jobs.push((job, ops.into(), Bytes::new()));
    }

    fn poll(&mut self) -> Option<Completion> {
        let mut state = self.state();
        if state.stalled { state.completions.pop_front() } else { state.next_completion() }
    }

    fn wait(&mut self) -> Completion {
        self.state().next_completion().expect("a job is under way")
    }

    fn random(&mut self) -> u64 {
        self.state().entropy.number()
    }
}
