//! The promises and the known kinds of failure, on clusters of real processes.
//! A sends; B and C receive. A failed test leaves its folder, with every node's log, in `target/tmp`.

mod admission;
mod applications;
mod budgets;
mod client;
mod custody;
mod devices;
mod eavesdroppers;
mod floods;
mod limits;
mod load;
mod overload;
mod revocation;
mod secrecy;
mod strangers;
mod support;
mod time;
