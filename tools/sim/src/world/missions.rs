//! One mission that phones join and leave, and the orders that they send to it.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{
    ChangeMembers, CommitState, DeviceRow, Fill, Request, Response, RosterRow, SetMissions, SyncRoster, Talk,
};
use postern_device::{Pending, Wait};
use postern_history::{Event, Subjects};
use postern_wire::BundleId;

use crate::clock::{Micros, SECOND, unix};
use crate::trace;
use crate::world::drafts::Audience;
use crate::world::hosts::HostId;
use crate::world::orders::{Edge, LONG, Subject};
use crate::world::stops::Stops;
use crate::world::{Call, World};

pub(super) const MISSION: &str = "ridge";
/// After this long, no relay that has a fresh lease still lacks a change to the directory.
pub(super) const SPREAD_TIME: Micros = 10 * SECOND;

#[derive(Default)]
pub(crate) struct Mission {
    /// Since when each member's joining has been answered.
    members: BTreeMap<HostId, Micros>,
    /// Those that have ever asked to join.
    veterans: BTreeSet<HostId>,
    /// Those that have ever been asked to leave.
    leavers: BTreeSet<HostId>,
    /// Those whose joining or leaving is under way.
    moving: BTreeSet<HostId>,
    /// Those whose first joining is pending, and whether a restore may have undone it.
    joining: BTreeMap<HostId, bool>,
    /// The phone that the last roster lacked.
    unlisted: Option<HostId>,
    /// The rows with which the phones were added.
    pub(crate) homes: Vec<DeviceRow>,
    orders: Vec<Order>,
    /// The phone that writes to the [second mission](super::filling), once there is one.
    pub(super) outsider: Option<HostId>,
    pub(super) stops: Stops,
}

struct Order {
    id: BundleId,
    sender: HostId,
    /// Its place in the history.
    line: usize,
    /// Those who must get a copy unless they leave first, each with a time up to which every relay knew the directory.
    owed: BTreeMap<HostId, Micros>,
}

impl Mission {
    pub(crate) fn is_member(&self, phone: HostId) -> bool {
        self.members.contains_key(&phone)
    }

    /// From the request that leaves it off the roster until its return is committed.
    pub(super) fn is_unlisted(&self, phone: HostId) -> bool {
        self.unlisted == Some(phone)
    }

    /// Whether nobody is moving, or off the roster.
    pub(super) fn is_calm(&self) -> bool {
        self.moving.is_empty() && self.unlisted.is_none()
    }

    /// Whether both have been in it, and one has left.
    pub(crate) fn may_have_parted(&self, ends: [HostId; 2]) -> bool {
        ends.iter().all(|phone| self.veterans.contains(phone))
            && ends.iter().any(|phone| self.leavers.contains(phone))
    }
}

impl World {
    /// Makes it a mission of all phones, whose one lead can write to the others.
    pub(crate) fn fill_mission(&mut self, lead: HostId) {
        let (talk, members, asked_at) = (Some(Talk::Announce), Some(Fill::All), unix(self.now()));
        let set = SetMissions { missions: vec![MISSION.into()], talk, members, ..Default::default() };
        let (names, join) = (vec![self.name(lead)], Some(MISSION.into()));
        let join =
            Request::ChangeMembers(ChangeMembers { names, join, leads: Some(true), ..Default::default() });
        let joined = move |world: &mut Self, _| {
            for phone in world.phones() {
                world.mission.members.insert(phone, world.now());
                world.mission.veterans.insert(phone);
                world.roster.edges.extend((phone != lead).then_some(Edge {
                    from: lead,
                    to: phone,
                    until: LONG,
                }));
            }
            let edges =
                world.roster.edges.iter().map(|it| [it.from, it.to].map(|end| world.name(end))).collect();
            world.observer.record(Event::Granted {
                asked_at,
                at: unix(world.now()),
                edges,
                expires_at: unix(LONG),
            });
        };
        self.demand(Request::SetMissions(set), move |world, _| world.demand(join, joined));
    }

    /// Has a member leave, or another phone join, and calls `then` once that is in force.
    pub(crate) fn move_phone(&mut self, phone: HostId, then: impl FnOnce(&mut Self) + 'static) {
        if self.roster.is_revoked(phone)
            || self.mission.is_unlisted(phone)
            || !self.mission.moving.insert(phone)
        {
            return;
        }
        let leaves = self.mission.is_member(phone);
        let (leave, join) = (leaves.then(|| MISSION.into()), (!leaves).then(|| MISSION.into()));
        let request = ChangeMembers { names: vec![self.name(phone)], leave, join, ..Default::default() };
        let finish = self.begin_move(phone);
        let done = move |world: &mut Self| {
            finish(world);
            world.mission.moving.remove(&phone);
            then(world);
        };
        self.see_moved(phone, Request::ChangeMembers(request), false, Box::new(done));
    }

