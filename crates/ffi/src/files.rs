//! Files, which `send` attaches by their paths.

use std::time::Duration;

use postern_device as device;
pub use postern_device::FileState;

use crate::{Device, Result, bundle_id, list};

#[uniffi::remote(Enum)]
pub enum FileState {
    Queued,
    Accepted,
    Coming,
    Held,
    NoRoom,
    Delivered,
    Declined,
    Unsupported,
    Cancelled,
    Expired,
    Withheld,
    NotMember,
    Damaged,
    Restored,
    Unsent,
    Unknown,
    OverLimit,
}

#[derive(uniffi::Record)]
pub struct FileInfo {
    /// Its sender's text. Show it, and make no path of it.
    pub name: String,
    pub media_type: String,
    pub size: u64,
    pub sha256: String,
}

/// The device keeps it until it is removed, whether or not its bundle is confirmed.
#[derive(uniffi::Record)]
pub struct IncomingFile {
    /// To save or remove it by. Files are numbered apart from the inbox.
    pub number: u64,
    /// The id of the bundle that lists it.
    pub bundle: String,
    pub index: u16,
    pub sender: String,
    pub info: FileInfo,
    pub received_bytes: u64,
    pub state: FileState,
    pub has_ended: bool,
}

/// A sent file's state for one recipient.
#[derive(uniffi::Record)]
pub struct FileDelivery {
    pub bundle: String,
    pub index: u16,
    pub recipient: String,
    pub info: FileInfo,
    pub accepted_bytes: u64,
    pub received_bytes: u64,
    pub state: FileState,
    /// For an end: the number to confirm it by.
    pub outcome: Option<u64>,
}

#[uniffi::export]
impl Device {
    /// Connects if need be, and waits until none of the bundle's files is queued for any recipient, or the time is over.
    pub fn wait_files_accepted(&self, id: String, timeout: Duration) -> Result<Vec<FileDelivery>> {
        Ok(list(self.call(|client| client.wait_files_accepted(bundle_id(&id)?, timeout))?))
    }

    /// The state of a sent bundle's files, by file and then by recipient.
    pub fn file_deliveries(&self, id: String) -> Result<Vec<FileDelivery>> {
        Ok(list(self.call(|client| client.file_deliveries(bundle_id(&id)?))?))
    }

    /// The sent files that have not ended, or whose ends are not confirmed, oldest first.
    pub fn sent_files(&self) -> Result<Vec<FileDelivery>> {
        Ok(list(self.call(device::Client::sent_files)?))
    }

    /// Stops the ends with these `outcome` numbers from coming again.
    pub fn confirm_file_outcomes(&self, numbers: Vec<u64>) -> Result<()> {
        self.call(|client| client.confirm_file_outcomes(&numbers))
    }

    /// All that received bundles have listed and that are not removed, oldest first.
    pub fn files(&self) -> Result<Vec<IncomingFile>> {
        Ok(list(self.call(device::Client::files)?))
    }

    /// While they are put off, files wait at the relays and bundles come as ever. They are not at each start.
    pub fn put_files_off(&self, is_put_off: bool) -> Result<()> {
        self.call(|client| client.put_files_off(is_put_off))
    }

    /// Copies a delivered file to that path, where it appears whole or not at all, and replaces what is there.
    pub fn save_file(&self, number: u64, path: String) -> Result<()> {
        self.call(|client| client.save_file(number, path.as_ref()))
    }

    /// Erases a received file. One that is still coming is declined, and its sender is told so.
    pub fn remove_file(&self, number: u64) -> Result<()> {
        self.call(|client| client.remove_file(number))
    }
}

impl From<device::FileInfo> for FileInfo {
    fn from(device::FileInfo { name, media_type, bytes, sha256 }: device::FileInfo) -> Self {
        Self { name, media_type, size: bytes, sha256: sha256.to_string() }
    }
}

impl From<device::IncomingFile> for IncomingFile {
    fn from(file: device::IncomingFile) -> Self {
        let device::IncomingFile { number, bundle, index, from, info, received_bytes, state, .. } = file;
        let (bundle, has_ended) = (bundle.to_string(), state.is_end());
        Self { number, bundle, index, sender: from, info: info.into(), received_bytes, state, has_ended }
    }
}

impl From<device::FileDelivery> for FileDelivery {
    fn from(file: device::FileDelivery) -> Self {
        let device::FileDelivery { bundle, index, to, info, accepted_bytes, received_bytes, state, outcome } =
            file;
        let (bundle, info) = (bundle.to_string(), info.into());
        Self { bundle, index, recipient: to, info, accepted_bytes, received_bytes, state, outcome }
    }
}
