//! The console in headless Chromium.

mod access;
mod driver;
mod health;
mod incident;
mod invites;
mod looks;
mod previews;
mod reports;
