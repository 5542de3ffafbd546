//! The map, its open transaction, and how both get to and from the files.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use postern_device_core::{Error, Result};

use crate::copies::{Copies, ReadAhead};
use crate::format::{Change, Cipher, HEADER_BYTES, Header, LENGTH_BYTES, Sealed};

/// Longer values stay on the disk.
const SHORT_BYTES_MAX: usize = 4 << 10;
/// No less than a row takes in a compacted log, besides its key and value.
const ROW_BYTES: u64 = 24;
const ROWS_A_FRAME: usize = 256;
/// Less is not worth a compaction.
const GARBAGE_BYTES_MIN: u64 = 256 << 10;
/// With so many free, any bundle fits.
const AMPLE_BYTES: u64 = 64 << 20;

/// A row that only holds space. Every key on a shelf is longer.
const RESERVE_KEY: Bytes = Bytes::new();
const RESERVE_BYTES: usize = 256 << 10;
/// Of the reserve, no bundle gets this much.
const LAST_BYTES: u64 = 48 << 10;
/// A log may grow by this much with no room in sight, since the reserve makes up for that.
const UNTRIED_GROWTH_MAX: u64 = LAST_BYTES / 4;

#[derive(Clone)]
enum Value {
    Short(Bytes),
    Unwritten(Sealed, Bytes),
    Written(Sealed, u64),
}

pub(crate) struct Log {
    copies: Copies,
    cipher: Cipher,
    header: Header,
    end: u64,
    rows: BTreeMap<Bytes, Value>,
    /// What the rows would take in a compacted log.
    live_bytes: u64,
    /// The earlier values of what is not written yet.
    undo: Vec<(Bytes, Option<Value>)>,
    /// In a group of transactions, how much of `undo` is from those that have committed.
    group: Option<usize>,
    commits: BTreeMap<u8, u64>,
    /// A write has found no room, and no ample room has been seen since.
    is_tight: bool,
    /// How far `live_bytes` may rise, if the open transaction has asked.
    live_bytes_max: Option<u64>,
    tried: Tried,
}

/// What the last try for room has found. A try takes many writes, and a device asks often.
#[derive(Default)]
struct Tried {
    /// Both files have reached it.
    size: u64,
    /// And could get no further.
    is_all: bool,
}

impl Log {
    fn new(copies: Copies, cipher: Cipher, header: Header) -> Self {
        let (rows, undo, commits) = Default::default();
        let (end, live_bytes) = (HEADER_BYTES, HEADER_BYTES);
        Self {
            copies,
            cipher,
            header,
            end,
            rows,
            live_bytes,
            undo,
            group: None,
            commits,
            is_tight: false,
            live_bytes_max: None,
            tried: Tried::default(),
        }
    }

    pub(crate) fn create(mut copies: Copies, key: &[u8; 32], label: &[u8]) -> Result<Self> {
        if copies.newest_header()?.is_some() {
            return Err(Error::AlreadyJoined);
        }
        let cipher = Cipher::new(key);
        let header = Header::new(&cipher, 0, label)?;
        for file in [0, 1] {
            copies.write(file, 0, &header.encode()?)?;
            copies.sync(file)?;
        }
        Ok(Self::new(copies, cipher, header))
    }

    pub(crate) fn open(mut copies: Copies, key: &[u8; 32]) -> Result<Self> {
        let (header, cipher) = (copies.newest_header()?.ok_or(Error::NotJoined)?, Cipher::new(key));
        if !header.takes(&cipher) {
            return Err(Error::WrongKey);
        }
        let (sizes, encoded) = (copies.sizes()?, header.encode()?);
        let mut log = Self::new(copies, cipher, header);
        log.replay(sizes)?;
        if !log.copies.ends_at(log.end)? {
            return Err(log.copies.unsound(&format!("both files are damaged at byte {}", log.end)));
        }
        log.copies.read_sound(0..HEADER_BYTES, |bytes| (bytes == encoded).then_some(()))?;
        // On a full disk it can still be read, and the next write tries again.
        log.copies.mend(log.end).ok();
        if log.copies.has_bad_block() && !log.has_value_in_doubt() {
            log.compact().ok();
        }
        Ok(log)
    }

    pub(crate) fn opens_with(&self, key: &[u8; 32]) -> bool {
        self.header.takes(&Cipher::new(key))
    }

    /// Whether compacting would give up a value that a bad block may yet turn out to have whole.
    fn has_value_in_doubt(&mut self) -> bool {
        self.rows.values().any(|value| value.compare(&mut self.copies, &self.cipher) != Ok(true))
    }

