//! What a device stores, and where.

mod layouts;
mod tables;

pub(crate) use layouts::*;
pub(crate) use tables::*;
