//! The WebAssembly module's one export. All passes through WASI's streams and files, so no pointer crosses.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, Read, Write};

use bytes::Bytes;
use postern_app_store::Files;

use crate::Engine;

thread_local!(static ENGINE: RefCell<Engine> = Engine::new(Box::new(open_files)).into());

fn open_files() -> io::Result<Files> {
    let open = |path| File::options().read(true).write(true).open(path);
    Ok([Box::new(open("/0")?), Box::new(open("/1")?)])
}

/// Reads a [`Turn`](crate::Turn) from standard input, and writes its [`Outcome`](crate::Outcome) to standard output.
/// Each is a line of JSON, and then its bytes.
#[cfg_attr(
    target_family = "wasm",
    expect(unsafe_code, reason = "it only names the export: see postern-sys"),
    unsafe(no_mangle)
)]
pub extern "C" fn postern_turn() {
    serve().expect("the worker and the module are built together");
}

fn serve() -> io::Result<()> {
    let (mut line, mut bytes) = (String::new(), Vec::new());
    io::stdin().read_line(&mut line)?;
    io::stdin().read_to_end(&mut bytes)?;
    let turn = serde_json::from_str(&line)?;
    let outcome = ENGINE.with_borrow_mut(|engine| engine.turn(turn, Bytes::from(bytes)));
    let mut out = io::stdout().lock();
    for part in [&serde_json::to_vec(&outcome)?[..], b"\n", &outcome.bytes] {
        out.write_all(part)?;
    }
    out.flush()
}
