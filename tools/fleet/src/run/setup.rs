//! From a workload to a cluster in which every device is enrolled, knows its grants, and is offline.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use postern_admin::{AddDevices, DeviceRow, DevicesAdded, Fill, RelayInfo, Request};
use postern_operator::Client;
use postern_workload::Workload;

use super::{OwnCluster, Run};
use crate::crew::Crew;
use crate::meeting::Meeting;
use crate::nodes::{Faults, Foresight, Nodes, Sampler};
use crate::operator::{self, Operator};
use crate::order::{Action, Goal, Invited, Order};
use crate::recorder::Recorder;
use crate::report::Setup;
use crate::shared::{Shared, say};
use crate::{Options, Stage, clock};

/// The driver has no memory to follow a larger backlog: senders then forget a bundle once it is accepted.
const TRACKED_BACKLOG_MAX: u64 = 1_000_000;
const READY_TIME_MAX: Duration = Duration::from_secs(60);

impl<'w> Run<'w> {
    /// Checks the workload, starts the cluster, and enrols the devices.
    pub fn start(workload: &'w Workload, options: Options) -> Result<Self> {
        let foresight = Foresight::of(workload)?;
        let history = options.history_dir();
        for used in [&history, &options.out.join("cluster")] {
            ensure!(
                !used.exists(),
                "{} is left from another run: remove it, or choose another folder",
                used.display()
            );
        }
        std::fs::create_dir_all(&history).with_context(|| format!("creating {}", history.display()))?;
        let (share, layout, mut setup) = (options.share(), &workload.layout, Setup::default());

        let began = Instant::now();
        let (nodes, mut admin, admin_file, meet) = match &options.stage {
            Stage::Own { program } => {
                say(
                    options.verbose,
                    format_args!("starting 3 authority nodes and {} relays", 3 * layout.relays_per_zone),
                );
                let nodes = Nodes::launch(&options, program, layout, &foresight)?;
                let (admin, admin_file) = (nodes.cluster.admin(), nodes.cluster.admin_file());
                (Some(nodes), admin, admin_file, None)
            }
            Stage::Running { admin, meet, .. } => (
                None,
                Client::open(admin).with_context(|| format!("reading {}", admin.display()))?,
                admin.clone(),
                meet.as_deref(),
            ),
        };
        let relays = nodes.as_ref().map_or_else(|| running_relays(&mut admin), |nodes| Ok(nodes.relays()))?;
        setup.cluster_s = began.elapsed().as_secs_f64();
        let description = format!(
            "{} (seed {}, {} devices, {} events)",
            layout.name,
            layout.seed,
            workload.devices.len(),
            foresight.events
        );
        let meeting = Meeting::open(share, meet, description)?;

        say(options.verbose, format_args!("enrolling {} devices", workload.devices.len()));
        let began = Instant::now();
        let devices = invite(workload, &options, &meeting, &mut admin)?;
        setup.import_devices_s = began.elapsed().as_secs_f64();
        let receipts = foresight.backlog <= TRACKED_BACKLOG_MAX;
        let mut recorder = Recorder::create(&history.join(format!("operator-{}.jsonl", share.index)))?;
        recorder.record::<&str>(postern_history::Event::Outcomes { at: clock::now(), receipts });
        let crew = Crew::start(&options, workload, receipts, &relays, devices)?;
        let shared = Arc::new(Shared::new(
            share,
            crew,
            meeting,
            (admin.profile().clone(), admin_file),
            recorder,
            options.verbose,
        ));
        let own = nodes.map(|nodes| OwnCluster {
            cluster: nodes.cluster.clone(),
            sampler: Sampler::start(&nodes.cluster, shared.crew.worker_pids()),
            faults: Faults::start(shared.clone(), nodes, layout.seed, options.freezer),
        });
        enrol(workload, &foresight, &shared, &mut admin, &mut setup)?;
        Ok(Self {
            workload,
            events: workload.events()?.peekable(),
            options,
            operator: Operator::start(shared.clone(), admin),
            shared,
            own,
            setup,
            phases: vec![],
            latest_due: clock::now(),
            under_way: None,
            revoked: HashSet::new(),
            errands: Default::default(),
            faults: Default::default(),
        })
    }
}

