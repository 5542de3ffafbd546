//! Takes a sent bundle's files through a rescue. Each copy that had not ended ends as *unknown*.

use std::collections::BTreeMap;

use crate::records::{
    self, CopyId, Counters, Course, FileCopy, FileCopyId, Records, Remains, SentBundle, SentFile,
};
use crate::{FileState, Result};

pub(super) struct SentFiles {
    number: u64,
    /// Only an unsent bundle's keep their pieces.
    files: Vec<SentFile>,
    /// By the former indexes of the file and the copy. Each with whether its end is unconfirmed.
    copies: BTreeMap<(u16, u32), (FileCopy, bool)>,
}

/// For after the bundle has lost its key, unless it is to be set aside.
pub(super) fn choose(records: &mut Records, remains: &mut Remains, sent: &SentBundle) -> Result<SentFiles> {
    let (bundle, mut copies) = (sent.id(), BTreeMap::new());
    let mut files = remains.read(records, &records::sent_files().id(&bundle.0))?;
    for file in &mut files {
        let Some(staging) = file.staging.take().filter(|_| sent.key.is_some()) else { continue };
        let pieces = records::sealed_pieces().number(staging);
        if remains.under(records, &pieces)?.len() == file.listed.info.pieces() as usize {
            remains.keep(records, &pieces)?;
            file.staging = Some(staging);
        }
    }
    for copy in remains.read(records, &records::file_copies().id(&bundle.0))? {
        let is_unconfirmed = match copy.course {
            Course::Ended(_, end) => records.find_readable(&records::file_outcomes().number(end))?.is_some(),
            _ => false,
        };
        copies.insert((copy.id.file, copy.id.copy.index), (copy, is_unconfirmed));
    }
    Ok(SentFiles { number: sent.number, files, copies })
}

impl SentFiles {
    pub(super) fn count(&self) -> u16 {
        self.files.len() as u16
    }

    pub(super) fn last_end(&self) -> u64 {
        let end = |(copy, _): &(FileCopy, _)| if let Course::Ended(_, end) = copy.course { end } else { 0 };
        self.copies.values().map(end).max().unwrap_or(0)
    }

    pub(super) fn write(&self, records: &mut Records) -> Result<()> {
        (0..).zip(&self.files).try_for_each(|(index, file)| {
            let renumbered = SentFile { index, listed: file.listed.clone(), ..*file };
            records.put(&records::sent_files().id(&file.bundle.0).number(index), &renumbered)
        })
    }

    /// For one copy of the bundle, with its former index.
    pub(super) fn end_copies(
        &self,
        records: &mut Records,
        counters: &mut Counters,
        (former_index, copy): (u32, CopyId),
        name: &str,
    ) -> Result<()> {
        for (index, file) in (0..).zip(&self.files) {
            let id = FileCopyId { number: self.number, file: index, copy };
            // A file that has moved into a lost one's place must not have its end taken for that one's.
            let kept = self.copies.get(&(file.index, former_index)).filter(|_| index == file.index);
            let (mut record, mut is_unconfirmed) = match kept {
                Some((record, is_unconfirmed)) => (FileCopy { id, ..record.clone() }, *is_unconfirmed),
                None => (FileCopy::new(id, name, &file.listed), false),
            };
            if !matches!(record.course, Course::Ended(..)) {
                counters.file_ends += 1;
                (record.course, is_unconfirmed) =
                    (Course::Ended(FileState::Unknown, counters.file_ends), true);
            }
            if is_unconfirmed && let Course::Ended(_, number) = record.course {
                records.put(&records::file_outcomes().number(number), &(number, id))?;
            }
            records.put(&id.key(), &record)?;
        }
        Ok(())
    }
}
