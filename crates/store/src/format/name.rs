//! Whatever a whole file depends on is in its name, where damage to the contents cannot reach it.

use std::sync::Arc;

use crate::SegmentId;

pub type FileName = Arc<str>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stem {
    pub id: SegmentId,
    /// Secret and random, though the files of one line or run share its upper half. It seeds the checks, so that
    /// neither what a recycled file held before nor bytes chosen by a user can pass for a record.
    pub salt: u64,
    /// In the journal, the length of the file before its first record. In a run, where its last record ends. Either
    /// exposes a lost end.
    pub capacity: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Name {
    Format(u32),
    Log(Stem),
    Index(Stem),
    Spare(u64),
    /// A file that is not complete yet.
    Draft(u64),
}

impl Name {
    pub(crate) fn file(self) -> FileName {
        let stem = |stem: Stem| format!("{:010}-{:016x}-{}", stem.id.0, stem.salt, stem.capacity);
        match self {
            Self::Format(version) => format!("{version}.format"),
            Self::Log(log) => stem(log) + ".log",
            Self::Index(log) => stem(log) + ".index",
            Self::Spare(number) => format!("{number:016x}.spare"),
            Self::Draft(number) => format!("{number:016x}.draft"),
        }
        .into()
    }

    /// `None` for a file that is not the store's.
    pub(crate) fn parse(file: &str) -> Option<Self> {
        let hex = |text| u64::from_str_radix(text, 16).ok();
        let (base, kind) = file.split_once('.')?;
        let stem = || {
            let mut fields = base.split('-');
            Some(Stem {
                id: SegmentId::parse(fields.next()?)?,
                salt: hex(fields.next()?)?,
                capacity: fields.next()?.parse().ok()?,
            })
        };
        let name = match kind {
            "format" => Self::Format(base.parse().ok()?),
            "log" => Self::Log(stem()?),
            "index" => Self::Index(stem()?),
            "spare" => Self::Spare(hex(base)?),
            "draft" => Self::Draft(hex(base)?),
            _ => return None,
        };
        (*name.file() == *file).then_some(name)
    }
}
