//! A client that any thread may close while others are in a call.

use std::sync::{PoisonError, RwLock};

use postern_device::{self as device, Client};
use postern_sys::Process;

use crate::Result;

pub(crate) struct Handle {
    client: RwLock<Option<Client>>,
    /// In a forked child, a thread that is not there may hold the lock for good.
    opener: Process,
}

impl Handle {
    pub(crate) fn new(client: Client) -> Self {
        Self { client: RwLock::new(Some(client)), opener: Process::current() }
    }

    pub(crate) fn has_forked(&self) -> bool {
        self.opener.has_forked()
    }

    pub(crate) fn call<T>(&self, call: impl FnOnce(&Client) -> device::Result<T>) -> Result<T> {
        if self.has_forked() {
            return Err(device::Error::Forked.into());
        }
        let client = self.client.read().unwrap_or_else(PoisonError::into_inner);
        Ok(call(client.as_ref().ok_or(device::Error::Closed)?)?)
    }

    /// For a call that cannot fail.
    pub(crate) fn tell(&self, call: fn(&Client)) -> Result<()> {
        self.call(|client| {
            call(client);
            Ok(())
        })
    }

    pub(crate) fn close(&self) {
        // A call that waits holds the lock, so it has to be ended first.
        if self.tell(Client::stop).is_ok() {
            *self.client.write().unwrap_or_else(PoisonError::into_inner) = None;
        }
    }
}