/// Numbers each zone's relays by name, with `relay-2` before `relay-10`.
fn running_relays(admin: &mut Client) -> Result<Vec<(String, String)>> {
    let mut relays = admin.await_status(READY_TIME_MAX, |status| status.ready)?.relays;
    relays.sort_by_key(|relay| (relay.name.len(), relay.name.clone()));
    let mut counts = HashMap::<String, usize>::new();
    let name = |relay: RelayInfo| {
        let count = counts.entry(relay.zone.clone()).or_default();
        *count += 1;
        (relay.address, format!("relay:{}:{}", relay.zone, *count - 1))
    };
    Ok(relays.into_iter().map(name).collect())
}

/// Returns this share's devices. Share 0 adds all devices at once, so that missions are
/// placed as wholes. The others repeat their part of that request, which gives the same invites.
fn invite(
    workload: &Workload,
    options: &Options,
    meeting: &Meeting,
    admin: &mut Client,
) -> Result<Vec<Invited>> {
    let share = options.share();
    let own = || share.devices(workload);
    let mut add = |devices: Vec<&postern_workload::Device>| {
        let row = |device: &postern_workload::Device| DeviceRow {
            line: workload.index_of(&device.name).map_or(0, |index| u64::from(index) + 2),
            name: device.name.clone(),
            mission: device.mission.clone(),
            zone: device.zone.clone(),
            ..Default::default()
        };
        let request = AddDevices { rows: devices.into_iter().map(row).collect(), ..AddDevices::default() };
        admin.ask::<DevicesAdded>(Request::AddDevices(request)).map_err(|error| {
            let row = error.rows.first().map(|row| format!(" (line {}: {})", row.line, row.message));
            anyhow::anyhow!("adding the devices: {error}{}", row.unwrap_or_default())
        })
    };
    let all = share.leads().then(|| add(workload.devices.iter().collect())).transpose()?;
    meeting.meet(true)?;
    let added = all.map_or_else(|| add(own().collect()), Ok)?;
    let mut invites: HashMap<_, _> =
        added.invites.into_iter().map(|invite| (invite.name, invite.invite)).collect();
    own()
        .map(|device| {
            let problem = || {
                format!(
                    "{} has joined this network before: a workload needs a network of its own",
                    device.name
                )
            };
            let (name, invite) = invites.remove_entry(&device.name).with_context(problem)?;
            Ok(Invited { name, zone: device.zone.clone(), invite })
        })
        .collect()
}

/// Grants come last, since their validity runs from the import.
fn enrol(
    workload: &Workload,
    foresight: &Foresight,
    shared: &Shared,
    admin: &mut Client,
    setup: &mut Setup,
) -> Result<()> {
    let everyone = |action: &dyn Fn(usize) -> Action| {
        let began = Instant::now();
        for device in 0..workload.devices.len() {
            shared.crew.tell(device as u32, |slot| Order::Task { due: None, slot, action: action(device) });
        }
        shared.crew.reach(Goal::Idle, None)?;
        shared.meeting.meet(true).map(|_| began.elapsed().as_secs_f64())
    };
    setup.join_s = everyone(&|_| Action::Join)?;

    shared.say(format_args!("importing {} grants", workload.grants.len()));
    let began = Instant::now();
    if shared.share.leads() && !workload.grants.is_empty() {
        let rows =
            workload.grants.iter().map(|grant| ((grant.from.clone(), grant.to.clone()), grant.valid_for));
        operator::grant(shared, admin, rows.collect())?;
    }
    let mut announcing = Vec::new();
    for (audience, leads) in &foresight.announcers {
        let fill: Fill = audience.parse().map_err(anyhow::Error::msg)?;
        let members = workload.devices.iter().filter(|it| fill.covers(&it.zone) || leads.contains(&it.name));
        let edges = members.flat_map(|member| leads.iter().map(move |lead| [lead, &member.name]));
        let edges = Vec::from_iter(edges.filter(|[from, to]| from != to));
        if shared.share.leads() {
            operator::fill_mission(shared, admin, fill, leads, &edges)?;
        }
        announcing.extend(edges);
    }
    shared.meeting.meet(true)?;
    setup.import_grants_s = began.elapsed().as_secs_f64();

    let mut grants = vec![0; workload.devices.len()];
    let edges = workload
        .grants
        .iter()
        .map(|grant| [&grant.from, &grant.to])
        .chain(announcing)
        .filter_map(|[from, to]| Some((workload.index_of(from)?, workload.index_of(to)?)));
    for (from, to) in edges.filter(|(from, to)| from != to).collect::<HashSet<_>>() {
        grants[from as usize] += 1;
        grants[to as usize] += 1;
    }
    setup.learn_grants_s = everyone(&|device| Action::Learn { grants: grants[device] })?;
    Ok(())
}
