//! The console in headless Chromium.

mod access;
pub(crate) mod driver;
mod health;
mod incident;
mod invites;
pub(crate) mod looks;
mod missions;
mod previews;
mod reports;