    fn replay(&mut self, sizes: [u64; 2]) -> Result<()> {
        let (mut first, mut second) = <(ReadAhead, ReadAhead)>::default();
        // A copy that was cut short can have a frame without the values behind it.
        let have_one_header =
            self.copies.read(0, 0..HEADER_BYTES)? == self.copies.read(1, 0..HEADER_BYTES)?;
        let copied_bytes = if have_one_header { sizes[0].min(sizes[1]) } else { 0 };
        loop {
            let at = self.end;
            let frames = [
                read_frame(&mut first, &mut self.copies, (0, sizes[0]), at)?,
                read_frame(&mut second, &mut self.copies, (1, sizes[1]), at)?,
            ];
            let open = |frame: &[u8]| self.cipher.open_frame(&self.header, at, frame);
            let Some((changes, length)) = self.copies.choose(at, frames, open) else { return Ok(()) };
            let are_alike = frames[0] == frames[1];
            self.end += length;
            for (key, change) in changes {
                let value = place(change, &mut self.end);
                if !are_alike || self.end > copied_bytes {
                    value
                        .iter()
                        .try_for_each(|value| value.compare(&mut self.copies, &self.cipher).map(drop))?;
                }
                self.set(key, value);
            }
        }
    }

    pub(crate) fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>> {
        self.rows.get(key).map(|value| value.read(&mut self.copies, &self.cipher)).transpose()
    }

    pub(crate) fn range(&mut self, keys: Range<Bytes>, limit: usize) -> Result<Vec<Bytes>> {
        let rows = (!keys.is_empty()).then(|| self.rows.range(keys)).into_iter().flatten();
        rows.take(limit).map(|(_, value)| value.read(&mut self.copies, &self.cipher)).collect()
    }

    pub(crate) fn put(&mut self, key: Bytes, value: Vec<u8>) -> Result<()> {
        let value = if value.len() <= SHORT_BYTES_MAX {
            Value::Short(value.into_boxed_slice().into())
        } else {
            let (sealed, bytes) = self.cipher.seal_value(value)?;
            Value::Unwritten(sealed, bytes)
        };
        let before = self.set(key.clone(), Some(value));
        self.undo.push((key, before));
        Ok(())
    }

    pub(crate) fn delete(&mut self, keys: Range<Bytes>) {
        for (key, value) in self.rows.extract_if(keys, |_, _| true) {
            self.live_bytes -= value.row_bytes(&key);
            self.undo.push((key, Some(value)));
        }
    }

    fn set(&mut self, key: Bytes, value: Option<Value>) -> Option<Value> {
        self.live_bytes += value.as_ref().map_or(0, |value| value.row_bytes(&key));
        let before = match value {
            Some(value) => self.rows.insert(key.clone(), value),
            None => self.rows.remove(&key),
        };
        before.inspect(|before| self.live_bytes -= before.row_bytes(&key))
    }

    /// Others may have freed or taken room since the last transaction.
    pub(crate) fn begin(&mut self) {
        self.live_bytes_max = None;
    }

    pub(crate) fn commits_on(&mut self, shelf: u8) -> &mut u64 {
        self.commits.entry(shelf).or_default()
    }

    pub(crate) fn begin_group(&mut self) {
        self.group = Some(0);
    }

    pub(crate) fn end_group(&mut self) {
        self.group = None;
    }

    pub(crate) fn roll_back(&mut self) {
        for (key, before) in self.undo.split_off(self.group.unwrap_or(0)).into_iter().rev() {
            self.set(key, before);
        }
    }

    pub(crate) fn commit(&mut self) -> Result<()> {
        if let Some(committed) = &mut self.group {
            *committed = self.undo.len();
        } else if !self.undo.is_empty() {
            let appended = self.append();
            if appended == Err(Error::DiskFull) {
                self.is_tight = true;
                self.forget_room();
            }
            match appended {
                Err(Error::Io(_)) if self.copies.has_bad_block() => self.rewrite()?,
                Err(Error::DiskFull) if self.may_fit_anew() => self.rewrite()?,
                appended => appended?,
            }
            self.undo.clear();
        }
        Ok(())
    }

    /// The bytes of rows that what is not written yet frees, and adds.
    fn turnover(&self) -> (u64, u64) {
        let firsts = BTreeMap::from_iter(self.undo.iter().rev().map(|(key, before)| (key, before)));
        let bytes = |key, value: Option<&Value>| value.map_or(0, |value| value.row_bytes(key));
        let freed = firsts.iter().map(|(key, before)| bytes(key, before.as_ref())).sum();
        (freed, firsts.keys().map(|key| bytes(key, self.rows.get(*key))).sum())
    }

