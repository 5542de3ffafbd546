//! An operator's side of Postern: the admin client, and the files and times that operators write.

mod budget;
mod client;
mod date;
mod devices;
mod duration;
mod keeping;
mod lists;
mod name;
mod profile;
mod release;
mod rosters;
pub mod sheet;
mod tasks;

pub use budget::Budget;
pub use client::Client;
pub use date::{DateOrder, authority_time, parse_date, parse_lone_date};
pub use devices::{AppAddress, check_same_fate, replaced_already};
pub use duration::{millis, parse_duration};
pub use lists::Settled;
pub use name::normal_name;
pub use postern_admin::Answer;
pub use profile::{Contact, Profile};
pub use release::check_floor;
pub use rosters::{Appointed, Leads, check_none_kept_out};
pub use tasks::{EMPTY_SYNC, NO_LEADER, NOTHING_TO_DO, new_request_id};
