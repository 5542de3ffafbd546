//! What the commands that serve a page have in common.

use std::io::ErrorKind;

use anyhow::Result;
use postern_http::Server;
use postern_rest::Listen;
use serde_json::json;

use crate::context::Context;
use crate::exit::bad_input;

pub(super) fn bind(listen: &Listen) -> Result<Server> {
    listen.bind().map_err(|it| if it.kind() == ErrorKind::InvalidInput { bad_input(it) } else { it.into() })
}

pub(super) fn announce(what: &str, server: &Server, context: &Context) -> Result<()> {
    let url = server.url()?;
    context.out.result(&json!({ "event": "ready", "url": url }), format!("{what} is ready at {url}"))
}
