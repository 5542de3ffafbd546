//! The dispatch server's process, and the threads that read from it into ledgers.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::ValueEnum;
use postern_device::{Client, Event, Options};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::ledger::{Ledger, Report};

const PYTHON_READER: &str = include_str!("reader.py");

#[derive(Clone, Copy, PartialEq, ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Interface {
    Gateway,
    Library,
    Python,
    Recv,
}

pub(crate) struct Server {
    pub(crate) interface: Interface,
    pub(crate) postern: PathBuf,
    pub(crate) python: PathBuf,
    pub(crate) home: PathBuf,
    pub(crate) address: SocketAddr,
    pub(crate) consumers: Vec<Arc<Consumer>>,
    pub(crate) running: Option<Running>,
}

#[derive(Default)]
pub(crate) struct Consumer {
    pub(crate) name: Option<String>,
    ledger: Mutex<Ledger>,
    /// It takes no more events a second, unless this is 0.
    pub(crate) pace: AtomicU64,
    pub(crate) is_stalled: AtomicBool,
    /// It dies once, between storing a page and confirming it.
    pub(crate) is_to_die: AtomicBool,
}

pub(crate) struct Running {
    child: Child,
    is_over: Arc<AtomicBool>,
    readers: Vec<JoinHandle<Result<()>>>,
}

#[derive(Default, Clone, Copy)]
pub(crate) struct Usage {
    pub(crate) cpu_seconds: f64,
    pub(crate) written_bytes: f64,
    pub(crate) peak_bytes: f64,
}

/// As the gateway and `recv --json` give it.
#[derive(Serialize, Deserialize)]
struct Line<'a> {
    event: &'a str,
    number: Option<u64>,
    #[serde(default)]
    from: &'a str,
    #[serde(default)]
    seq: u64,
    #[serde(default)]
    payload_base64: &'a str,
    #[serde(default)]
    urgent: bool,
    reason: Option<&'a str>,
}

#[derive(Deserialize)]
struct Page<'a> {
    #[serde(borrow)]
    events: Vec<Line<'a>>,
}

impl Server {
    pub(crate) fn start(&mut self) -> Result<()> {
        let lines = self.home.with_file_name("lines.jsonl");
        let stdout =
            if self.interface == Interface::Recv { File::create(&lines)?.into() } else { Stdio::piped() };
        let mut child = self.command()?.stdout(stdout).spawn().context("starting the server")?;
        let output: Box<dyn Read + Send> = match child.stdout.take() {
            Some(pipe) => Box::new(pipe),
            None => Box::new(File::open(lines)?),
        };
        let mut output = BufReader::with_capacity(1 << 20, output);
        let running = self.running.insert(Running { child, is_over: Arc::default(), readers: Vec::new() });
        if self.interface != Interface::Gateway {
            let (consumer, is_over) = (self.consumers[0].clone(), running.is_over.clone());
            running.readers.push(thread::spawn(move || consumer.read_lines(output, &is_over)));
            return Ok(());
        }
        ensure!(output.read_line(&mut String::new())? > 0, "the gateway has not started");
        for consumer in &self.consumers {
            let (consumer, address, is_over) = (consumer.clone(), self.address, running.is_over.clone());
            running.readers.push(thread::spawn(move || consumer.read_pages(address, &is_over)));
        }
        Ok(())
    }

    fn command(&self) -> Result<Command> {
        let mut command = Command::new(match self.interface {
            Interface::Gateway | Interface::Recv => self.postern.clone(),
            Interface::Python => self.python.clone(),
            Interface::Library => std::env::current_exe()?,
        });
        match self.interface {
            Interface::Library => command.arg("--print-from").arg(&self.home),
            Interface::Python => command.args(["-c", PYTHON_READER]).arg(&self.home),
            Interface::Recv => command.args(["--json", "recv", "--follow"]),
            Interface::Gateway => {
                let tokens = self.home.with_file_name("tokens");
                if !tokens.exists() {
                    postern_net::write_secret(&tokens, b"secret")?;
                }
                let names = self.consumers.iter().filter_map(|it| it.name.as_deref());
                command.args(["--json", "gateway", "--listen", &self.address.to_string(), "--token-file"]);
                command.arg(tokens).args(names.flat_map(|name| ["--consumer", name]))
            }
        };
        command.env("POSTERN_HOME", &self.home);
        Ok(command)
    }

    /// With SIGKILL. It fails if a reader has met a wrong event.
    pub(crate) fn kill(&mut self) -> Result<()> {
        let Some(mut running) = self.running.take() else { return Ok(()) };
        let readers = std::mem::take(&mut running.readers);
        drop(running);
        readers.into_iter().try_for_each(|reader| reader.join().expect("no reader panics"))
    }

    pub(crate) fn check(&mut self) -> Result<()> {
        if self.running.as_ref().is_some_and(|it| it.readers.iter().any(JoinHandle::is_finished)) {
            self.kill()?;
            bail!("the server has ended");
        }
        Ok(())
    }

