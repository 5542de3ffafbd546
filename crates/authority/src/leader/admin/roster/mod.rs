//! Imports and syncs of whole rosters.

pub(super) mod cut_row;
pub(super) mod dead_invites;
pub(super) mod founding;
pub(super) mod leaver_notes;
pub(super) mod listed;
pub(super) mod new_missions;
pub(super) mod newcomers;
pub(super) mod open_end;
pub(super) mod overdue;
pub(super) mod people;
pub(super) mod refusal;
pub(super) mod renaming;
pub(super) mod roster_sync;
pub(super) mod servers;
pub(super) mod slips;
pub(super) mod unusual;
