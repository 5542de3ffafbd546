//! A duty desk beside a cluster for development, set up with the commands that an operator would use.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context as _, Result, ensure};
use postern_cluster::Cluster;
use postern_wire::{Entropy, Hash};
use serde_json::Value;

const OFFICER: &str = "officer";
/// The server ends when its parent does, however that ends, since its input then closes.
const TETHER: &str = r#""$@" & exec >&-; read -r _; kill -9 $!"#;

#[derive(serde::Serialize)]
pub(super) struct DevDesk {
    url: String,
    name: &'static str,
    token: String,
    #[serde(skip)]
    _servers: [Child; 2],
}

struct Workplace {
    dir: PathBuf,
    admin: PathBuf,
}

impl DevDesk {
    /// The device `hq` leads the mission `ridge`. All of it is in the cluster's subfolder `desk`.
    pub(super) fn start(cluster: &Cluster) -> Result<Self> {
        let dir = std::path::absolute(cluster.dir())?.join("desk");
        postern_net::create_folder(&dir)?;
        let place = Workplace { dir, admin: std::path::absolute(cluster.admin_file())? };
        let token_file = place.dir.join("officer.token");
        if !token_file.exists() {
            place.set_up(&token_file)?;
        }
        let (gateway, url) =
            place.serve("gateway", "--home hq --token-file gateway.token --consumer desk")?;
        let options =
            format!("--dir history --key-file history.key --gateway {url} --token-file gateway.token");
        let (desk, url) = place.serve("desk", &options)?;
        Ok(Self {
            url,
            name: OFFICER,
            token: std::fs::read_to_string(token_file)?,
            _servers: [desk, gateway],
        })
    }

    pub(super) fn advice(&self) -> String {
        let Self { url, name, token, .. } = self;
        format!(
            "

The duty desk is at {url}. Log in as {name}, with the token {token}
It leads the mission ridge as hq. Once ana has joined, try:

  postern --home ana send --to hq --sos --position 12.5,-3.25 'The truck has overturned'"
        )
    }
}

impl Workplace {
    fn set_up(&self, token_file: &Path) -> Result<()> {
        for name in ["history.key", "gateway.token"] {
            postern_net::write_secret(
                &self.dir.join(name),
                Hash(Entropy::from_os().bytes()).to_string().as_bytes(),
            )?;
        }
        let invite = self.run("device add hq --mission ridge", "invite")?;
        self.run(&format!("--home hq join {invite}"), "")?;
        self.run("mission join ridge hq --lead", "")?;
        self.run("mission set ridge --talk leads", "")?;
        let token = self.run(&format!("desk officer add {OFFICER} --dir history"), "token")?;
        Ok(postern_net::write_secret(token_file, token.as_bytes())?)
    }

    /// Returns that field of the command's result.
    fn run(&self, line: &str, field: &str) -> Result<String> {
        let ran = self.postern(Command::new(std::env::current_exe()?), line).output()?;
        ensure!(ran.status.success(), "setting up the desk: {}", String::from_utf8_lossy(&ran.stderr));
        Ok(field_of(&ran.stdout, field).unwrap_or_default())
    }

    fn serve(&self, command: &str, options: &str) -> Result<(Child, String)> {
        let log = self.dir.join(format!("{command}.log"));
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", TETHER, "sh"]).arg(std::env::current_exe()?);
        let mut shell = self.postern(shell, &format!("{command} --listen 127.0.0.1:0 {options}"));
        shell
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::options().create(true).append(true).open(&log)?);
        let (mut child, mut line) = (shell.spawn()?, Vec::new());
        BufReader::new(child.stdout.as_mut().expect("it is piped")).read_until(b'\n', &mut line)?;
        Ok((
            child,
            field_of(&line, "url")
                .with_context(|| format!("the {command} has not started; see {}", log.display()))?,
        ))
    }

    fn postern(&self, mut command: Command, line: &str) -> Command {
        command.arg("--json").args(line.split(' ')).current_dir(&self.dir).env("POSTERN_ADMIN", &self.admin);
        command
    }
}

fn field_of(line: &[u8], field: &str) -> Option<String> {
    Some(serde_json::from_slice::<Value>(line).ok()?[field].as_str()?.into())
}