    pub(crate) fn pid(&self) -> Option<u32> {
        self.running.as_ref().map(|it| it.child.id())
    }

    pub(crate) fn usage(&self) -> Usage {
        let read = |file| std::fs::read_to_string(format!("/proc/{}/{file}", self.pid()?)).ok();
        let number = |text: &str| text.split_whitespace().next()?.parse::<f64>().ok();
        let field = |file, name| number(read(file)?.split_once(name)?.1);
        let ticks = read("stat").map(|stat| stat.split(' ').skip(13).take(2).filter_map(number).sum::<f64>());
        Usage {
            cpu_seconds: ticks.unwrap_or_default() / 100.0,
            written_bytes: field("io", "write_bytes:").unwrap_or_default(),
            peak_bytes: field("status", "VmHWM:").unwrap_or_default() * 1024.0,
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.is_over.store(true, Relaxed);
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

impl Consumer {
    pub(crate) fn named(name: Option<String>) -> Arc<Self> {
        Arc::new(Self { name, ..Self::default() })
    }

    pub(crate) fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("no reader panics")
    }

    /// One request at a time, with the default size of a page, as the guide's consumer does it.
    fn read_pages(&self, address: SocketAddr, is_over: &AtomicBool) -> Result<()> {
        let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
        let query = self.name.as_ref().map_or(String::new(), |name| format!("?consumer={name}"));
        let read = || {
            let request = agent.get(format!("http://{address}/v1/events{query}"));
            request.header("authorization", "Bearer secret").call()?.body_mut().with_config().read_to_vec()
        };
        let confirm = |number: u64| {
            let mut body = json!({"number": number});
            self.name.iter().for_each(|name| body["consumer"] = name[..].into());
            let request = agent.post(format!("http://{address}/v1/confirm"));
            request.header("authorization", "Bearer secret").send(body.to_string())?.body_mut().read_to_vec()
        };
        let unless_killed = |answer: Result<Vec<u8>, ureq::Error>| match answer {
            Err(_) if is_over.load(Relaxed) => Ok(None),
            answer => answer.map(Some),
        };
        while !is_over.load(Relaxed) {
            if self.is_stalled.load(Relaxed) {
                thread::sleep(Duration::from_millis(10));
                continue;
            }
            let Some(page) = unless_killed(read())? else { break };
            let Page { events } = serde_json::from_slice(&page)?;
            let last = self.take(&events)?.filter(|_| !self.is_to_die.swap(false, Relaxed));
            if let pace @ 1.. = self.pace.load(Relaxed) {
                thread::sleep(Duration::from_secs(1) * events.len() as u32 / pace as u32);
            }
            if let Some(last) = last
                && unless_killed(confirm(last))?.is_some()
            {
                self.ledger().note_confirmed(last);
            }
        }
        Ok(())
    }

    /// The server confirms by itself, a batch behind.
    fn read_lines(&self, mut output: impl BufRead, is_over: &AtomicBool) -> Result<()> {
        let mut text = String::new();
        while !is_over.load(Relaxed) {
            output.read_line(&mut text)?;
            if !text.ends_with('\n') {
                thread::sleep(Duration::from_millis(5));
                continue;
            }
            let mut line: Line = serde_json::from_str(&text)?;
            // `recv` numbers only what goes into a pipe.
            if ["bundle", "skipped"].contains(&line.event) {
                line.number.get_or_insert_with(|| self.ledger().next_number());
            }
            self.take(&[line])?.inspect(|number| self.ledger().note_confirmed(*number));
            text.clear();
        }
        Ok(())
    }

    /// Returns the last number.
    fn take(&self, lines: &[Line]) -> Result<Option<u64>> {
        let (mut ledger, mut last) = (self.ledger(), None);
        for &Line { event, number, from, seq, payload_base64, urgent, reason } in lines {
            let Some(number) = number else { continue };
            ensure!(event == "bundle" || reason == Some("restored"), "{number} is {event}: {reason:?}");
            let payload = &BASE64_STANDARD.decode(payload_base64)?;
            ledger.take(
                number,
                (event == "bundle").then_some(Report { from, seq, payload, is_urgent: urgent }),
            )?;
            last = Some(number);
        }
        Ok(last)
    }
}

/// The server that is written with the Rust library.
pub(crate) fn print_reports(home: &Path) -> Result<()> {
    let device = Client::open(home, &Options::default())?;
    device.follow()?;
    loop {
        let (mut lines, mut last) = (Vec::new(), None);
        for event in device.next_events(1_000, Duration::from_secs(60))? {
            let Event::Bundle(it) = event else { continue };
            let (payload_base64, from, seq) = (&BASE64_STANDARD.encode(&it.payload), &it.from, it.seq);
            last = Some(it.number);
            let line = Line {
                event: "bundle",
                number: last,
                from,
                seq,
                payload_base64,
                urgent: it.urgent,
                reason: None,
            };
            serde_json::to_writer(&mut lines, &line)?;
            lines.push(b'\n');
        }
        std::io::stdout().write_all(&lines)?;
        last.map(|number| device.confirm(number)).transpose()?;
    }
}