    /// Records that the phone is to leave or join. Returns what records that it has.
    fn begin_move(&mut self, phone: HostId) -> Call {
        let (at, device, mission) = (unix(self.now()), self.name(phone), String::from(MISSION));
        if self.mission.members.remove(&phone).is_some() {
            self.mission.leavers.insert(phone);
            self.mission
                .orders
                .iter_mut()
                .for_each(|it| it.owed.retain(|to, _| ![*to, it.sender].contains(&phone)));
            self.observer.record(Event::LeaveAsked { at, device: device.clone(), mission: mission.clone() });
            return Box::new(|world| {
                world.observer.record(Event::LeaveCommitted { at: unix(world.now()), device, mission })
            });
        }
        let is_return = !self.mission.veterans.insert(phone);
        if is_return {
            trace::count("return to a mission");
            self.observer.record(Event::ReturnAsked { at, device: device.clone(), mission: mission.clone() });
        } else {
            self.mission.joining.insert(phone, false);
        }
        Box::new(move |world| {
            let was_undone = world.mission.joining.remove(&phone) == Some(true);
            if was_undone {
                let (at, device, mission) = (unix(world.now()), device.clone(), mission.clone());
                world.observer.record(Event::ReturnAsked { at, device, mission });
            }
            if is_return || was_undone {
                world.observer.record(Event::ReturnCommitted { at: unix(world.now()), device, mission });
            }
            world.mission.members.insert(phone, world.now());
        })
    }

    /// A sender can hear of a joining that is still pending. If a restore loses it, the phone is no member until the
    /// request is repeated. To the checker that is a leaving which never commits.
    pub(crate) fn note_undone_joinings(&mut self) {
        let undone = self.mission.joining.iter().filter(|(_, is_undone)| !**is_undone);
        let undone = Vec::from_iter(undone.map(|(phone, _)| *phone));
        for phone in undone {
            self.mission.joining.insert(phone, true);
            self.mission.leavers.insert(phone);
            let (at, device, mission) = (unix(self.now()), self.name(phone), MISSION.into());
            self.observer.record(Event::LeaveAsked { at, device, mission });
            // With no other member, the restored log may not know the mission.
            if !self.mission.members.is_empty() && self.dice.percent(50) {
                self.leave_in_place_of_joining(phone);
            }
        }
    }

    /// The operator thinks better of it, and so commits that leaving after all.
    fn leave_in_place_of_joining(&mut self, phone: HostId) {
        let (device, mission) = (self.name(phone), String::from(MISSION));
        let names = vec![device.clone()];
        let leaving =
            ChangeMembers { names: names.clone(), leave: Some(mission.clone()), ..Default::default() };
        let done = Box::new(move |world: &mut Self| {
            world.observer.record(Event::LeaveCommitted { at: unix(world.now()), device, mission });
            world.mission.joining.remove(&phone);
            world.mission.moving.remove(&phone);
        });
        let is_joining = |it: &Request| matches!(it, Request::ChangeMembers(it) if it.names == names);
        if self.give_up(is_joining, move |world| {
            world.see_moved(phone, Request::ChangeMembers(leaving), false, done)
        }) {
            trace::count("undone joining answered with a leaving");
        }
    }

    /// Syncs a roster that lacks the phone, which holds all its edges. `then` gets what corrects that mistake.
    /// To the checker it is a suspension, so every accepted bundle must outlast it.
    pub(crate) fn leave_off_roster(&mut self, phone: HostId, then: impl FnOnce(&mut Self, Call) + 'static) {
        let subject = Subject::Device(phone);
        if !self.mission.is_calm()
            || self.roster.suspended.contains(&subject)
            || !self.roster.reserve(subject)
        {
            return;
        }
        self.mission.unlisted = Some(phone);
        let subjects = Subjects { devices: vec![self.name(phone)], edges: Vec::new() };
        self.observer.record(Event::SuspendAsked { at: unix(self.now()), subjects: subjects.clone() });
        let was_member = self.mission.is_member(phone);
        self.sync_roster(phone, false, was_member, move |world| {
            world
                .observer
                .record(Event::SuspendCommitted { at: unix(world.now()), subjects: subjects.clone() });
            then(world, Box::new(move |world| world.list_again(phone, was_member, subjects)));
        });
    }

