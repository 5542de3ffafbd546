//! For a server with many callers, such as the gateway. [`Device`] describes these calls.

use std::time::Duration;

use postern_wire::BootTime;

use super::Client;
use crate::{Awaiting, BundleId, Consumer, Delivery, Device, Errand, Event, Page, Progress, Result, Served};

impl Client {
    pub fn serve(&self, errands: &[Errand]) -> Result<Vec<Result<Served>>> {
        self.write(|device| device.serve(BootTime::now(), errands))
    }

    pub fn serve_all(&self, errands: &[Errand]) -> Result<Vec<Served>> {
        self.write(|device| device.serve_all(BootTime::now(), errands))
    }

    pub fn end_waits(&self, waits: &mut [(&mut Awaiting, bool)]) -> Result<Vec<Option<Progress>>> {
        self.attempt(self.patience, |device| device.end_waits(waits))
    }

    pub fn progress(&self, id: BundleId) -> Result<Progress> {
        self.attempt(self.patience, |device| device.progress(id))
    }

    pub fn some_deliveries(&self, id: BundleId, first: u64, count: usize) -> Result<Vec<Delivery>> {
        self.attempt(self.patience, |device| device.some_deliveries(id, first, count))
    }

    pub fn queued(&self) -> u64 {
        self.look(Device::queued).unwrap_or_default()
    }

    pub fn sign_once_confirmed(&self) -> Result<()> {
        self.change(|state| state.device.sign_once_confirmed())
    }

    pub fn keep_pace_with_pages(&self) -> Result<()> {
        self.change(|state| state.device.keep_pace_with_pages())
    }

    /// Waits until there are [news](Device::take_news), or their count has grown past `stored`.
    pub fn next_news(&self, stored: u64, timeout: Duration) -> Result<(Vec<Event>, u64)> {
        let news = self.watch(timeout, |state| {
            Ok(Some(state.device.take_news())
                .filter(|(events, count)| !events.is_empty() || *count != stored))
        });
        Ok(news?.unwrap_or((Vec::new(), stored)))
    }

    pub fn read_page(&self, consumer: Option<&str>, after: u64, count: usize) -> Result<Page> {
        self.write(|device| device.read_page(consumer, after, count))
    }

    pub fn confirm_page(&self, consumer: Option<&str>, number: u64) -> Result<()> {
        self.write(|device| device.confirm_page(consumer, number))
    }

    pub fn add_consumers(&self, names: &[String]) -> Result<()> {
        self.write(|device| device.add_consumers(names))
    }

    pub fn remove_consumer(&self, name: &str) -> Result<()> {
        self.write(|device| device.remove_consumer(name))
    }

    pub fn consumers(&self) -> Result<Vec<Consumer>> {
        self.attempt(self.patience, |device| device.consumers(BootTime::now()))
    }
}
