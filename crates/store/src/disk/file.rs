//! A real folder, served by threads that share no file descriptor: each opens its own.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use postern_wire::Entropy;
use rustix::fs::{Advice, FallocateFlags};
use rustix::io::Errno;

use super::cached_reads::CachedReads;
use super::gauge::Gauge;
use super::lanes::{JobQueue, Next};
use super::medium::{open_to_read, read, salvage, wipe, write_zeros};
use super::{Completion, Disk, FileName, JobError, Lane, Op, Outcome, Volume, WitnessFile, lacks_space};
use crate::{Mark, OpenError};

const THREADS: [(Lane, &str, usize); 6] = [
    (Lane::Commit, "store-commit", 1),
    (Lane::Prepare, "store-prepare", 1),
    (Lane::PromptRead, "store-prompt", 4),
    (Lane::Read, "store-read", 8),
    (Lane::Bulk, "store-bulk", 2),
    (Lane::Sort, "store-sort", 1),
];
const QUICK_READS_MAX: usize = 128;
const TIDY_DELAY: Duration = Duration::from_millis(500);

/// What the owner has each disk thread do.
#[derive(Clone, Copy)]
pub struct ThreadHooks {
    /// Has been called by every thread when [`FileDisk::open`] returns.
    pub start: fn(),
    /// Called a moment after reads, whose buffers the thread allocated and the owner has dropped by then.
    pub tidy: fn(),
}

impl ThreadHooks {
    pub const NONE: Self = Self { start: || {}, tidy: || {} };
}

pub struct FileDisk {
    shared: Arc<Shared>,
    completions: mpsc::Receiver<Completion>,
    threads: Vec<JoinHandle<()>>,
    gauge: Gauge,
    entropy: Entropy,
    witness: Option<WitnessFile>,
    opening: Option<Mark>,
    _lock: File,
}

struct Shared {
    folder: PathBuf,
    /// Of the folder that is locked.
    inode: Inode,
    lanes: [JobQueue; THREADS.len()],
    wake: Arc<dyn Fn() + Send + Sync>,
    /// Set from a wake until the owner next finds no completion, to spare it further wakes.
    woken: AtomicBool,
}

impl FileDisk {
    /// Creates `folder` if need be, and locks it. Disk threads call `wake` when [`crate::Store::poll`] has work.
    pub fn open(
        folder: impl AsRef<Path>,
        hooks: ThreadHooks,
        wake: Arc<dyn Fn() + Send + Sync>,
    ) -> Result<Self, OpenError> {
        let folder = folder.as_ref();
        let unusable = |source| OpenError::Folder { path: folder.into(), source };
        let (absolute, lock) = open_folder(folder).map_err(unusable)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::InUse(folder.into()),
            TryLockError::Error(source) => unusable(source),
        })?;
        let inode = inode_of(&lock.metadata().map_err(unusable)?);
        let shared = Arc::new(Shared {
            folder: absolute,
            inode,
            lanes: Default::default(),
            wake,
            woken: false.into(),
        });
        let (done, completions) = mpsc::channel();
        let (starting, all_started) = mpsc::channel::<()>();
        let start = |starting: mpsc::Sender<()>| {
            move || {
                (hooks.start)();
                drop(starting);
            }
        };
        let gauge = Gauge::start(shared.folder.clone(), start(starting.clone())).map_err(unusable)?;
        let mut disk = Self {
            shared,
            completions,
            threads: Vec::new(),
            gauge,
            entropy: Entropy::from_os(),
            witness: None,
            opening: None,
            _lock: lock,
        };
        for (lane, name, count) in THREADS {
            for _ in 0..count {
                let (shared, done, start) = (disk.shared.clone(), done.clone(), start(starting.clone()));
                let thread = thread::Builder::new().name(name.into()).spawn(move || {
                    start();
                    shared.serve(lane, &done, hooks.tidy);
                });
                disk.threads.push(thread.map_err(unusable)?);
            }
        }
        drop(starting);
        // Nothing is ever sent: this returns when the last thread drops its sender.
        let _ = all_started.recv();
        Ok(disk)
    }

    pub fn set_witness(&mut self, witness: WitnessFile) {
        self.witness = Some(witness);
    }

    /// See [`Disk::recall_opening`].
    pub fn set_opening(&mut self, mark: Mark) {
        self.opening = Some(mark);
    }
}

