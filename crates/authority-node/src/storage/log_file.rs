//! The log file is a series of changes. Reading it applies them in order.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{self, BufReader, BufWriter, ErrorKind, Seek, SeekFrom, Write};
use std::path::Path;

use openraft::EntryPayload;
use postern_authority::Command;
use serde::{Deserialize, Serialize};

use super::files::{LOG, draft, publish};
use super::record::{damaged, read_format, read_value, write_format, write_value};
use crate::types::{Entry, LogId, Proposal, Vote};

const FORMAT: &str = "Postern authority log";
const VERSION: u32 = 1;

/// How far a node has come. On a disk that forgets nothing, it does not go back.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
}

impl Position {
    pub(crate) fn is_behind(&self, other: &Self) -> bool {
        self.vote < other.vote || self.last < other.last
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Change {
    Append(Entry),
    /// Drops the entries after this one.
    Truncate(Option<LogId>),
    /// Drops the entries up to this one.
    Purge(LogId),
    Vote(Vote),
    Rejoining(bool),
    Remember {
        node: u64,
        position: Position,
    },
}

#[derive(Clone, Default)]
pub(super) struct Log {
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    pub entries: VecDeque<Entry>,
    /// This node may have forgotten promises, and has not caught up since.
    pub rejoining: bool,
    /// How far the other nodes had come.
    pub remembered: BTreeMap<u64, Position>,
}

impl Log {
    pub(super) fn apply(&mut self, change: Change) -> io::Result<()> {
        match change {
            Change::Append(entry) => {
                if self.entries.back().is_some_and(|last| last.log_id.index + 1 != entry.log_id.index) {
                    return Err(damaged("its entries are not consecutive"));
                }
                self.entries.push_back(entry);
            }
            Change::Truncate(last) => {
                self.entries.truncate(last.map_or(0, |last| self.offset(last.index + 1)))
            }
            Change::Purge(last) => {
                self.entries.drain(..self.offset(last.index + 1));
                self.purged = self.purged.max(Some(last));
            }
            Change::Vote(vote) => self.vote = Some(vote),
            Change::Rejoining(rejoining) => self.rejoining = rejoining,
            Change::Remember { node, position } => drop(self.remembered.insert(node, position)),
        }
        Ok(())
    }

    /// How many of the entries are before `index`.
    pub(super) fn offset(&self, index: u64) -> usize {
        self.entries.partition_point(|entry| entry.log_id.index < index)
    }

    pub(super) fn id_at(&self, index: u64) -> Option<LogId> {
        let held = self.entries.get(self.offset(index)).map(|entry| entry.log_id);
        [held, self.purged].into_iter().flatten().find(|id| id.index == index)
    }

    pub(super) fn commands_after(&self, id: Option<LogId>) -> Vec<Command> {
        let command = |entry: &Entry| match &entry.payload {
            EntryPayload::Normal(Proposal(command)) => Some(command.clone()),
            _ => None,
        };
        self.entries.range(id.map_or(0, |id| self.offset(id.index + 1))..).filter_map(command).collect()
    }

    pub(super) fn position(&self) -> Position {
        Position { vote: self.vote, last: self.entries.back().map(|entry| entry.log_id).or(self.purged) }
    }

    fn changes(&self) -> impl Iterator<Item = Change> {
        let remembered = self
            .remembered
            .iter()
            .map(|(node, position)| Change::Remember { node: *node, position: *position });
        let start = [
            Some(Change::Rejoining(self.rejoining)),
            self.vote.map(Change::Vote),
            self.purged.map(Change::Purge),
        ];
        start.into_iter().flatten().chain(remembered).chain(self.entries.iter().cloned().map(Change::Append))
    }
}

/// On an error, `log` holds all that came before it.
pub(super) fn read(data: &Path, log: &mut Log) -> io::Result<()> {
    // The first change clears this, unless the file was cut before it.
    *log = Log { rejoining: true, ..Log::default() };
    let mut file = open_at_changes(data)?;
    while let Some(change) = read_value(&mut file)? {
        log.apply(change)?;
    }
    Ok(())
}

fn open_at_changes(data: &Path) -> io::Result<BufReader<File>> {
    let mut file = BufReader::new(File::open(data.join(LOG))?);
    read_format(&mut file, FORMAT, VERSION)?;
    Ok(file)
}

/// What the file holds before any torn or damaged record, and where that ends.
fn read_sound_part(data: &Path) -> io::Result<(Log, u64)> {
    let (mut file, mut log) = (open_at_changes(data)?, Log::default());
    loop {
        let end = file.stream_position()?;
        match read_value(&mut file).and_then(|change| change.map(|change| log.apply(change)).transpose()) {
            Ok(Some(())) => {}
            Err(error) if !matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::InvalidData) => {
                return Err(error);
            }
            _ => return Ok((log, end)),
        }
    }
}

/// Writes the file anew in one step, and returns it for [`append`].
pub(super) fn replace(data: &Path, log: &Log) -> io::Result<File> {
    let draft = draft(data)?;
    write_format(&mut draft.as_file(), FORMAT, VERSION)?;
    append(draft.as_file(), log.changes())?;
    publish(draft, data, LOG)
}

/// In place of [`replace`], if the sound part of the file holds just `log`.
///
/// The rest is overwritten with changes that change nothing. To cut it off would free the reserve, perhaps for good.
pub(super) fn reopen(data: &Path, log: &Log) -> Option<File> {
    let outline = |log: &Log| (log.position(), log.purged, log.entries.len());
    let (_, end) = read_sound_part(data).ok().filter(|(found, _)| outline(found) == outline(log))?;
    let mut file = File::options().write(true).open(data.join(LOG)).ok()?;
    let mut filler = Vec::new();
    write_value(&mut filler, &Change::Rejoining(log.rejoining)).ok()?;
    let unsound_bytes = file.metadata().ok()?.len().saturating_sub(end) as usize;
    file.seek(SeekFrom::Start(end)).ok()?;
    file.write_all(&filler.repeat(unsound_bytes / filler.len() + 1)).ok()?;
    file.sync_data().ok().map(|()| file)
}

/// The changes are on the disk when this returns.
pub(super) fn append(file: &File, changes: impl IntoIterator<Item = Change>) -> io::Result<()> {
    let mut buffer = BufWriter::with_capacity(1 << 16, file);
    changes.into_iter().try_for_each(|change| write_value(&mut buffer, &change))?;
    buffer.flush()?;
    file.sync_data()
}
