//! What a device stores, and where.

mod layouts;
mod tables;

pub(crate) use layouts::*;
pub use tables::is_payload;
pub(crate) use tables::*;