    /// Whether a new log, with the open transaction in it, is likely to fit in both files. One that fitted only in
    /// the first would stop every later write.
    fn may_fit_anew(&mut self) -> bool {
        let (freed, added) = self.turnover();
        let growth = self.live_bytes.saturating_sub(self.end).min(added.saturating_sub(freed));
        self.live_bytes < self.end
            || freed > added.min(SHORT_BYTES_MAX as u64)
                && (growth <= UNTRIED_GROWTH_MAX || self.free_bytes(growth) == growth)
    }

    fn append(&mut self) -> Result<()> {
        self.copies.mend(self.end)?;
        let changed = BTreeMap::from_iter(self.undo.iter().map(|(key, _)| (key, self.rows.get(key))));
        let changes = Vec::from_iter(
            changed.iter().map(|(key, value)| ((*key).clone(), value.map_or(Change::Deleted, Value::change))),
        );
        let values = Vec::from_iter(changed.values().filter_map(|value| match value {
            Some(Value::Unwritten(_, bytes)) => Some(&bytes[..]),
            _ => None,
        }));
        let frame = self.cipher.seal_frame(&self.header, self.end, &changes)?;
        if let Err(error) = self.copies.append(self.end, &frame, &values) {
            let unsure = |cause| Error::Io(format!("the write may or may not last: {cause}"));
            return Err(self.copies.mend(self.end).map_or_else(unsure, |()| error));
        }
        self.end += frame.len() as u64;
        for (key, change) in changes {
            let value = place(change, &mut self.end);
            self.set(key, value);
        }
        Ok(())
    }

    /// Gives the reserve up once the disk is full, and takes it again when there is room. A device believes only
    /// what it has stored, so without it a full phone would not hear that it is revoked. Only between transactions.
    pub(crate) fn tend_reserve(&mut self) -> Result<()> {
        match (self.is_tight, self.rows.contains_key(&RESERVE_KEY)) {
            _ if self.group.is_some() => return Ok(()),
            (true, true) => self.delete(RESERVE_KEY..Bytes::from_static(&[0])),
            (false, false) => self.put(RESERVE_KEY, vec![0; RESERVE_BYTES])?,
            _ => return Ok(()),
        }
        self.commit().inspect_err(|_| self.roll_back())
    }

    pub(crate) fn is_worth_compacting(&self) -> bool {
        self.group.is_none() && self.end > 2 * self.live_bytes + GARBAGE_BYTES_MIN
    }

    /// Only between transactions.
    pub(crate) fn compact(&mut self) -> Result<()> {
        self.rewrite().and_then(|()| self.copies.mend(self.end))
    }

    /// Replaces the log with the rows as they are.
    fn rewrite(&mut self) -> Result<()> {
        // The file that goes must not have the only sound copy of anything.
        let undone = self.undo.iter().filter_map(|(_, before)| before.as_ref());
        for value in self.rows.values().chain(undone) {
            value.compare(&mut self.copies, &self.cipher)?;
        }
        let header = Header::new(&self.cipher, self.header.generation + 1, &self.header.label)?;
        let file = self.copies.vacate(self.end)?;
        match self.write_rows(file, &header) {
            Ok((rows, end)) => (self.rows, self.end, self.header) = (rows, end, header),
            Err(error) => {
                self.copies.replace(file, self.end)?;
                self.copies.mend(self.end).ok();
                return Err(error);
            }
        }
        // It has committed. No later write does until the second file has followed.
        self.copies.replace(1 - file, self.end).and_then(|()| self.copies.mend(self.end)).ok();
        Ok(())
    }

    /// Returns the rows with their new places, and the new end.
    fn write_rows(&mut self, file: usize, header: &Header) -> Result<(BTreeMap<Bytes, Value>, u64)> {
        let (mut placed, mut end) = (Vec::new(), HEADER_BYTES);
        for rows in Vec::from_iter(&self.rows).chunks(ROWS_A_FRAME) {
            let changes = Vec::from_iter(rows.iter().map(|(key, value)| ((*key).clone(), value.change())));
            let frame = self.cipher.seal_frame(header, end, &changes)?;
            self.copies.write(file, end, &frame)?;
            end += frame.len() as u64;
            for ((key, change), (_, value)) in changes.into_iter().zip(rows) {
                match value {
                    Value::Short(_) => {}
                    Value::Unwritten(_, bytes) => self.copies.write(file, end, bytes)?,
                    Value::Written(sealed, at) => self.copies.copy(*at..at + sealed.length, file, end)?,
                }
                placed.extend(place(change, &mut end).map(|value| (key, value)));
            }
        }
        self.copies.sync(file)?;
        self.copies.write(file, 0, &header.encode()?)?;
        self.copies.sync(file)?;
        Ok((placed.into_iter().collect(), end))
    }

