//! A network, the copies that its operator keeps, and what must hold whenever it has recovered.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

use postern_admin::{Health, Status};
use postern_cluster::{Cluster, Node, Plan, ZONES, files_under};
use postern_operator::Client;
use tempfile::TempDir;

use crate::PATIENCE;
use crate::scene::POSTERN;
use crate::support::*;

pub(super) const ALL: [usize; 3] = [0, 1, 2];

#[derive(Debug, Clone, Copy)]
pub(super) enum Step {
    Replace(usize, Old),
    Backup,
    /// Of the three folders, as snapshots of their machines would have them.
    Copy,
    Restart,
    Rotate,
    Retire,
    Revoke,
    WipeRelay(usize),
    /// Stops a relay for as long as it takes to replace the three nodes.
    ReplaceAllWithout(usize),
    /// By zone.
    Lose([Option<Loss>; 3]),
    /// Of these zones' nodes, which have a leader again before any relay is back.
    LoseUnheard(Loss, [usize; 2]),
}

/// What becomes of a node that is replaced.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Old {
    Dead,
    /// It is down meanwhile, and never hears of it.
    Returns,
    RunsOn,
}

#[derive(Debug, Clone, Copy)]
pub(super) enum Loss {
    Wiped,
    Stored {
        has_data: bool,
    },
    /// A node that is newer than the copy goes back to its stored folder.
    RolledBack {
        copy: usize,
        is_data_only: bool,
    },
    Restored {
        backup: usize,
        folder: Folder,
    },
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Folder {
    Present,
    Stored,
}

pub(super) struct Site {
    cluster: Cluster,
    dir: TempDir,
    nodes: [Node; 3],
    replaced: Vec<Node>,
    backups: usize,
    /// Copy 0 of each folder is the stored one, from before its node first ran.
    copies: usize,
    revoked: Vec<String>,
    oldest_signer: u32,
    advice_taken: Vec<String>,
}

impl Site {
    pub(super) fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let plan = Plan { partitions: Some(8), ..Plan::new(POSTERN) };
        let cluster = Cluster::create(&dir.path().join("net"), &plan).unwrap();
        let nodes = ZONES.map(|zone| cluster.authority(zone).unwrap());
        let (replaced, revoked, advice_taken) = Default::default();
        let mut site = Self {
            cluster,
            dir,
            nodes,
            replaced,
            backups: 0,
            copies: 1,
            revoked,
            oldest_signer: 1,
            advice_taken,
        };
        site.nodes.iter().for_each(|node| copy_folder(node.dir(), &site.copy_of(node, 0)));
        site.cluster.start_all().unwrap();
        ["hq", "ana"].iter().for_each(|name| site.add_phone(name));
        site.take(Step::Backup);
        site
    }

    pub(super) fn backups(&self) -> usize {
        self.backups
    }

    pub(super) fn copies(&self) -> usize {
        self.copies
    }

    /// After the last step.
    pub(super) fn advice_taken(&self) -> &[String] {
        &self.advice_taken
    }

