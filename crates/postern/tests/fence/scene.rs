//! A cluster of three relays, on which A has queued 20 MB for C and for some phones that will be stolen.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use postern_admin::{
    Action, AddDevices, AddGrants, ChangeMembers, CommitState, DeviceRow, DevicesAdded, GrantRow,
    GrantsAdded, MembersChanged, Request, Restrict, Restricted, RevocationStatus, Selection, Target,
    Validity,
};
use postern_cluster::{Cluster, Node, Plan};
use postern_device::{Client, Event, Options, Outgoing, State, SyncLimits, Synced, ToMission};
use postern_wire::Time;
use tempfile::TempDir;

use crate::thief::{Pace, Thief, Way};

pub(crate) const BUNDLES: usize = 20;
const BUNDLE_BYTES: usize = 1_000_000;
pub(crate) const HOUR: Duration = Duration::from_secs(3_600);
const PATIENCE: Duration = Duration::from_secs(60);
const PACES: [Pace; 4] = [Pace::Stalled, Pace::Trickling, Pace::Shrinking, Pace::Greedy];

pub(crate) struct Scene {
    pub(crate) cluster: Cluster,
    pub(crate) recipients: Vec<String>,
    dir: TempDir,
    /// How long the phones took to join, which tells how slow the host is.
    joining_time: Duration,
}

/// One stolen phone for each transport and pace, each connected to some relays.
pub(crate) struct Gang {
    pub(crate) names: Vec<String>,
    thieves: Vec<(Pace, Thief)>,
}

fn gang_names(gang: usize) -> Vec<String> {
    habits().map(|(way, pace)| format!("b{gang}-{way:?}-{pace:?}").to_lowercase()).collect()
}

fn habits() -> impl Iterator<Item = (Way, Pace)> {
    [Way::Tls, Way::Noise, Way::TlsInWss, Way::NoiseInWss]
        .into_iter()
        .flat_map(|way| PACES.map(|pace| (way, pace)))
}

impl Scene {
    pub(crate) fn new(gangs: usize) -> Self {
        let scene = Self::empty(gangs, |_| {});
        scene.queue_orders(HOUR);
        scene
    }

    /// With nothing queued yet. `prepare` sees the cluster before it starts.
    pub(crate) fn empty(gangs: usize, prepare: impl FnOnce(&Cluster)) -> Self {
        let dir = TempDir::new().unwrap();
        let plan = Plan { wss: true, ..Plan::new(env!("CARGO_BIN_EXE_postern")) };
        let cluster = Cluster::create(&dir.path().join("cluster"), &plan);
        let scene =
            Self { cluster: cluster.unwrap(), recipients: Vec::new(), dir, joining_time: Duration::ZERO };
        prepare(&scene.cluster);
        scene.cluster.start_all().unwrap();

        let stolen: Vec<_> = (0..gangs).flat_map(gang_names).collect();
        let recipients = [&stolen[..], &["c".into()]].concat();
        let row = |name: &str| DeviceRow { name: name.into(), mission: "m".into(), ..Default::default() };
        let rows = recipients.iter().map(String::as_str).chain(["a"]).map(row).collect();
        let mut admin = scene.cluster.admin();
        let added: DevicesAdded =
            admin.ask(Request::AddDevices(AddDevices { rows, ..Default::default() })).unwrap();
        let grant = |from: &str, to: &String| GrantRow {
            line: 0,
            from: from.into(),
            to: to.clone(),
            validity: Validity::ForMs(86_400_000),
        };
        let rows = recipients
            .iter()
            .map(|to| grant("a", to))
            .chain(stolen.iter().map(|to| grant("c", to)))
            .collect();
        admin.ask::<GrantsAdded>(Request::AddGrants(AddGrants { rows, ..Default::default() })).unwrap();
        let began = Instant::now();
        for device in added.invites {
            Client::join(&scene.home(&device.name), &device.invite, &Options::default(), PATIENCE).unwrap();
        }
        Self { recipients, joining_time: began.elapsed(), ..scene }
    }

