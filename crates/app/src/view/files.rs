//! What the page shows of photos and files.

use std::collections::{BTreeMap, BTreeSet};

use postern_device_core::{Device, FileState, Result};
use postern_wire::BundleId;
use serde::Serialize;

use super::Fate;
use crate::history::{History, Recipient};

#[derive(Clone, PartialEq, Default, Serialize)]
pub(super) struct ShownFile {
    /// For one that is sent, `queued` while it is going out.
    pub state: &'static str,
    pub done_bytes: u64,
    /// The recipients who have not got it, or may not have.
    pub fates: Vec<Fate>,
}

/// A sent file's state for one recipient, and the bytes that relays have.
type Progress = (&'static str, u64);

pub(super) struct Files<'a> {
    arrived: &'a BTreeMap<u64, u64>,
    wanted: BTreeSet<u64>,
    /// By bundle and recipient, and then by the file's place.
    going: BTreeMap<(BundleId, String), Vec<Option<Progress>>>,
}

impl<'a> Files<'a> {
    pub(super) fn new(
        device: &mut Device,
        history: &mut History,
        arrived: &'a BTreeMap<u64, u64>,
    ) -> Result<Self> {
        let mut going = BTreeMap::<_, Vec<_>>::new();
        for file in device.sent_files()? {
            let (files, index) = (going.entry((file.bundle, file.to)).or_default(), usize::from(file.index));
            files.resize(files.len().max(index + 1), None);
            files[index] = Some((file.state.code(), file.accepted_bytes));
        }
        Ok(Self { arrived, wanted: history.wanted_files()?, going })
    }

    /// The bundles and recipients for which relays lack some file.
    pub(super) fn queued(&self) -> impl Iterator<Item = &(BundleId, String)> {
        let is_queued = |(state, _): &Progress| *state == FileState::Queued.code();
        self.going
            .iter()
            .filter(move |(_, files)| files.iter().flatten().any(is_queued))
            .map(|(copy, _)| copy)
    }

    pub(super) fn sent<'c>(&self, id: BundleId, copy: &'c Recipient, index: usize) -> (&'c str, u64) {
        let end = copy.file_ends.get(index).and_then(|end| Some((end.as_deref()?, 0)));
        end.or_else(|| *self.going.get(&(id, copy.to.clone()))?.get(index)?).unwrap_or(("unknown", 0))
    }

    pub(super) fn received(&self, device: &mut Device, number: u64) -> Result<ShownFile> {
        let Some(file) = device.file(number)? else {
            return Ok(ShownFile { state: "removed", ..ShownFile::default() });
        };
        let is_put_off = !file.state.is_end() && !self.wanted.contains(&number);
        Ok(ShownFile {
            state: if is_put_off { "put_off" } else { file.state.code() },
            done_bytes: file.received_bytes.max(self.arrived.get(&number).copied().unwrap_or(0)),
            fates: Vec::new(),
        })
    }
}
