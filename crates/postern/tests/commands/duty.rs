//! `postern desk`, with a real gateway and real relays.

mod faults;
mod logins;
mod page;
pub(crate) mod post;
mod provider;
mod shift;
