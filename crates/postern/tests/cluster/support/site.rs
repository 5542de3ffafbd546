//! Tests that use the `postern` command as an operator and as phones would.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use postern_cluster::{Cluster, Plan};
use postern_device::{Client, Options};
use postern_wire::{SigningKey, pb};
use serde_json::Value;

use super::{PATIENCE_S, PROGRAM, Scratch};

pub(crate) struct Site {
    pub cluster: Arc<Cluster>,
    pub a: Phone,
    pub b: Phone,
    pub c: Phone,
    scratch: Scratch,
}

pub(crate) struct Phone {
    pub home: PathBuf,
}

#[derive(Debug)]
pub(crate) struct Ran {
    pub code: Option<i32>,
    pub lines: Vec<Value>,
    pub errors: String,
}

/// `line` is split at spaces.
fn run(variable: &str, path: &Path, line: &str) -> Ran {
    let mut command = Command::new(PROGRAM);
    command.env(variable, path).env("POSTERN_CONFIRM", "printed").args(line.split(' ')).arg("--json");
    if !line.contains("--timeout") {
        command.args(["--timeout", &format!("{PATIENCE_S}s")]);
    }
    let output = command.output().unwrap();
    let lines = output.stdout.split_inclusive(|&byte| byte == b'\n');
    Ran {
        code: output.status.code(),
        lines: lines.map(|line| serde_json::from_slice(line).unwrap()).collect(),
        errors: String::from_utf8_lossy(&output.stderr).into(),
    }
}

impl Ran {
    #[track_caller]
    fn succeeded(self) -> Vec<Value> {
        assert_eq!(self.code, Some(0), "{self:?}");
        self.lines
    }
}

#[track_caller]
fn operate(cluster: &Cluster, line: &str) -> Vec<Value> {
    run("POSTERN_ADMIN", &cluster.admin_file(), line).succeeded()
}

impl Site {
    /// One relay a zone, and grants from A to B, from A to C and from C to B.
    pub(crate) fn launch() -> Self {
        let scratch = Scratch::new();
        let cluster = Arc::new(Cluster::launch(&scratch.0.join("cluster"), &Plan::new(PROGRAM)).unwrap());
        let [a, b, c] = ["a", "b", "c"].map(|name| Phone::join(&cluster, name));
        let site = Self { cluster, a, b, c, scratch };
        [("a", "b"), ("a", "c"), ("c", "b")]
            .iter()
            .for_each(|(from, to)| Phone::grant(&site.cluster, from, to));
        site
    }

    #[track_caller]
    pub(crate) fn operate(&self, line: &str) -> Vec<Value> {
        operate(&self.cluster, line)
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.scratch.0.join(name)
    }
}

impl Phone {
    /// Its home lies beside the cluster's folder.
    pub(crate) fn join(cluster: &Cluster, name: &str) -> Self {
        let added = operate(cluster, &format!("device add {name} --mission relief"));
        let phone = Self { home: cluster.dir().with_file_name(format!("phone-{name}")) };
        phone.run(&format!("join {}", added[0]["invite"].as_str().unwrap())).succeeded();
        phone
    }

    pub(crate) fn grant(cluster: &Cluster, from: &str, to: &str) {
        operate(cluster, &format!("grant add {from} {to} --for 30d"));
    }

    pub(crate) fn run(&self, line: &str) -> Ran {
        run("POSTERN_HOME", &self.home, line)
    }

    /// Returns once it is accepted.
    #[track_caller]
    pub(crate) fn send(&self, to: &str, word: &str) {
        assert_eq!(self.run(&format!("send --to {to} {word}")).succeeded()[0]["state"], "accepted");
    }

    /// Collects until caught up. Returns the payloads, and notices as `REASON:COUNT`.
    #[track_caller]
    pub(crate) fn receive(&self) -> Vec<String> {
        use base64::prelude::{BASE64_STANDARD, Engine};
        let item = |line: Value| match line["event"].as_str()? {
            "bundle" => {
                String::from_utf8(BASE64_STANDARD.decode(line["payload_base64"].as_str()?).unwrap()).ok()
            }
            "skipped" => Some(format!("{}:{}", line["reason"].as_str()?, line["count"])),
            _ => None,
        };
        self.run("recv").succeeded().into_iter().filter_map(item).collect()
    }

    pub(crate) fn key_and_card(&self) -> (SigningKey, pb::Signed) {
        let core = self.core();
        (core.signing_key().clone(), core.card().unwrap().clone())
    }

    pub(crate) fn open(&self) -> Client {
        Client::open(&self.home, &Options::default()).unwrap()
    }
}