    fn list_again(&mut self, phone: HostId, was_member: bool, subjects: Subjects) {
        // A roster that was drawn up before another phone's move would undo that.
        if !self.mission.moving.is_empty() {
            return self.after(SECOND / 10, move |world| world.list_again(phone, was_member, subjects));
        }
        self.observer.record(Event::ResumeAsked { at: unix(self.now()), subjects: subjects.clone() });
        self.sync_roster(phone, true, was_member, move |world| {
            world.observer.record(Event::ResumeCommitted { at: unix(world.now()), subjects });
            world.mission.unlisted = None;
            world.roster.free(Subject::Device(phone));
            world.try_invite_again(phone);
        });
    }

    /// A leaver's invite is refused, which ends that try. One that begins after her return must join.
    fn try_invite_again(&mut self, host: HostId) {
        if self.phone(host).is_some_and(|phone| !phone.joined && phone.logic.is_some()) {
            self.kill(host);
            self.start(host);
        }
    }

    /// Changes nothing but for this phone, which also leaves or joins the mission if it `moves`.
    fn sync_roster(
        &mut self,
        phone: HostId,
        is_listed: bool,
        moves: bool,
        then: impl FnOnce(&mut Self) + 'static,
    ) {
        let finish = moves.then(|| self.begin_move(phone));
        let (joiner, unlisted) = ((is_listed && moves).then_some(phone), (!is_listed).then_some(phone));
        let request = self.draw_up_roster(joiner, unlisted, None);
        self.hold_moves();
        let done = move |world: &mut Self| {
            finish.into_iter().for_each(|finish| finish(world));
            world.allow_moves();
            then(world);
        };
        self.see_moved(phone, request, false, Box::new(done));
    }

    /// Syncs a roster with the homes as they are now, and perhaps a further place for the phone.
    pub(super) fn sync_homes(
        &mut self,
        phone: HostId,
        place: Option<DeviceRow>,
        then: impl FnOnce(&mut Self) + 'static,
    ) {
        self.see_moved(phone, self.draw_up_roster(None, None, place), false, Box::new(then));
    }

    fn draw_up_roster(
        &self,
        joiner: Option<HostId>,
        unlisted: Option<HostId>,
        further: Option<DeviceRow>,
    ) -> Request {
        let members = self.mission.members.keys().copied().chain(joiner);
        let members = BTreeSet::from_iter(members.map(|member| self.name(member)));
        let listed =
            self.mission.homes.iter().filter(|row| unlisted.is_none_or(|it| row.name != self.name(it)));
        let in_mission = |row: &DeviceRow| DeviceRow { mission: MISSION.into(), ..row.clone() };
        let rows =
            listed.flat_map(|row| [Some(row.clone()), members.contains(&row.name).then(|| in_mission(row))]);
        let rows = rows.flatten().chain(further).map(|row| DeviceRow { is_vouched_for: true, ..row });
        let rows = rows.map(|device| RosterRow { device, ..Default::default() }).collect();
        let (leavers_max, ended_max) = (Some(1), Some(usize::MAX));
        Request::SyncRoster(SyncRoster { rows, leavers_max, ended_max, ..Default::default() })
    }

    /// A roster would undo any move that came after it was drawn up.
    pub(super) fn hold_moves(&mut self) {
        self.mission.moving.extend(0..self.hosts.len());
    }

    pub(super) fn allow_moves(&mut self) {
        self.mission.moving.clear();
    }

    /// The request is repeated once its revocation is committed, in case a restored authority has lost it meanwhile.
    fn see_moved(&mut self, phone: HostId, request: Request, has_waited: bool, then: Call) {
        self.ask(request.clone(), move |world, answer| {
            let changed = match answer {
                Ok(Response::MembersChanged(changed)) => changed,
                Ok(Response::DevicesAdded(added)) => added.members,
                Err(_) if world.roster.is_revoked(phone) => {
                    world.mission.moving.remove(&phone);
                    return;
                }
                other => return world.fail("operator", format!("{request:?} was answered with {other:?}")),
            };
            // The leaving that answers a lost joining counts nobody, even the first time.
            let is_undone = world.mission.joining.get(&phone) == Some(&true);
            let is_repeat = has_waited && changed.joined + changed.left == 0 && !is_undone;
            let Some(number) = changed.revocation.filter(|_| !is_repeat) else { return then(world) };
            world.ask(Request::RevocationStatus { number, wait_ms: 3_000 }, move |world, answer| {
                let is_committed =
                    matches!(answer, Ok(Response::Revocation(it)) if it.state == CommitState::Committed);
                world.see_moved(phone, request, is_committed, then);
            });
        });
    }

    pub(crate) fn send_order(&mut self, sender: HostId, validity: Micros) -> Option<BundleId> {
        let draft = self.draft(Audience::Mission, validity);
        self.queue(sender, &draft).map(|sent| sent.id)
    }

