//! What a restore keeps of the data that it replaces: the restrictions for which deliveries were to stay closed.
//!
//! Any node's backup may begin the new history, also that of one which was wiped. So each keeps its own beside the
//! backup, and tells the others.

use std::fs::File;
use std::io::{self, BufReader};
use std::path::Path;

use postern_authority::{Marks, Reach};
use postern_wire::PublicKey;
use serde::{Deserialize, Serialize};

use super::files::{BACKUP, LEGACY, SNAPSHOT, draft, publish};
use super::log_file::{self, Log};
use super::record::{read_format, read_value, write_format, write_value};
use super::snapshot_file;
use crate::types::LogId;

const FORMAT: &str = "Postern authority held-up restrictions";
const VERSION: u32 = 1;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Legacy {
    marks: Marks,
    /// The last checkpoint and entry of the log that had them.
    end: Option<(u64, LogId)>,
}

impl Legacy {
    /// From as much as can be read, since damage is a reason to restore.
    pub(super) fn of_data(data: &Path, root: PublicKey) -> Self {
        let load = |name| snapshot_file::load(File::open(data.join(name))?, root);
        if data.join(BACKUP).exists() {
            let own = || Marks::of(load(BACKUP).ok().map(|(_, state)| state).as_ref(), []);
            return Self::read(data).unwrap_or_else(|| Self { marks: own(), end: None });
        }
        let ((meta, state), mut log) = (load(SNAPSHOT).ok().unzip(), Log::default());
        let _ = log_file::read(data, &mut log);
        let commands = log.commands_after(meta.and_then(|meta| meta.last_log_id));
        let reach =
            commands.iter().try_fold(state.as_ref().map(|it| it.reach()).unwrap_or_default(), Reach::after);
        let end = reach.ok().map(|it| it.checkpoint).zip(log.position().last);
        Self { marks: Marks::of(state.as_ref(), &commands), end }
    }

    pub(crate) fn read(data: &Path) -> Option<Self> {
        let mut file = BufReader::new(File::open(data.join(LEGACY)).ok()?);
        read_format(&mut file, FORMAT, VERSION).and_then(|()| read_value(&mut file)).ok()?
    }

    pub(super) fn write(&self, data: &Path) -> io::Result<()> {
        let draft = draft(data)?;
        write_format(&mut draft.as_file(), FORMAT, VERSION)?;
        write_value(&mut draft.as_file(), self)?;
        draft.as_file().sync_data()?;
        publish(draft, data, LEGACY).map(drop)
    }

    /// All nodes' marks. A log that another has gone on from, and given leases since, has only settled ones.
    pub(crate) fn gather(all: &[Self]) -> Marks {
        let is_passed = |(checkpoint, last): (u64, LogId)| {
            all.iter().filter_map(|other| other.end).any(|end| end.0 > checkpoint && end.1 > last)
        };
        let mut marks = Marks::default();
        all.iter().filter(|it| !it.end.is_some_and(is_passed)).for_each(|it| marks.extend(&it.marks));
        marks
    }
}
