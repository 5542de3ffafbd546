//! What a device stores, and where.

mod files;
mod layouts;
mod remains;
mod sent;
mod tables;

pub(crate) use files::*;
pub(crate) use layouts::*;
pub(crate) use remains::Remains;
pub(crate) use sent::*;
pub(crate) use tables::*;
pub use tables::{FLEETING_TABLES, SCATTERED_TABLES, is_payload, is_piece_of_file};
