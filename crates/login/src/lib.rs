//! Logs people in to a web page by name, with a token or through OpenID Connect.
//!
//! A [`Register`] in a file says who may log in. A login is a bearer token that the page keeps in memory alone, so the
//! browser stores nothing, and no other site can act with it. `assets/login.js` is the page's side.

mod oidc;
mod pages;
mod register;
mod routes;
mod sessions;

pub use crate::oidc::{Provider, ProviderOptions};
pub use crate::pages::Asset;
pub use crate::register::{Entry, Person, Proof, Register};
pub use crate::routes::router;
pub use crate::sessions::{Logins, SILENCE_MAX, Session};

fn new_secret() -> String {
    postern_wire::Hash(postern_wire::Entropy::from_os().bytes()).to_string()
}
