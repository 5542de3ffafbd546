//! Sends each line of standard input to one device, all in one transaction.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use postern_device::{Client, Options, Outgoing, State};

const PATIENCE: Duration = Duration::from_secs(120);
const VALIDITY: Duration = Duration::from_secs(24 * 3600);

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [home, to @ ..] = &arguments[..] else { bail!("usage: send_backlog HOME NAME") };
    let client = Client::open(Path::new(home), &Options::default())?;
    let text = std::io::read_to_string(std::io::stdin())?;
    let lines = text.lines().map(str::as_bytes);
    let bundles = lines.map(|payload| Outgoing { to, payload, valid_for: VALIDITY, idempotency_key: None });
    let last = client.send_all(&Vec::from_iter(bundles))?.pop().context("there is no line")?;
    let states = client.wait_accepted(last.id, PATIENCE)?;
    ensure!(
        states.iter().all(|to| matches!(to.state, State::Accepted | State::Delivered)),
        "it was not accepted"
    );
    Ok(())
}
