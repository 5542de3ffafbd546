//! What every request goes through: checks, scopes, dispatch, waiting and paging.

pub(super) mod attempt;
pub(super) mod call;
pub(super) mod check;
pub(super) mod closed;
pub(super) mod custodians;
pub(super) mod dispatch;
pub(super) mod import;
mod in_force;
pub(super) mod job;
pub(super) mod losses;
pub(super) mod pages;
pub(super) mod queue;
pub(super) mod remainders;
pub(super) mod room;
pub(super) mod scope;
