//! A device for the terminal and for scripts, on the library that apps use.

pub(crate) mod app;
pub(crate) mod cancel;
pub(crate) mod confirm;
pub(crate) mod consumers;
pub(crate) mod contacts;
pub(crate) mod deliveries;
pub(crate) mod desk;
mod draft;
pub(crate) mod files;
pub(crate) mod gateway;
pub(crate) mod join;
mod log_file;
pub(crate) mod outbox;
pub(crate) mod prepare;
mod reader;
pub(crate) mod recv;
pub(crate) mod resend;
mod saver;
pub(crate) mod send;
mod sent_files;
mod serving;
pub(crate) mod settings;
pub(crate) mod unsent;
pub(crate) mod wipe;
mod words;

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use postern_device::{Client, Error, Options, State, Tunnel};

use crate::context::Context;
use crate::exit::bad_input;
use crate::files::read_some;

/// Far more than a key with white space around it.
const KEY_FILE_BYTES_MAX: usize = 1 << 10;
/// Even with `--timeout 0`, another process gets this long to finish a write.
const PATIENCE_MIN: Duration = Duration::from_secs(2);
const STILL_QUEUED: &str =
    "Earlier bundles or files are still queued. They go on with the next send or recv.";

fn open(context: &Context) -> Result<Client> {
    let home = context.home()?;
    let patience = context.timeout().max(PATIENCE_MIN);
    Client::open_with_patience(home, &options(context)?, patience).map_err(|it| naming(it, home, context))
}

/// Adds the files that a failure to open the store is about.
fn naming(error: Error, home: &Path, context: &Context) -> anyhow::Error {
    let key = match &context.store_key_file {
        _ if error != Error::WrongKey => String::new(),
        Some(key) => format!(", opened with the key in {}", key.display()),
        None => ", opened without --store-key-file".into(),
    };
    anyhow::Error::new(error).context(format!("{}{key}", home.display()))
}

fn options(context: &Context) -> Result<Options> {
    // Parsed here, since the parser of options would repeat the password in its complaint.
    let proxy = context.proxy.as_deref().filter(|url| !url.is_empty()).map(str::parse).transpose();
    let tunnel = Tunnel { wss: context.wss, proxy: proxy.map_err(bad_input)? };
    // A tunnel fails for reasons that the user can mend, such as a wrong password.
    if (tunnel.wss || tunnel.proxy.is_some()) && !context.out.json {
        crate::nodes::start_logging();
    }
    let store_key = context.store_key_file.as_deref().map(read_store_key).transpose()?;
    Ok(Options { store_key, tunnel, ..Options::default() })
}

fn read_store_key(path: &Path) -> Result<[u8; 32]> {
    if path == "-" {
        return Err(bad_input("standard input is for invites and payloads; name a file for the store key"));
    }
    let bytes = read_some(path, KEY_FILE_BYTES_MAX)?;
    let key = bytes[..].try_into().ok().or_else(|| hex::FromHex::from_hex(bytes.trim_ascii()).ok());
    let unreadable = || bad_input(format!("{} must hold 32 bytes, or 64 hexadecimal digits", path.display()));
    key.ok_or_else(unreadable)
}

/// Why a copy in this state does not reach its recipient, for good or at present.
fn failure(state: State) -> Option<&'static str> {
    match state {
        State::Queued | State::Accepted | State::Delivered => None,
        State::Held => Some("nothing permits the edge at present; relays keep it until it expires"),
        State::NotMember => Some("the recipient or this device has left the mission"),
        State::Expired => Some("it has expired"),
        State::Withheld => Some("the edge has ended, or one of its devices is revoked"),
        State::RecipientReplaced => Some("the name now belongs to another phone; send it again"),
        State::Unopenable => Some("the recipient could not open it"),
        State::Unknown => {
            Some("it may have been delivered, or may yet be; cancel it before you send it again")
        }
        State::Cancelled => Some("it was cancelled"),
        State::Superseded => Some("a later bundle with the same --latest key has replaced it"),
        State::NoGrant => Some("no grant leads to that name"),
        State::InDoubt => Some(
            "it may be from before a revocation, be too old or come out of order, so it is not sent; send it anew with \
             `postern resend`",
        ),
    }
}