type Inode = (u64, u64);

fn inode_of(file: &fs::Metadata) -> Inode {
    (file.dev(), file.ino())
}

fn open_folder(folder: &Path) -> io::Result<(PathBuf, File)> {
    postern_sys::create_folder(folder)?;
    Ok((std::path::absolute(folder)?, File::open(folder)?))
}

impl Shared {
    fn serve(&self, lane: Lane, done: &mpsc::Sender<Completion>, tidy: fn()) {
        let (queue, mut cached) = (&self.lanes[lane as usize], CachedReads::default());
        // The owner is woken once for a burst of quick reads.
        let mut unannounced = 0;
        let mut tidy_at: Option<Instant> = None;
        queue.attend();
        loop {
            let ready = queue.try_next();
            let quick = ready.as_ref().and_then(|(_, ops)| cached.read(ops));
            if unannounced >= QUICK_READS_MAX || (unannounced > 0 && quick.is_none()) {
                unannounced = 0;
                self.announce();
            }
            let wait = || {
                if tidy_at.take_if(|at| *at <= Instant::now()).is_some() {
                    tidy();
                }
                let until_tidy = tidy_at.map_or(Duration::MAX, |at| at - Instant::now());
                queue.next(cached.patience().min(until_tidy))
            };
            let (job, ops) = match ready.map_or_else(wait, Next::Job) {
                Next::Job(job) => job,
                Next::Idle => continue,
                Next::Closed => return,
            };
            let computes = ops.iter().any(|op| matches!(op, Op::Work(_)));
            let outcome = quick.or_else(|| cached.read(&ops)).map_or_else(
                || {
                    queue.step_away();
                    let left_at = Instant::now();
                    if matches!(lane, Lane::PromptRead | Lane::Read) {
                        cached.open(&self.folder, &ops);
                    }
                    let outcome = Runner { folder: &self.folder, inode: self.inode, open: None }.run(ops);
                    queue.come_back(left_at.elapsed());
                    outcome
                },
                Ok,
            );
            if computes || outcome.as_ref().is_ok_and(|data| !data.is_empty()) {
                tidy_at.get_or_insert_with(|| Instant::now() + TIDY_DELAY);
            }
            unannounced += usize::from(done.send(Completion { job, outcome }).is_ok());
        }
    }

    fn announce(&self) {
        if !self.woken.swap(true, Ordering::AcqRel) {
            (self.wake)();
        }
    }
}

impl Disk for FileDisk {
    fn recall_mark(&mut self) -> Option<Mark> {
        self.witness.as_ref()?.read()
    }

    fn recall_opening(&mut self) -> Option<Mark> {
        self.opening
    }

    fn leave_mark(&mut self, mark: Option<Mark>) {
        self.witness.iter().for_each(|witness| witness.write(mark));
    }

    fn volume(&self) -> Volume {
        self.gauge.read()
    }

    fn list(&mut self) -> io::Result<Vec<(FileName, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.shared.folder)? {
            let entry = entry?;
            files.push((entry.file_name().to_string_lossy().into(), entry.metadata()?.len()));
        }
        Ok(files)
    }

    fn submit(&mut self, lane: Lane, job: u64, ops: Vec<Op>) {
        self.shared.lanes[lane as usize].push((job, ops));
    }

    fn poll(&mut self) -> Option<Completion> {
        self.completions.try_recv().ok().or_else(|| {
            self.shared.woken.swap(false, Ordering::AcqRel).then(|| self.completions.try_recv().ok())?
        })
    }

    fn wait(&mut self) -> Completion {
        let completion = self.completions.recv().expect("disk threads live as long as the disk");
        self.shared.woken.swap(false, Ordering::AcqRel);
        completion
    }

    fn random(&mut self) -> u64 {
        self.entropy.number()
    }
}