    pub(super) fn take(&mut self, step: Step) {
        println!("{step:?}");
        self.advice_taken.clear();
        match step {
            Step::Replace(zone, old) => self.replace(zone, old),
            Step::Backup => {
                self.run(&format!("authority backup backup-{}", self.backups));
                return self.backups += 1;
            }
            Step::Copy => {
                for node in &self.nodes {
                    self.cluster.pause(&node.name).unwrap();
                    copy_folder(node.dir(), &self.copy_of(node, self.copies));
                    self.cluster.resume(&node.name).unwrap();
                }
                self.copies += 1;
            }
            Step::Restart => {
                self.nodes.iter().for_each(|node| self.cluster.kill(&node.name).unwrap());
                self.nodes.iter().for_each(|node| self.cluster.start(&node.name).unwrap());
            }
            Step::Rotate => _ = self.run("authority rotate-key --root-key root.key"),
            Step::Retire => {
                let signer =
                    self.run("authority rotate-key --root-key root.key --retire-older")[0]["signer"].as_u64();
                self.oldest_signer = signer.unwrap() as u32;
            }
            Step::Revoke => {
                let name = format!("stolen-{}", self.revoked.len());
                self.add_phone(&name);
                self.run(&format!("--home hq send orders --to {name}"));
                assert_eq!(self.run(&format!("revoke --device {name} --yes"))[0]["state"], "committed");
                self.revoked.push(name);
            }
            Step::WipeRelay(zone) => {
                let relay = self.cluster.relay(ZONES[zone], 0).unwrap().name;
                self.cluster.wipe(&relay).unwrap();
                self.cluster.start(&relay).unwrap();
            }
            Step::ReplaceAllWithout(zone) => {
                let relay = self.cluster.relay(ZONES[zone], 0).unwrap().name;
                self.cluster.kill(&relay).unwrap();
                ALL.into_iter().for_each(|zone| self.replace(zone, Old::Dead));
                self.cluster.start(&relay).unwrap();
            }
            Step::LoseUnheard(loss, zones) => {
                let relays = ZONES.map(|zone| self.cluster.relay(zone, 0).unwrap().name);
                let hit = zones.map(|zone| self.nodes[zone].clone());
                relays
                    .iter()
                    .chain(hit.iter().map(|node| &node.name))
                    .for_each(|it| self.cluster.kill(it).unwrap());
                hit.iter().for_each(|node| self.lose(node, loss));
                hit.iter().for_each(|node| self.cluster.start(&node.name).unwrap());
                hit.iter().for_each(await_ready);
                await_rise(&hit, "authority_probe_rounds_total", 6);
                relays.iter().for_each(|relay| self.cluster.start(relay).unwrap());
            }
            Step::Lose(losses) => {
                let hit = || self.nodes.iter().zip(losses).filter_map(|(node, loss)| Some((node, loss?)));
                hit().for_each(|(node, _)| self.cluster.kill(&node.name).unwrap());
                hit().for_each(|(node, loss)| self.lose(node, loss));
                hit().for_each(|(node, _)| self.cluster.start(&node.name).unwrap());
            }
        }
        self.check();
    }

    fn run(&self, words: &str) -> Vec<serde_json::Value> {
        postern(&self.cluster, words)
    }

    fn add_phone(&self, name: &str) {
        let invite = self.run(&format!("device add {name} --mission flood")).remove(0);
        self.run(&format!("--home {name} join {}", invite["invite"].as_str().unwrap()));
        if name != "hq" {
            self.run(&format!("grant add hq {name} --for 1d"));
        }
    }

    fn copy_of(&self, node: &Node, copy: usize) -> PathBuf {
        self.dir.path().join(format!("{}.{copy}", node.name))
    }

    fn replace(&mut self, zone: usize, fate: Old) {
        let old = self.nodes[zone].clone();
        if fate != Old::RunsOn {
            self.cluster.kill(&old.name).unwrap();
        }
        let (new, key) = self.cluster.prepare_authority(&old.zone, &self.nodes[(zone + 1) % 3].name).unwrap();
        copy_folder(new.dir(), &self.copy_of(&new, 0));
        self.cluster.start(&new.name).unwrap();
        self.run(&format!("authority replace {} --address {} --key {key}", new.zone, new.address));
        if fate == Old::Returns {
            self.cluster.start(&old.name).unwrap();
        }
        self.nodes[zone] = new;
        self.replaced.push(old);
    }