    pub(crate) fn home(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub(crate) fn open(&self, name: &str) -> Client {
        Client::open(&self.home(name), &Options::default()).unwrap()
    }

    /// Orders that last long enough for a gang to gather, and then for some seconds. Returns when the first expires.
    pub(crate) fn queue_expiring_orders(&self) -> SystemTime {
        let valid_for = Duration::from_secs(15) + 3 * self.joining_time;
        UNIX_EPOCH + Duration::from_millis(self.queue_orders(valid_for).0)
    }

    /// Returns when the first of them expires.
    pub(crate) fn queue_orders(&self, valid_for: Duration) -> Time {
        let expiries =
            (0..BUNDLES).map(|_| self.send("a", &self.recipients, &vec![7; BUNDLE_BYTES], valid_for));
        expiries.min().unwrap()
    }

    /// The same, for the mission that all are in.
    pub(crate) fn queue_mission_orders(&self) {
        let (client, payload) = (self.open("a"), vec![7; BUNDLE_BYTES]);
        client.sync(SyncLimits { timeout: PATIENCE, bytes: None, collect: false }).unwrap();
        for _ in 0..BUNDLES {
            let order = ToMission { mission: "m", payload: &payload, valid_for: HOUR, idempotency_key: None };
            let deliveries =
                client.wait_accepted(client.send_to_mission(order).unwrap().id, PATIENCE).unwrap();
            assert!(deliveries.iter().all(|delivery| delivery.state == State::Accepted), "{deliveries:?}");
        }
    }

    /// Returns once it is committed. Their edges stay open, by explicit grants.
    pub(crate) fn leave_mission(&self, names: Vec<String>) {
        let mut admin = self.cluster.admin();
        let leaving = ChangeMembers { names, leave: Some("m".into()), ..Default::default() };
        let changed: MembersChanged = admin.ask(Request::ChangeMembers(leaving)).unwrap();
        assert_eq!(changed.edges.ended, 0);
        let number = changed.revocation.unwrap();
        self.await_commit(admin.ask(Request::RevocationStatus { number, wait_ms: 0 }).unwrap());
    }

    /// Waits until it is accepted, and returns its expiry.
    pub(crate) fn send(&self, from: &str, to: &[String], payload: &[u8], valid_for: Duration) -> Time {
        let client = self.open(from);
        let sent = client.send(Outgoing { to, payload, valid_for, idempotency_key: None }).unwrap();
        let deliveries = client.wait_accepted(sent.id, PATIENCE).unwrap();
        assert!(deliveries.iter().all(|delivery| delivery.state == State::Accepted), "{deliveries:?}");
        sent.expires_at
    }

    /// Collects as an honest device until caught up, and returns each bundle's sender.
    pub(crate) fn collect(&self, name: &str) -> Vec<String> {
        let client = self.open(name);
        let synced = client.sync(SyncLimits { timeout: PATIENCE, bytes: None, collect: true });
        assert_eq!(synced.unwrap(), Synced::Done);
        let events = std::iter::from_fn(|| client.next_event(Duration::ZERO).unwrap());
        events
            .filter_map(|event| if let Event::Bundle(bundle) = event { Some(bundle.from) } else { None })
            .collect()
    }

    /// Returns with the thieves reading at their paces, and the relays' sockets full.
    pub(crate) fn gang(&self, gang: usize, relays: &[Node]) -> Gang {
        let (names, mut thieves) = (gang_names(gang), Vec::new());
        for (name, (way, pace)) in names.iter().zip(habits()) {
            thieves.extend(
                relays.iter().map(|relay| (pace, Thief::connect(&self.home(name), relay, way, pace))),
            );
        }
        // Without a shutter the bytes wait in the relay itself, and the kernel has none to show.
        let is_unqueued =
            std::fs::read_to_string(&relays[0].log).unwrap().contains("only what leaves at once");
        for (pace, thief) in thieves.iter().filter(|(pace, _)| *pace != Pace::Greedy) {
            eventually(&format!("the socket of a {pace:?} reader is backed up"), || {
                if is_unqueued {
                    *pace == Pace::Shrinking || thief.has_unread()
                } else {
                    thief.has_backed_up()
                }
            });
        }
        thieves.iter().for_each(|(pace, thief)| thief.set_pace(*pace));
        Gang { names, thieves }
    }

    /// Returns once it is logged.
    pub(crate) fn restrict(&self, action: Action, targets: Vec<Target>) -> RevocationStatus {
        let selection = Selection { targets, ..Default::default() };
        let restrict =
            Restrict { request: postern_operator::new_request_id(), action, selection, ..Default::default() };
        self.cluster.admin().ask::<Restricted>(Request::Restrict(restrict)).unwrap().revocation.unwrap()
    }

    pub(crate) fn await_commit(&self, revocation: RevocationStatus) {
        let status = self.cluster.admin().await_commit(revocation, PATIENCE, |_| {}).unwrap();
        assert_eq!(status.state, CommitState::Committed);
    }
}

impl Gang {
    pub(crate) fn devices(&self) -> Vec<Target> {
        self.names.iter().map(|name| Target::Device { line: 0, name: name.clone() }).collect()
    }

    pub(crate) fn edges_from_a(&self) -> Vec<Target> {
        self.names.iter().map(|to| Target::Edge { line: 0, from: "a".into(), to: to.clone() }).collect()
    }

    /// Has all read as fast as they can. Returns when none has got anything for two seconds.
    pub(crate) fn read_until_stuck(&self) {
        self.thieves.iter().for_each(|(_, thief)| thief.set_pace(Pace::Greedy));
        let arrived = || self.thieves.iter().map(|(_, thief)| thief.arrived()).sum::<usize>();
        eventually("nothing more comes", || {
            let before = arrived();
            thread::sleep(Duration::from_secs(2));
            arrived() == before
        });
    }

    /// From now on all read as fast as they can, during `meanwhile` and a second more. None may get a byte.
    /// That second only lengthens the watch: it ends when each relay has answered or hung up.
    pub(crate) fn assert_gets_nothing_more(self, meanwhile: impl FnOnce()) {
        let counts: Vec<_> = self.thieves.iter().map(|(_, thief)| thief.arrived()).collect();
        self.thieves.iter().for_each(|(_, thief)| thief.set_pace(Pace::Greedy));
        meanwhile();
        thread::sleep(Duration::from_secs(1));
        for ((pace, thief), count) in self.thieves.into_iter().zip(counts) {
            let haul = thief.haul(count);
            println!("{pace:?}: {haul:?}");
            assert_eq!(haul.late, 0, "{pace:?} reader");
            assert!(pace == Pace::Greedy || haul.in_time < BUNDLE_BYTES, "nothing was left to withhold");
        }
    }
}

/// The body of a node's answer on its metrics port, or nothing.
pub(crate) fn get(node: &Node, path: &str) -> String {
    let mut answer = String::new();
    if let Ok(mut stream) = TcpStream::connect(node.metrics) {
        let request = format!("GET {path} HTTP/1.0\r\n\r\n");
        let _ = stream.write_all(request.as_bytes()).and_then(|()| stream.read_to_string(&mut answer));
    }
    answer.split_once("\r\n\r\n").unwrap_or_default().1.into()
}

pub(crate) fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "it never happened that {what}");
        thread::sleep(Duration::from_millis(2));
    }
}
