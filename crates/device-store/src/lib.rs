//! A device's store on a disk: one SQLite file, with side files for long values.

mod block;
mod blocks;
mod disk;
mod first_page;
mod guard;
mod key_files;
mod log;
mod log_format;
mod log_twin;
mod remains;
mod salvage;
mod scattered;
mod side_files;
mod spares;
mod sqlite;
mod survey;
mod table;
mod wipe;

use postern_device_core::store::{KeyBytes, Store, is_payload};
use postern_device_core::{Error, Result};
pub use sqlite::SqliteStore;
use table::failure;
pub use wipe::wipe;
