//! `postern desk`: the duty desk, its standby, its officers and its backups.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use clap::{ArgMatches, Args, FromArgMatches, Subcommand};
use postern_desk::{Config, Desk, Key, Standby, officers_file};
use postern_login::{Entry, Proof, ProviderOptions, Register};
use postern_operator::parse_duration;
use postern_rest::Listen;
use serde_json::json;

use super::serving::{announce, bind};
use crate::context::Context;
use crate::exit::bad_input;
use crate::options::name;

const KEEP_MIN: Duration = Duration::from_secs(1);
const LOGIN_MAX: Duration = Duration::from_hours(24);

/// Without a subcommand it serves.
pub(crate) enum Options {
    Serve(Box<Serve>),
    Other(Command),
}

#[derive(Args)]
pub(crate) struct Serve {
    #[command(flatten)]
    server: Server,
    /// The gateway's address, such as http://127.0.0.1:8470
    #[arg(long, value_name = "URL")]
    gateway: String,
    /// A file with a token for the gateway. Of several, the one that is tied to the consumer counts, or else the first
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// The desk's name among the gateway's consumers
    #[arg(long, value_name = "NAME", default_value = "desk")]
    consumer: String,
    /// Erase orders, reports and files after this long
    #[arg(long, value_name = "TIME", default_value = "90d", value_parser = parse_duration)]
    keep: Duration,
    /// End each login after this long
    #[arg(long, value_name = "TIME", default_value = "2h", value_parser = parse_duration)]
    login_for: Duration,
    /// The address of `postern desk standby`. Only what it has too is confirmed
    #[arg(long, value_name = "URL")]
    standby: Option<String>,
    /// Confirm without a standby's desk though the gateway has failover on, as after a takeover
    #[arg(long, conflicts_with = "standby")]
    alone: bool,
    #[command(flatten)]
    provider: ProviderOptions,
}

#[derive(Args)]
pub(crate) struct Server {
    #[command(flatten)]
    listen: Listen,
    #[command(flatten)]
    folder: Folder,
    /// A file outside that folder with the history's key: 32 bytes, or 64 hexadecimal digits
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
}

#[derive(Args)]
pub(crate) struct Folder {
    /// The desk's folder, with its history and its officers
    #[arg(long, value_name = "DIR", env = "POSTERN_DESK")]
    dir: PathBuf,
}

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Say who may log in. A desk that is running follows at once
    #[command(subcommand)]
    Officer(Officer),
    /// Keep a copy of another desk's history, to serve from after a takeover
    Standby(Server),
    /// Copy the history into a new file, still encrypted, also while the desk runs
    Backup {
        file: PathBuf,
        #[command(flatten)]
        folder: Folder,
    },
}

#[derive(Subcommand)]
pub(crate) enum Officer {
    /// Let someone log in, and print her token
    Add {
        #[arg(value_parser = name)]
        name: String,
        /// Limit her to this mission. Without any, she has them all
        #[arg(long, value_name = "MISSION", value_parser = name)]
        mission: Vec<String>,
        /// In place of a token: her `sub` at the OpenID Connect provider
        #[arg(long, value_name = "SUB")]
        subject: Option<String>,
        /// In place of a token: a group at the provider. Its members log in under their own names, and NAME names the group here
        #[arg(long, conflicts_with = "subject")]
        group: Option<String>,
        #[command(flatten)]
        folder: Folder,
    },
    /// List who may log in
    List(Folder),
    /// End someone's logins, and let her in no more
    Remove(Named),
    /// End someone's logins, or those of a whole group
    Logout(Named),
}

#[derive(Args)]
pub(crate) struct Named {
    #[arg(value_parser = name)]
    name: String,
    #[command(flatten)]
    folder: Folder,
}

impl Args for Options {
    fn augment_args(command: clap::Command) -> clap::Command {
        let about = command.get_about().cloned().unwrap_or_default();
        Command::augment_subcommands(Serve::augment_args(command)).subcommand_negates_reqs(true).about(about)
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        Self::augment_args(command)
    }
}

impl FromArgMatches for Options {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        match matches.subcommand() {
            Some(_) => Command::from_arg_matches(matches).map(Self::Other),
            None => Serve::from_arg_matches(matches).map(|serve| Self::Serve(serve.into())),
        }
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|options| *self = options)
    }
}

impl Options {
    pub(crate) fn is_server(&self) -> bool {
        matches!(self, Self::Serve(_) | Self::Other(Command::Standby(_)))
    }
}

pub(crate) fn run(options: Options, context: &Context) -> Result<()> {
    match options {
        Options::Serve(serve) => run_desk(*serve, context),
        Options::Other(Command::Officer(command)) => manage_officers(command, context),
        Options::Other(Command::Standby(options)) => {
            let (server, key) = options.prepare()?;
            let standby = Standby::open(&options.folder.dir, key).map_err(in_full)?;
            announce("The desk's standby", &server, context)?;
            standby.serve(server);
            Ok(())
        }
        Options::Other(Command::Backup { file, folder }) => {
            postern_desk::back_up(&folder.dir, &file)?;
            let text = format!("The history is in {}. Only the desk's key opens it.", file.display());
            context.out.result(&json!({ "file": file }), text)
        }
    }
}

