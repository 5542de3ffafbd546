use std::io;
use std::time::Duration;

use anyhow::{Context as _, Result};
use postern_admin::ErrorKind;
use postern_console::Console;
use postern_operator::AppAddress;
use rustix::event::{PollFd, PollFlags, poll};
use serde_json::json;

use crate::context::Context;

const BACKGROUND_PAUSE: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub(crate) struct Options {
    /// The port on 127.0.0.1 [default: any free one]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
    /// Show invites as links to the web app at this address
    #[arg(long, value_name = "URL")]
    app: Option<AppAddress>,
}

pub(crate) fn run(Options { port, app }: Options, context: &Context) -> Result<()> {
    let (mut admin, out) = (context.admin()?, context.out);
    // An authority that is down is worth watching. A key that it refuses is no use.
    admin.set_timeout(Duration::from_secs(2));
    match admin.status() {
        Err(error) if error.kind != ErrorKind::Unavailable => return Err(error.into()),
        _ => {}
    }
    let console = Console::bind(admin.profile().clone(), port, app)
        .with_context(|| format!("listening on port {port}"))?;
    let links = console.links();
    let show_link = move || {
        let url = links.issue();
        out.result(&json!({"url": url}), &url)
    };
    show_link()?;
    let again =
        if is_in_background() { "For another, run `fg` and press Enter" } else { "Press Enter for another" };
    out.hint(format!("The link works once, within 10 minutes. {again}. Ctrl-C stops the console."));
    std::thread::spawn(move || while await_enter() && show_link().is_ok() {});
    Ok(console.run()?)
}

fn is_in_background() -> bool {
    rustix::termios::tcgetpgrp(io::stdin()).is_ok_and(|group| group != rustix::process::getpgrp())
}

/// False once the input has ended. Reading its terminal would stop a job that is in the background.
fn await_enter() -> bool {
    let (stdin, mut byte) = (io::stdin(), [0]);
    while byte != *b"\n" {
        let mut input = [PollFd::new(&stdin, PollFlags::IN)];
        if poll(&mut input, None).is_err() || is_in_background() {
            std::thread::sleep(BACKGROUND_PAUSE);
        } else if rustix::io::read(&stdin, &mut byte) != Ok(1) {
            return false;
        }
    }
    true
}