    fn lose(&self, node: &Node, loss: Loss) {
        let put_back = |copy: usize, part: &str| {
            let from =
                Some(self.copy_of(node, copy)).filter(|it| it.exists()).unwrap_or(self.copy_of(node, 0));
            let (from, to) = (from.join(part), node.dir().join(part));
            files_under(&to)
                .unwrap()
                .iter()
                .filter(|it| **it != node.log)
                .for_each(|it| fs::remove_file(it).unwrap());
            copy_folder(&from, &to);
        };
        match loss {
            Loss::Wiped => fs::remove_dir_all(&node.data).unwrap(),
            Loss::Stored { has_data } => {
                put_back(0, "");
                if !has_data {
                    fs::remove_dir_all(&node.data).unwrap();
                }
            }
            Loss::RolledBack { copy, is_data_only } => put_back(copy, if is_data_only { "data" } else { "" }),
            Loss::Restored { backup, folder } => {
                if folder == Folder::Stored {
                    put_back(0, "");
                }
                let restore = format!("authority restore backup-{backup} --dir {}", node.name);
                let tried = command(&self.cluster, &restore).output().unwrap();
                if !tried.status.success() {
                    assert!(String::from_utf8_lossy(&tried.stderr).contains("Add --root-key"), "{tried:?}");
                    self.run(&format!("{restore} --root-key root.key"));
                }
            }
        }
    }

    fn follow_advice(&mut self) -> Status {
        let (deadline, mut admin) =
            (Instant::now() + PATIENCE, Client::open(&self.cluster.admin_file()).unwrap());
        admin.set_timeout(PATIENCE / 100);
        loop {
            let status = admin.status();
            let unready: Vec<_> =
                self.nodes.iter().map(|node| get(node, "/readyz")).filter(|it| !it.0).collect();
            match status
                .as_ref()
                .map(|it| (it.diagnosis.health, it.problems.first().and_then(|it| it.mend.clone())))
            {
                Ok((Health::Well, _)) if unready.is_empty() => return status.unwrap(),
                Ok((_, Some(advice))) if advice == "postern authority rotate-key --root-key FILE" => {
                    self.run("authority rotate-key --root-key root.key");
                    self.advice_taken.push(advice);
                }
                Ok((_, Some(advice))) if advice.starts_with("postern authority resume-deliveries") => {
                    self.run("authority resume-deliveries --root-key root.key --yes");
                }
                _ => std::thread::sleep(PATIENCE / 2_000),
            }
            let problems = status.map(|it| it.problems);
            assert!(Instant::now() < deadline, "service never returned: {problems:?} {unready:?}");
        }
    }

    fn check(&mut self) {
        let status = self.follow_advice();
        assert_eq!(status.oldest_signer, Some(self.oldest_signer));
        let listed = self.run("authority list");
        let listed: BTreeSet<_> =
            listed.iter().map(|it| it["address"].as_str().unwrap().to_owned()).collect();
        assert_eq!(listed, self.nodes.iter().map(|node| node.address.to_string()).collect());
        for node in &self.nodes {
            let members = fs::read_to_string(node.dir().join("members.toml")).unwrap();
            assert!(listed.iter().all(|address| members.contains(address)), "{}: {members}", node.name);
        }
        self.run("--home hq send hello --to ana");
        assert_eq!(self.run("--home ana recv").iter().filter(|it| it["event"] == "bundle").count(), 1);
        for name in &self.revoked {
            assert_eq!(self.run(&format!("device show {name}"))[0]["device"]["state"], "revoked");
            let stolen = command(&self.cluster, &format!("--home {name} recv")).output().unwrap();
            assert!(
                stolen.status.code() == Some(1)
                    && !String::from_utf8_lossy(&stolen.stdout).contains("payload")
            );
        }
        assert_eq!(self.cluster.ended().unwrap(), []);
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for node in self.nodes.iter().chain(&self.replaced).filter(|_| std::thread::panicking()) {
            let log = fs::read_to_string(&node.log).unwrap_or_default();
            let lines = Vec::from_iter(log.lines());
            println!("{}:\n{}", node.name, lines[lines.len().saturating_sub(40)..].join("\n"));
        }
    }
}

/// Without the node's own log, which the cluster keeps there.
fn copy_folder(from: &Path, to: &Path) {
    for file in files_under(from).unwrap() {
        let copy = to.join(file.strip_prefix(from).unwrap());
        if file.parent().is_some_and(|it| it.join("node.key").exists()) && file.ends_with("log") {
            continue;
        }
        postern_net::create_folder(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
}