    /// For an order that goes to late joiners too, and is at that line of the history.
    pub(super) fn note_order(&mut self, sender: HostId, id: BundleId, line: usize) {
        self.mission.orders.push(Order { id, sender, line, owed: BTreeMap::new() });
        self.note_who_is_owed(sender, |order| order == id);
    }

    /// The phone has been offline, so whatever relays know by now counts for the orders that it has yet to address.
    pub(super) fn note_return_of_sender(&mut self, host: HostId) {
        if !self.mission.orders.iter().any(|order| order.sender == host) {
            return;
        }
        let Some(Ok(outbox)) = self.device(host).map(|device| device.outbox()) else { return };
        let awaits_members = |it: &&Pending| it.waits_for == Wait::Members;
        let waiting = BTreeSet::from_iter(outbox.iter().filter(awaits_members).map(|it| it.sent.id));
        self.note_who_is_owed(host, |order| waiting.contains(&order));
    }

    fn note_who_is_owed(&mut self, sender: HostId, is_unaddressed: impl Fn(BundleId) -> bool) {
        let leases = self.relays().into_iter().map(|relay| self.observer.lease_start(relay));
        let known = leases.min().unwrap_or(0).max(self.now().saturating_sub(SPREAD_TIME));
        let Mission { members, orders, .. } = &mut self.mission;
        let is_known = |phone| members.get(&phone).is_some_and(|at| *at < known);
        let edges = self.roster.edges.iter().filter(|edge| edge.from == sender && edge.until > LONG / 2);
        let owed = edges.map(|edge| (edge.to, known)).filter(|(to, _)| is_known(sender) && is_known(*to));
        for order in orders.iter_mut().filter(|order| order.sender == sender && is_unaddressed(order.id)) {
            order.owed.extend(owed.clone());
        }
    }

    /// Adds to the history those whom the phone has given a copy since it queued an order.
    pub(crate) fn review_orders(&mut self, host: HostId) {
        let own = self.mission.orders.iter().filter(|order| order.sender == host);
        for (id, line) in Vec::from_iter(own.map(|order| (order.id, order.line))) {
            let Some(device) = self.device(host) else { return };
            for copy in device.deliveries(id).expect("memory can be read") {
                if !self.mission.veterans.iter().any(|phone| self.name(*phone) == copy.to) {
                    self.fail("missions", format!("{id} is for {}, who was never in the mission", copy.to));
                }
                if let Event::Sent { to, .. } = &mut self.observer.history[line]
                    && !to.contains(&copy.to)
                {
                    trace::count("order addressed to a late joiner");
                    to.push(copy.to.clone());
                    let (at, stale_at) = (self.phone_time(), self.observer.greetings.last_stale(host));
                    if self.holds_as_repeat(host, id) {
                        self.observer.record(Event::Repeated { at, id: id.to_string(), to: copy.to.clone() });
                    }
                    self.observer.record(Event::Addressed { at, id: id.to_string(), to: copy.to, stale_at });
                }
            }
        }
    }

    /// Whether the phone has sent the order from its ticket since it was last restored. A joiner's copy is then on that
    /// branch too, and not behind what an earlier one had queued.
    fn holds_as_repeat(&self, host: HostId, order: BundleId) -> bool {
        let (order, device) = (order.to_string(), format!("device:{}", self.name(host)));
        let is_restore = |line: &&Event| matches!(line, Event::Fault { action, target, .. } if action == "rollback" && *target == device);
        let mut since = self.observer.history.iter().rev().take_while(|line| !is_restore(line));
        since.any(|line| matches!(line, Event::Repeated { id, .. } if *id == order))
    }

    /// A member must have a copy of each order that has left its outbox, whether or not the sender knew of her before.
    pub(crate) fn check_nobody_is_left_out(&mut self) {
        for Order { id, sender, line, owed } in std::mem::take(&mut self.mission.orders) {
            let Event::Sent { to, .. } = self.observer.history[line].clone() else { continue };
            // A backup may bring an order back that has left already, and then be lost itself.
            let has_left = to.iter().any(|name| self.observer.accepted.contains(&(id, name.clone())))
                && self.phone(sender).is_some_and(|phone| phone.backups.is_empty());
            for (member, known) in owed.into_iter().filter(|_| has_left) {
                let ends = [self.name(sender), self.name(member)];
                // Its grant must be as old as its membership, and never have been touched since.
                let is_late = |event: &Event| match event {
                    Event::Granted { at, edges, .. } => edges.contains(&ends) && *at >= unix(known),
                    _ => false,
                };
                if !to.contains(&ends[1])
                    && self.roster.is_open(sender, member)
                    && !self.observer.history.iter().any(is_late)
                {
                    self.fail("missions", format!("{id} left out {}, who was a member all along", ends[1]));
                }
            }
        }
    }
}
