//! What a device stores, and where.

mod layouts;
mod sent;
mod tables;

pub(crate) use layouts::*;
pub(crate) use sent::*;
pub use tables::is_payload;
pub(crate) use tables::*;
