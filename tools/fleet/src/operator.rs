//! Plays the operator: grants and revocations, each at its time and in order, on a thread of their own.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use postern_admin::limits::RULE_TERM_DEFAULT;
use postern_admin::{
    AddGrants, ChangeMembers, CommitState, ErrorKind, Fill, GrantRow, GrantsAdded, MembersChanged,
    MissionsSet, Request, Restrict, Restricted, RevocationStatus, Selection, SetMissions, Talk, Target,
    Validity,
};
use postern_history::{Event, Subjects};
use postern_operator::{Answer, Client, new_request_id};
use postern_workload::Edge;

use crate::clock::{self, Micros};
use crate::lock;
use crate::order::{Order, mission_of};
use crate::report::RevocationTime;
use crate::shared::{Shared, Ticket};

const LINE_EDGES_MAX: usize = 1_000;
/// Between looks at whether the run is over.
const PATIENCE: Duration = Duration::from_secs(5);

pub(crate) enum Errand {
    Grant { edges: Vec<Edge>, valid_s: u64 },
    Revoke(Revocation),
}

pub(crate) struct Revocation {
    pub subjects: Subjects,
    /// The revoked devices, and the recipients of the revoked edges, by their indexes.
    pub devices: Vec<u32>,
    pub recipients: Vec<u32>,
    pub phase: String,
}

pub(crate) struct Operator {
    errands: Sender<(Micros, Errand, Ticket)>,
    pub times: Arc<Mutex<Vec<RevocationTime>>>,
}

impl Operator {
    pub(crate) fn start(shared: Arc<Shared>, client: Client) -> Self {
        let (errands, incoming) = mpsc::channel();
        let times = Arc::<Mutex<_>>::default();
        let mut desk = Desk {
            client,
            returned: Arc::default(),
            shared,
            times: Arc::clone(&times),
            ordinal: 0,
            numbers: HashSet::new(),
        };
        std::thread::spawn(move || {
            for (due, errand, ticket) in incoming {
                if let Err(error) = desk.run(due, errand, ticket) {
                    desk.shared.warn(format!("{error:#}"));
                }
            }
        });
        Self { errands, times }
    }

    /// The ticket is dropped once the grant is made, or the revocation committed.
    pub(crate) fn submit(&self, due: Micros, errand: Errand, ticket: Ticket) {
        let _ = self.errands.send((due, errand, ticket));
    }
}

struct Desk {
    shared: Arc<Shared>,
    client: Client,
    /// The connection on which the last commit was awaited. A new one would add three round trips to the next.
    returned: Arc<Mutex<Option<Client>>>,
    times: Arc<Mutex<Vec<RevocationTime>>>,
    /// Counts the workload's revocations, alike in every share.
    ordinal: u64,
    /// Those that the authority has given so far.
    numbers: HashSet<u64>,
}

impl Desk {
    fn run(&mut self, due: Micros, errand: Errand, ticket: Ticket) -> Result<()> {
        clock::sleep_until(due);
        if let Some(client) = lock(&self.returned).take() {
            self.client = client;
        }
        match errand {
            Errand::Grant { .. } if !self.shared.share.leads() => Ok(()),
            Errand::Grant { edges, valid_s } => {
                let rows = edges.into_iter().map(|edge| (edge, Duration::from_secs(valid_s)));
                grant(&self.shared, &mut self.client, rows.collect())
            }
            Errand::Revoke(revocation) => self.revoke(due, revocation, ticket),
        }
    }

    fn revoke(&mut self, due: Micros, revocation: Revocation, ticket: Ticket) -> Result<()> {
        self.ordinal += 1;
        let (shared, times, ordinal) = (self.shared.clone(), self.times.clone(), self.ordinal);
        revocation.devices.iter().for_each(|device| shared.crew.tell(*device, Order::Condemned));
        shared.crew.flush();
        let asked = shared.share.leads().then(|| self.ask_to_revoke(&revocation.subjects)).transpose();
        if asked.is_err() {
            // The other shares must not wait for it.
            shared.meeting.announce_commit(ordinal)?;
        }
        let pending = asked?;
        // The waiting thread takes the open connection, so that no handshake counts towards the commit.
        let mut client = std::mem::replace(&mut self.client, shared.admin());
        let returned = self.returned.clone();
        std::thread::spawn(move || {
            let committed = match pending {
                Some((request, status, is_new)) => await_commit(&shared, &mut client, &request, status)
                    .and_then(|number| {
                        let (at, subjects) = (clock::now(), revocation.subjects);
                        let (devices, edges) = (subjects.devices.len(), subjects.edges.len());
                        let commit_ms = (at - due) as f64 / 1e3;
                        if is_new {
                            lock(&times).push(RevocationTime {
                                phase: revocation.phase,
                                number,
                                devices,
                                edges,
                                commit_ms,
                            });
                            shared.record(Event::RevokeCommitted { at, number, subjects });
                        }
                        shared.meeting.announce_commit(ordinal)
                    }),
                None => {
                    while !shared.is_over() && !shared.meeting.is_committed_within(ordinal, PATIENCE) {}
                    Ok(())
                }
            };
            *lock(&returned) = Some(client);
            if let Err(error) = committed {
                return shared.warn(format!("{error:#}"));
            }
            for (indexes, device) in [(revocation.devices, true), (revocation.recipients, false)] {
                indexes
                    .into_iter()
                    .for_each(|index| shared.crew.tell(index, |slot| Order::Committed { slot, device }));
            }
            shared.crew.flush();
            drop(ticket);
        });
        Ok(())
    }