    /// It is tried for beforehand, since a file that ran out of room halfway would leave none for mail.
    pub(crate) fn has_room_for(&mut self, bytes: u64) -> bool {
        let growth = (self.live_bytes + bytes).saturating_sub(self.end);
        self.free_bytes(growth) == growth
    }

    /// It is tried for only once it has run out.
    pub(crate) fn room(&mut self) -> u64 {
        if !self.is_tight {
            return u64::MAX;
        }
        let most = self.live_bytes_max.unwrap_or_else(|| {
            let free = self.free_bytes(AMPLE_BYTES);
            self.is_tight = free < AMPLE_BYTES;
            let (freed, added) = self.turnover();
            // What comes is written once more, when it moves to the history.
            self.end.max(self.live_bytes + freed - added) + free / 2
        });
        self.live_bytes_max.insert(most).saturating_sub(self.live_bytes + LAST_BYTES)
    }

    /// By how much the log can grow, up to `most`.
    fn free_bytes(&mut self, most: u64) -> u64 {
        if !self.tried.is_all && most > self.tried.size.saturating_sub(self.end) {
            let free = self.copies.try_room(self.end, most);
            self.tried = Tried { size: self.end + free, is_all: free < most };
        }
        self.tried.size.saturating_sub(self.end).min(most)
    }

    pub(crate) fn forget_room(&mut self) {
        self.tried = Tried::default();
    }
}

impl Value {
    fn row_bytes(&self, key: &[u8]) -> u64 {
        let length = match self {
            Self::Short(bytes) | Self::Unwritten(_, bytes) => bytes.len() as u64,
            Self::Written(sealed, _) => sealed.length,
        };
        ROW_BYTES + key.len() as u64 + length
    }

    fn change(&self) -> Change {
        match self {
            Self::Short(bytes) => Change::Short(bytes.clone()),
            Self::Unwritten(sealed, _) | Self::Written(sealed, _) => Change::Long(*sealed),
        }
    }

    fn read(&self, copies: &mut Copies, cipher: &Cipher) -> Result<Bytes> {
        let value = match self {
            Self::Short(bytes) => Some(bytes.clone()),
            Self::Unwritten(sealed, bytes) => cipher.open_value(*sealed, bytes),
            Self::Written(sealed, at) => {
                copies.read_sound(*at..at + sealed.length, |bytes| cipher.open_value(*sealed, bytes))?
            }
        };
        value.ok_or_else(|| copies.unsound("a long value is damaged in both files"))
    }

    /// Notes which file lacks it, if they differ. One that is damaged in both is still made alike, unless a read of it
    /// has failed, which may pass. Then it returns false, and writes go on with the files as they are.
    fn compare(&self, copies: &mut Copies, cipher: &Cipher) -> Result<bool> {
        let &Self::Written(sealed, at) = self else { return Ok(true) };
        let range = at..at + sealed.length;
        if copies.read(0, range.clone())? != copies.read(1, range.clone())?
            && copies.read_sound(range.clone(), |bytes| cipher.open_value(sealed, bytes))?.is_none()
        {
            if copies.has_bad_block_in(&range) {
                return Ok(false);
            }
            copies.read_sound(range, |_| Some(()))?;
        }
        Ok(true)
    }
}

/// The value that a change leaves. A long one lies at `end`, which it moves on.
fn place(change: Change, end: &mut u64) -> Option<Value> {
    match change {
        Change::Deleted => None,
        Change::Short(bytes) => Some(Value::Short(bytes)),
        Change::Long(sealed) => Some(Value::Written(sealed, std::mem::replace(end, *end + sealed.length))),
    }
}

fn read_frame<'a>(
    reader: &'a mut ReadAhead,
    copies: &mut Copies,
    file: (usize, u64),
    at: u64,
) -> Result<Option<&'a [u8]>> {
    let length = reader.read(copies, file, at..at + LENGTH_BYTES)?.and_then(|bytes| bytes.try_into().ok());
    let Some(length) = length.map(u32::from_be_bytes) else { return Ok(None) };
    reader.read(copies, file, at..at + LENGTH_BYTES + u64::from(length))
}
