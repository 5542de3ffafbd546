//! Other spellings of `send`, which programs may use. They get none of its further options.

use std::time::Duration;

use crate::{Device, Result, Sent};

#[uniffi::export]
impl Device {
    /// `send` with `mission`.
    #[uniffi::method(default(idempotency_key = None))]
    pub fn send_to_mission(
        &self,
        mission: String,
        payload: Vec<u8>,
        valid_for: Duration,
        idempotency_key: Option<String>,
    ) -> Result<Sent> {
        self.send(
            Vec::new(),
            payload,
            Some(valid_for),
            idempotency_key,
            Some(mission),
            None,
            Vec::new(),
            false,
            None,
        )
    }

    /// `send` with `deadline`.
    #[uniffi::method(default(idempotency_key = None))]
    pub fn send_until(
        &self,
        to: Vec<String>,
        payload: Vec<u8>,
        deadline: u64,
        idempotency_key: Option<String>,
    ) -> Result<Sent> {
        self.send(to, payload, None, idempotency_key, None, Some(deadline), Vec::new(), false, None)
    }

    /// `send` with `mission` and `deadline`.
    #[uniffi::method(default(idempotency_key = None))]
    pub fn send_to_mission_until(
        &self,
        mission: String,
        payload: Vec<u8>,
        deadline: u64,
        idempotency_key: Option<String>,
    ) -> Result<Sent> {
        self.send(
            Vec::new(),
            payload,
            None,
            idempotency_key,
            Some(mission),
            Some(deadline),
            Vec::new(),
            false,
            None,
        )
    }
}