    /// Also returns whether it is a new revocation. One that repeats an earlier one, or names nothing
    /// that exists, changes nothing and stays out of the history.
    fn ask_to_revoke(&mut self, subjects: &Subjects) -> Result<(Request, RevocationStatus, bool)> {
        let devices = subjects.devices.iter().map(|name| Target::Device { line: 0, name: name.clone() });
        let edges = subjects.edges.iter().map(|[from, to]| Target::Edge {
            line: 0,
            from: from.clone(),
            to: to.clone(),
        });
        let request = Request::Restrict(Restrict {
            request: new_request_id(),
            selection: Selection { targets: devices.chain(edges).collect(), ..Selection::default() },
            reason: "the workload says so".into(),
            skip_unknown: true,
            ..Restrict::default()
        });
        let asked = Event::RevokeAsked { at: clock::now(), subjects: subjects.clone() };
        let answer: Restricted = insist(&self.shared, &mut self.client, &request).context("revoking")?;
        let status = answer.revocation.context("a revocation named nothing that exists")?;
        let is_new = self.numbers.insert(status.number) || answer.already < answer.devices + answer.edges;
        if is_new {
            self.shared.record(asked);
        }
        Ok((request, status, is_new))
    }
}

/// Makes the mission of an alert's audience, whose rule grants the `edges`.
pub(crate) fn fill_mission(
    shared: &Shared,
    client: &mut Client,
    fill: Fill,
    leads: &BTreeSet<String>,
    edges: &[[&String; 2]],
) -> Result<()> {
    let (mission, asked_at) = (mission_of(&fill.to_string()), clock::now());
    let (talk, members, names) = (Some(Talk::Announce), Some(fill), leads.iter().cloned().collect());
    let set = SetMissions { missions: vec![mission.clone()], talk, members, ..Default::default() };
    let join = ChangeMembers { names, join: Some(mission), leads: Some(true), ..Default::default() };
    let _: MissionsSet = insist(shared, client, &Request::SetMissions(set))?;
    let _: MembersChanged = insist(shared, client, &Request::ChangeMembers(join))?;
    let (at, expires_at) = (clock::now(), asked_at + clock::micros(RULE_TERM_DEFAULT));
    for edges in edges.chunks(LINE_EDGES_MAX) {
        shared.record(Event::Granted { asked_at, at, edges: edges.into(), expires_at });
    }
    Ok(())
}

/// Leaves out, with a warning, the edges that the authority refuses, such as those of a revoked device.
pub(crate) fn grant(shared: &Shared, client: &mut Client, mut rows: Vec<(Edge, Duration)>) -> Result<()> {
    let asked_at = clock::now();
    let added: GrantsAdded = loop {
        let row = |(line, ((from, to), valid)): (u64, &(Edge, Duration))| GrantRow {
            line,
            from: from.clone(),
            to: to.clone(),
            validity: Validity::ForMs(valid.as_millis() as u64),
        };
        let request =
            AddGrants { rows: (1..).zip(&rows).map(row).collect(), regrant: true, ..AddGrants::default() };
        let refusal = match insist(shared, client, &Request::AddGrants(request)) {
            Ok(added) => break added,
            Err(refusal) => refusal,
        };
        let (lines, before): (HashSet<_>, _) =
            (refusal.rows.iter().map(|row| row.line).collect(), rows.len());
        rows = (1..).zip(rows).filter(|(line, _)| !lines.contains(line)).map(|(_, row)| row).collect();
        anyhow::ensure!(rows.len() < before, "granting: {refusal}");
        shared.warn(format!("{} grants were refused: {}", before - rows.len(), refusal.rows[0].message));
        if rows.is_empty() {
            return Ok(());
        }
    };
    let (at, mut by_validity) = (clock::now(), BTreeMap::<_, Vec<_>>::new());
    rows.iter().for_each(|((from, to), valid)| by_validity.entry(valid).or_default().push([from, to]));
    for (valid, edges) in by_validity {
        for edges in edges.chunks(LINE_EDGES_MAX) {
            let expires_at = (added.at + *valid).0 * 1_000;
            shared.record(Event::Granted { asked_at, at, edges: edges.into(), expires_at });
        }
    }
    Ok(())
}

/// Asks until the authority answers, however long the workload keeps it down.
fn insist<T: Answer>(
    shared: &Shared,
    client: &mut Client,
    request: &Request,
) -> Result<T, postern_admin::Error> {
    loop {
        match client.ask(request.clone()) {
            Err(error) if error.kind == ErrorKind::Unavailable && !shared.is_over() => {}
            answer => return answer,
        }
    }
}

/// Asks again if a restore of the authority loses the revocation before its commit.
fn await_commit(
    shared: &Shared,
    client: &mut Client,
    request: &Request,
    mut status: RevocationStatus,
) -> Result<u64> {
    while status.state == CommitState::Pending {
        let number = status.number;
        anyhow::ensure!(!shared.is_over(), "revocation {number} was never committed");
        status = match client.await_commit(status, PATIENCE, |_| {}) {
            Err(error) if error.kind == ErrorKind::NotFound => {
                let again: Restricted = insist(shared, client, request).context("revoking again")?;
                again.revocation.with_context(|| format!("all that revocation {number} named is lost"))?
            }
            answer => answer.with_context(|| format!("awaiting revocation {number}"))?,
        };
    }
    Ok(status.number)
}