impl Drop for FileDisk {
    /// Waits for running jobs, so that the lock outlasts the last write.
    fn drop(&mut self) {
        self.shared.lanes.iter().for_each(JobQueue::close);
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

/// Runs one job. A write and its sync share a descriptor, so that the sync reports the write's errors.
struct Runner<'a> {
    folder: &'a Path,
    inode: Inode,
    open: Option<(FileName, File)>,
}

impl Runner<'_> {
    fn run(mut self, ops: Vec<Op>) -> Outcome {
        ops.iter().try_fold(Bytes::new(), |last, op| {
            self.apply(op, &last).map_err(|error| JobError::new(op, self.explain(error)))
        })
    }

    /// A file is missing only if its folder is there.
    fn explain(&self, error: io::Error) -> io::Error {
        match error.kind() {
            io::ErrorKind::NotFound => self.check_folder().map_or_else(io::Error::other, |()| error),
            _ => error,
        }
    }

    fn path(&self, file: &str) -> PathBuf {
        self.folder.join(file)
    }

    fn writable(&mut self, file: &FileName) -> io::Result<&File> {
        let handle = match self.open.take() {
            Some((name, handle)) if name == *file => handle,
            _ => OpenOptions::new().write(true).open(self.path(file))?,
        };
        Ok(&self.open.insert((file.clone(), handle)).1)
    }

    /// If a disk has been mounted over the folder, a segment made there would spoil that disk's own store. Other
    /// operations fail by themselves, since names are random.
    fn check_folder(&self) -> io::Result<()> {
        match inode_of(&self.folder.metadata()?) == self.inode {
            true => Ok(()),
            false => Err(io::Error::other("another folder has taken the place of the store's")),
        }
    }

    fn apply(&mut self, op: &Op, last_read: &Bytes) -> io::Result<Bytes> {
        match op {
            Op::Create { file, bytes, prewrite } => {
                self.check_folder()?;
                let path = self.path(file);
                let handle = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path)?;
                allocate(&handle, *bytes, *prewrite).inspect_err(|_| drop(fs::remove_file(&path)))?;
                self.open = Some((file.clone(), handle));
            }
            Op::Write { file, offset, data } => self.writable(file)?.write_all_at(data, *offset)?,
            Op::Sync { file } => self.writable(file)?.sync_data()?,
            Op::Uncache { file } => rustix::fs::fadvise(self.writable(file)?, 0, None, Advice::DontNeed)?,
            Op::Read { file, offset, bytes } => {
                return read(&open_to_read(&self.path(file))?, *offset, *bytes);
            }
            Op::Salvage { file, offset, bytes } => {
                return salvage(self.folder, &open_to_read(&self.path(file))?, *offset, *bytes);
            }
            Op::Rename { file, to } => fs::rename(self.path(file), self.path(to))?,
            Op::Remove { file } => match fs::remove_file(self.path(file)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            },
            Op::Wipe { file, from } => wipe(self.writable(file)?, *from)?,
            Op::Shred { file } => {
                match self.writable(file).and_then(|handle| wipe(handle, 0)).map_err(|it| self.explain(it)) {
                    // A file system that needs room for that overwrites nothing in place anyway.
                    Err(error) if lacks_space(&error) => {
                        tracing::error!(%error, file = &**file, "a file is removed without being wiped")
                    }
                    Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                    _ => {}
                }
                self.open = None;
                return self.apply(&Op::Remove { file: file.clone() }, last_read);
            }
            Op::SyncFolder => File::open(self.folder)?.sync_all()?,
            Op::Work(work) => return Ok(work.run(last_read)),
        }
        Ok(Bytes::new())
    }
}

fn allocate(file: &File, bytes: u64, prewrite: bool) -> io::Result<()> {
    if !prewrite && bytes > 0 {
        match rustix::fs::fallocate(file, FallocateFlags::empty(), 0, bytes) {
            Err(Errno::OPNOTSUPP) => {}
            result => return Ok(result?),
        }
    }
    write_zeros(file, 0..bytes)
}