fn run_desk(options: Serve, context: &Context) -> Result<()> {
    let Serve { server, gateway, token_file, consumer, keep, login_for, standby, alone, provider } = options;
    ensure!(keep >= KEEP_MIN, bad_input("--keep is at least 1s"));
    ensure!(
        !login_for.is_zero() && login_for <= LOGIN_MAX,
        bad_input("--login-for is at most 24h, and more than 0")
    );
    let (listener, key) = server.prepare()?;
    let token = read_token(&token_file, &consumer).with_context(|| token_file.display().to_string());
    let desk = Desk::open(Config {
        dir: server.folder.dir,
        key,
        gateway_url: gateway,
        gateway_token: token.map_err(in_full)?,
        consumer,
        keep,
        login_life: login_for,
        provider: provider.provider().map_err(in_full)?,
        standby_url: standby,
        is_alone: alone,
    });
    let desk = desk.map_err(in_full)?;
    announce("The desk", &listener, context)?;
    desk.serve(listener)
}

impl Server {
    fn prepare(&self) -> Result<(postern_http::Server, Key)> {
        crate::nodes::start_logging();
        let path = &self.key_file;
        let advice = "`(umask 077; openssl rand -hex 32 >FILE)` makes a key";
        postern_net::check_private(path)
            .map_err(|why| bad_input(format!("{}: {why}; {advice}", path.display())))?;
        let is_inside = |dir: PathBuf| path.canonicalize().is_ok_and(|key| key.starts_with(dir));
        ensure!(
            !self.folder.dir.canonicalize().is_ok_and(is_inside),
            bad_input("keep the key outside --dir, or each copy of that folder can be read")
        );
        let key = Key::new(&super::read_store_key(path)?);
        Ok((bind(&self.listen)?, key))
    }
}

fn in_full(error: anyhow::Error) -> anyhow::Error {
    bad_input(format!("{error:#}"))
}

/// So the gateway's own file of tokens will do.
fn read_token(path: &Path, consumer: &str) -> Result<String> {
    postern_net::check_private(path)?;
    let text = std::fs::read_to_string(path)?;
    let lines =
        text.trim_start_matches('\u{feff}').lines().filter(|line| !line.trim_start().starts_with('#'));
    let lines = Vec::from_iter(lines.map(|line| Vec::from_iter(line.split_whitespace())));
    let tied = lines.iter().find(|words| words.get(1) == Some(&consumer));
    let words = tied.or_else(|| lines.iter().find(|words| words.len() == 1));
    Ok(words.with_context(|| format!("it has no token for the consumer {consumer}"))?[0].into())
}

fn manage_officers(command: Officer, context: &Context) -> Result<()> {
    match command {
        Officer::Add { name, mission, subject, group, folder } => {
            let (token, proof) = match subject.map(Proof::Subject).or(group.map(Proof::Group)) {
                Some(proof) => (None, proof),
                None => {
                    let (token, proof) = Proof::new_token();
                    (Some(token), proof)
                }
            };
            let missions = (!mission.is_empty()).then(|| mission.into_iter().collect());
            postern_net::create_folder(&folder.dir)?;
            folder.edit(|register| register.add(Entry { name: name.clone(), missions, proof }))?;
            if token.is_some() {
                context.out.hint(format!("{name} logs in with this token. It is shown only now."));
            }
            let text = token.clone().unwrap_or_else(|| format!("{name} can log in through the provider."));
            context.out.result(&json!({ "name": name, "token": token }), text)
        }
        Officer::List(folder) => {
            ensure!(folder.dir.is_dir(), bad_input(format!("{} is no folder", folder.dir.display())));
            let register = Register::read(&officers_file(&folder.dir))?;
            let rows = Vec::from_iter(register.entries().iter().map(Row::from));
            context.out.list(&rows, ["name", "missions", "logs in by"], |row| {
                let missions = row.missions.as_ref().map_or("all".into(), |names| names.join(", "));
                [row.name.clone(), missions, row.login.clone()]
            })
        }
        Officer::Remove(Named { name, folder }) => {
            folder.edit(|register| register.remove(&name))?;
            context.out.result(&json!({ "name": name }), format!("{name} is removed, and logged out."))
        }
        Officer::Logout(Named { name, folder }) => {
            folder.edit(|register| register.log_out(&name))?;
            context.out.result(&json!({ "name": name }), format!("Any login of {name} has ended."))
        }
    }
}

impl Folder {
    fn edit(&self, change: impl FnOnce(&mut Register) -> Result<()>) -> Result<()> {
        Register::edit(&officers_file(&self.dir), |register| change(register).map_err(in_full))
    }
}

#[derive(serde::Serialize)]
struct Row {
    name: String,
    missions: Option<Vec<String>>,
    login: String,
}

impl From<&Entry> for Row {
    fn from(Entry { name, missions, proof }: &Entry) -> Self {
        let login = match proof {
            Proof::TokenHash(_) => "token".into(),
            Proof::Subject(subject) => format!("subject {subject}"),
            Proof::Group(group) => format!("group {group}"),
        };
        Self { name: name.clone(), missions: missions.clone().map(Vec::from_iter), login }
    }
}
