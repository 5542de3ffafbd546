//! Carries commands to the real authority, through the operator API.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_admin::*;
use postern_seal::NamesKey;
use postern_wire::{DeviceId, Entropy, MissionTag, PublicKey, RequestId, SigningKey, Time, pb};

use super::command::{
    Command, Edges, Ends, FIRST, LIMITED, MISSIONS, Mishap, Name, OPERATORS, Selector, Turn,
};
use super::interruptions::Interruptions;
use super::memory::Memory;
use super::rules::PhoneId;
use crate::relay::Relay;
use crate::requests::{DAY_MS, device, edge, enrolment};
use crate::rig::{Rig, seconds};

pub(super) struct Network {
    rig: Rig,
    keys: BTreeMap<Name, PublicKey>,
    phones: BTreeMap<DeviceId, PhoneId>,
    /// The authority's time after each step.
    moments: Vec<Time>,
    backups: Vec<Vec<u8>>,
    signer: u32,
    /// Relays' invites that are open.
    invites: Vec<String>,
    tags: BTreeMap<Name, MissionTag>,
    /// Or else their invites would expire in an outage, and the next roster would issue them anew.
    joins_phones: bool,
    unjoined: Vec<String>,
    /// What the last command said it would do to edges, if it says that.
    pub preview: Option<EdgesChanged>,
    /// If present, commands are also broken off, or begin amid each other.
    pub interruptions: Option<Interruptions>,
}

impl Network {
    pub(super) fn new(seed: u64, joins_phones: bool, has_hubs: bool) -> Self {
        let mut rig = Rig::without_relays(4);
        if has_hubs {
            rig.make_hubs_above(1 + seed as usize / 2 % 6);
        }
        rig.entropy = Entropy::from_seed(!seed);
        rig.add_relays(1 + seed as usize % 2);
        rig.await_ready();
        let mut keys = BTreeMap::from([(OPERATORS[0].0, rig.operator)]);
        keys.extend(OPERATORS[1..].iter().map(|(name, _)| (*name, rig.new_key())));
        let backups = vec![rig.backup()];
        let mut network = Self {
            rig,
            keys,
            phones: BTreeMap::new(),
            moments: Vec::new(),
            backups,
            signer: 1,
            invites: Vec::new(),
            tags: BTreeMap::new(),
            joins_phones,
            unjoined: Vec::new(),
            preview: None,
            interruptions: None,
        };
        for (name, role) in &OPERATORS[1..] {
            network.carry_out(OPERATORS[0].0, &Command::SetRole(name, *role)).unwrap();
        }
        network.settle();
        network
    }

    pub(super) fn rig(&self) -> &Rig {
        &self.rig
    }

    pub(super) fn phone(&self, id: DeviceId) -> PhoneId {
        *self.phones.get(&id).expect("a relay knows a phone that no operator was told of")
    }

    pub(super) fn tag(&self, mission: Name) -> MissionTag {
        self.tags[mission]
    }

    pub(super) fn now(&self) -> Time {
        self.moments[self.moments.len() - 1]
    }

    pub(super) fn day(&self, day: u64) -> Time {
        Time(self.moments[0].0 + day * DAY_MS)
    }

    /// Returns the answers once every relay has what came of them.
    pub(super) fn play(&mut self, turn: &Turn) -> Vec<Result<(), Error>> {
        self.preview = None;
        let answers = match turn {
            Turn::Alone(operator, command) => vec![self.carry_out(operator, command)],
            Turn::Repeated(command) => self.repeat(command),
            Turn::Overlapping(commands) => self.overlap(commands),
        };
        for invite in std::mem::take(&mut self.unjoined) {
            // The other command may have revoked it.
            let key = self.rig.new_key();
            _ = self.rig.join(enrolment(&invite, key));
        }
        (0..turn.steps()).for_each(|_| self.settle());
        answers
    }

    fn repeat(&mut self, command: &Command) -> Vec<Result<(), Error>> {
        let (before, mut first) = (self.rig.status().revocation, None);
        self.rig.relays[0].silent = true;
        let attempt = |_| {
            let (request, named) = self.request(command);
            let answer = self.rig.ask(request);
            let status = self.rig.status();
            let logged = *first.get_or_insert(status.revocation);
            if let Ok(response) = &answer {
                let awaited = revocation_in(response).unwrap_or(0).max(status.revocation_committed);
                assert!(logged == before || awaited >= logged, "it says done while {logged} is pending");
            }
            self.take_answer(answer, named)
        };
        let answers = (0..2).map(attempt).collect();
        self.rig.relays[0].silent = false;
        answers
    }

    fn overlap(&mut self, commands: &[Command; 2]) -> Vec<Result<(), Error>> {
        // Nobody would be told of a joiner's first phone if that were replaced at once.
        let has_phone = |name| self.phones.values().any(|it| it.0 == name);
        let replaces_joiner =
            matches!(commands[1], Command::Replace(it) | Command::ReplaceBroken(it) if !has_phone(it));
        self.rig.stuck = self.interruptions.is_none() || replaces_joiner;
        let sent = commands.each_ref().map(|command| {
            let (request, named) = self.request(command);
            let link = self.rig.send(self.keys[FIRST], request);
            match &mut self.interruptions {
                Some(interruptions) => interruptions.let_run(&mut self.rig),
                None => self.rig.run(Duration::from_millis(300)),
            }
            (link, named)
        });
        self.rig.stuck = false;
        let answers = sent.map(|(link, named)| match self.rig.answer(link, seconds(60)) {
            Some(Step::Finished(answer)) => (answer, named),
            other => panic!("unexpected answer {other:?}"),
        });
        answers.into_iter().map(|(answer, named)| self.take_answer(answer, named)).collect()
    }

    fn carry_out(&mut self, operator: Name, command: &Command) -> Result<(), Error> {
        let key = self.keys[operator];
        match *command {
            Command::RotateKey { retire_older } => return self.rotate_key(key, retire_older),
            Command::ReplaceNode => return self.replace_node(key),
            Command::AddRelay => return self.add_relay(key),
            Command::BackUp => {
                return self
                    .ask_node(key, NodeRequest::Backup)
                    .map(|()| self.backups.push(self.rig.backup()));
            }
            Command::Mishap(mishap) => self.suffer(mishap),
            Command::Outage { days } => self.let_days_pass(days),
            _ => return self.preview_and_ask(key, command),
        }
        Ok(())
    }

    fn let_days_pass(&mut self, days: u64) {
        self.try_invites();
        // A little more at first, so that no end is ever near.
        let margin = if self.now() < self.day(1) { seconds(600) } else { Duration::ZERO };
        self.rig.now = self.rig.now + margin + Duration::from_millis(days * DAY_MS);
        self.rig.take_over(Some(&self.rig.backup()));
        self.rig.await_ready();
        self.rig.run(seconds(1));
    }

    /// With the names that may get new phones by it.
    fn request(&mut self, command: &Command) -> (Request, Vec<Name>) {
        let request = RequestId(self.rig.entropy.bytes());
        let (reason, mut named) = (String::new(), Vec::new());
        let request = match command.clone() {
            Command::AddDevices(rows) => {
                named.extend(rows.iter().map(|(name, _)| *name));
                Request::AddDevices(AddDevices {
                    rows: rows.into_iter().map(device_row).collect(),
                    ..Default::default()
                })
            }
            Command::SetRule { mission, talk, until_day } => Request::SetMissions(SetMissions {
                missions: vec![mission.into()],
                talk: Some(talk),
                until: Some(self.day(until_day)),
                // So long that each grant runs to the mission's end.
                term_ms: Some(3_000 * DAY_MS),
                ..Default::default()
            }),
            Command::SetEnd { mission, until_day } => Request::SetMissions(SetMissions {
                missions: vec![mission.into()],
                until: Some(self.day(until_day)),
                term_ms: Some(3_000 * DAY_MS),
                ..Default::default()
            }),
            Command::ChangeMembers { names, join, leave } => Request::ChangeMembers(ChangeMembers {
                names: names.into_iter().map(Into::into).collect(),
                join: join.map(|(mission, _)| mission.into()),
                leads: join.and_then(|(_, leads)| leads),
                leave: leave.map(Into::into),
                ..Default::default()
            }),
            Command::SyncRoster { rows, insists } => {
                named.extend(rows.iter().map(|(name, ..)| *name));
                let row = |(name, mission, leads)| RosterRow { device: device_row((name, mission)), leads };
                let rows = rows.into_iter().map(row).collect();
                let most = insists.then_some(usize::MAX);
                Request::SyncRoster(SyncRoster {
                    rows,
                    leavers_max: most,
                    ended_max: most,
                    ..Default::default()
                })
            }
            Command::RefusedRoster(names) => {
                let device = |name| DeviceRow { has_left: true, ..device_row((name, "")) };
                let rows =
                    names.into_iter().map(|it| RosterRow { device: device(it), leads: None }).collect();
                Request::HoldLeavers(RefusedRoster {
                    refusal: "a bad cell".into(),
                    rows,
                    ..Default::default()
                })
            }
            Command::RevokeWithoutKey(selector) => {
                let selection = Selection { may_be_late: true, ..self.selection(&[selector]) };
                Request::Restrict(Restrict {
                    request,
                    action: Action::Revoke,
                    selection,
                    ..Default::default()
                })
            }
            Command::Renew { within_days, until_day } => Request::RenewGrants(RenewGrants {
                expiring_within_ms: within_days * DAY_MS,
                skip_lapsed: false,
                mission: None,
                validity: Validity::Until(self.day(until_day)),
                dry_run: false,
            }),
            Command::Replace(name) | Command::ReplaceBroken(name) => {
                named.push(name);
                let is_broken = matches!(command, Command::ReplaceBroken(_));
                Request::ReplaceDevice { request, name: name.into(), reason, shown: None, is_broken }
            }
            Command::ReplaceRevoked(names) => {
                named.extend(&names);
                Request::ReplaceRevoked {
                    request,
                    names: names.into_iter().map(Into::into).collect(),
                    reason,
                }
            }
            Command::Grant { edges, until_day, regrant } => {
                let validity = Validity::Until(self.day(until_day));
                Request::AddGrants(AddGrants { regrant, ..grants(edges, validity, request) })
            }
            Command::Restrict(action, selectors) => {
                let selection = self.selection(&selectors);
                Request::Restrict(Restrict { request, action, selection, ..Default::default() })
            }
            Command::Release { name, before } => {
                let (devices, before) = (vec![name.into()], self.moments[before]);
                Request::ReleaseQuarantine(ReleaseQuarantine {
                    request,
                    devices,
                    before,
                    clocks_were_right: self.has_restarts(),
                    ..Default::default()
                })
            }
            Command::Discard(name) => Request::DiscardQuarantine(DiscardQuarantine {
                request,
                devices: vec![name.into()],
                released_too: true,
                ..Default::default()
            }),
            Command::SetRole(name, role) => Request::AddOperator(AddOperator {
                name: name.into(),
                key: self.keys[name],
                role,
                valid_ms: 3_000 * DAY_MS,
                missions: Vec::from_iter((name == LIMITED).then(|| MISSIONS[0].into())),
            }),
            Command::ConfirmTime => {
                // It draws the late bound in, and the model's moments must rise.
                self.rig.run(self.now() - self.rig.true_time());
                Request::ConfirmClocks { now: self.rig.true_time() }
            }
            Command::ChangeRelay { relay, change } => {
                Request::ChangeRelay { name: format!("r{relay}"), change }
            }
            other => unreachable!("{other:?} is no plain request"),
        };
        (request, named)
    }

    fn preview_and_ask(&mut self, key: PublicKey, command: &Command) -> Result<(), Error> {
        let (request, named) = self.request(command);
        self.preview = self.try_out(key, request.clone());
        let foreseen = match &request {
            Request::ReplaceDevice { name, is_broken, .. } => {
                let preview = Request::preview_replacement(name.clone(), *is_broken);
                Some(self.rig.ask_as(key, preview).err())
            }
            _ => None,
        };
        let is_interrupted =
            command.changes_permissions() && self.interruptions.as_mut().is_some_and(Interruptions::strikes);
        let answer =
            if is_interrupted { self.ask_twice(key, request) } else { self.rig.ask_as(key, request) };
        if let Some(refusal) = foreseen {
            assert_eq!(refusal.as_ref(), answer.as_ref().err(), "the preview is not what is done");
        }
        self.take_answer(answer, named)
    }

    /// The first try is broken off.
    fn ask_twice(&mut self, key: PublicKey, request: Request) -> Result<Response, Error> {
        let mut interruptions = self.interruptions.take().expect("only these break a try off");
        // One that would be refused may be a slip for anything, and stops all deliveries.
        let may_be_kept = self.preview.is_some();
        interruptions.break_off(&mut self.rig, (key, &request), &self.backups, may_be_kept);
        self.await_hearing();
        self.rotate_key_if_advised();
        let mut answer = self.rig.ask_as(key, request.clone());
        // A restore can bring back a move's leaving without its joining. The repeat says that the device is not there.
        if let Request::ChangeMembers(change @ ChangeMembers { join: Some(_), .. }) = request
            && self.preview.is_some()
            && answer.as_ref().is_err_and(|it| it.message.contains("is not in mission"))
        {
            answer = self.rig.ask(Request::ChangeMembers(ChangeMembers { leave: None, ..change }));
        }
        interruptions.note_answer(&mut self.rig, key, answer.as_ref().ok().and_then(revocation_in));
        self.interruptions = Some(interruptions);
        self.try_invites();
        answer
    }

    fn take_answer(&mut self, answer: Result<Response, Error>, named: Vec<Name>) -> Result<(), Error> {
        let invites = match answer? {
            Response::DevicesAdded(added) => added.invites,
            Response::DeviceReplaced(replaced) => vec![replaced.invite],
            _ => Vec::new(),
        };
        for DeviceInvite { invite, .. } in invites {
            let names = NamesKey::parse(&pb::Invite::from_text(&invite).unwrap().names_key).unwrap();
            self.tags = MISSIONS.map(|mission| (mission, names.mission_tag(mission))).into();
            self.unjoined.extend(self.joins_phones.then_some(invite));
        }
        named.into_iter().for_each(|name| self.learn_phone(name));
        Ok(())
    }

    fn try_out(&mut self, key: PublicKey, request: Request) -> Option<EdgesChanged> {
        let request = match request {
            Request::SetMissions(it) => Request::SetMissions(SetMissions { dry_run: true, ..it }),
            Request::ChangeMembers(it) => Request::ChangeMembers(ChangeMembers { dry_run: true, ..it }),
            Request::SyncRoster(it) => Request::SyncRoster(SyncRoster { dry_run: true, ..it }),
            _ => return None,
        };
        self.rig.ask_as(key, request).ok().map(edges_in)
    }

    fn selection(&self, selectors: &[Selector]) -> Selection {
        let mut selection = Selection::default();
        for selector in selectors {
            match *selector {
                Selector::Device(name) => selection.targets.push(device(name)),
                Selector::Edge((from, to)) => selection.targets.push(edge(from, to)),
                Selector::Mission(name) => {
                    selection.targets.push(Target::Mission { line: 0, name: name.into() })
                }
                Selector::IssuedBy { operator, since } => {
                    selection.issued_by = Some(operator.into());
                    selection.since = since.map(|step| self.moments[step]);
                    selection.clocks_were_right = self.has_restarts();
                }
            }
        }
        selection
    }

    /// Of every machine. A time that an operator gives is then moved back, unless she vouches for the clocks.
    fn has_restarts(&self) -> bool {
        self.interruptions.is_some()
    }

    fn learn_phone(&mut self, name: Name) {
        let earlier = self.phones.values().filter(|phone| phone.0 == name).count();
        self.phones.entry(self.rig.show(name).device.id).or_insert((name, earlier));
    }

    fn rotate_key(&mut self, operator: PublicKey, retire_older: bool) -> Result<(), Error> {
        let key = SigningKey::generate(&mut self.rig.entropy);
        self.rig.ask_as(
            operator,
            Request::rotate_signer(
                &self.rig.root,
                self.signer + 1,
                &key,
                retire_older,
                self.rig.nodes_digest(),
            ),
        )?;
        self.signer += 1;
        self.invites.retain(|_| !retire_older);
        Ok(())
    }

    fn add_relay(&mut self, operator: PublicKey) -> Result<(), Error> {
        let name = format!("new{}", self.moments.len());
        let row = AddRelay { address: format!("{name}:1"), name, zone: "west".into() };
        let Response::RelayInvites(mut invites) = self.rig.ask_as(operator, Request::AddRelays(vec![row]))?
        else {
            panic!("no invites")
        };
        self.invites.push(invites.remove(0).invite);
        Ok(())
    }

    fn try_invites(&mut self) {
        for invite in std::mem::take(&mut self.invites) {
            self.rig.relays.push(Relay::new(&invite, &mut self.rig.entropy));
            let deadline = self.rig.now + seconds(5);
            while self.rig.relays.last().is_some_and(|relay| relay.checkpoint.is_none()) {
                assert!(self.rig.now < deadline, "a relay's invite is lost");
                self.rig.step();
            }
        }
    }

    /// The new node gets the others' snapshot, and then leads.
    fn replace_node(&mut self, operator: PublicKey) -> Result<(), Error> {
        let key = self.rig.new_key();
        self.ask_node(
            operator,
            NodeRequest::Replace { zone: "west".into(), address: "new:1".into(), key, only_checks: false },
        )?;
        self.rig.take_over(Some(&self.rig.backup()));
        Ok(())
    }

    /// The logic only allows or refuses these, and leaves the rest to its process.
    fn ask_node(&mut self, operator: PublicKey, request: NodeRequest) -> Result<(), Error> {
        let link = self.rig.send(operator, Request::Node(request));
        if let Some(Step::Finished(Err(error))) = self.rig.answer(link, Duration::from_millis(100)) {
            return Err(error);
        }
        assert_eq!(self.rig.authority.take_node_requests().len(), 1);
        Ok(())
    }

    fn suffer(&mut self, mishap: Mishap) {
        let before = Memory::of(&mut self.rig, self.interruptions.is_some());
        match mishap {
            Mishap::Restore { backup } => {
                self.rig.take_over(Some(&self.backups[backup % self.backups.len()]))
            }
            Mishap::WipeAuthority => {
                self.rig.take_over(None);
                self.rig.authority.note_use();
            }
            Mishap::WipeRelay { relay } => {
                let relays = self.rig.relays.len();
                return self.rig.relays[relay % relays].wipe();
            }
        }
        self.await_hearing();
        assert_eq!(Memory::of(&mut self.rig, self.interruptions.is_some()), before);
        self.rotate_key_if_advised();
        self.try_invites();
    }

    fn await_hearing(&mut self) {
        self.rig.ask(Request::WhoAmI).unwrap();
    }

    /// After a restore, the runbook has an admin do what `status` asks for.
    fn rotate_key_if_advised(&mut self) {
        if self.rig.advice().is_some_and(|command| command.contains("rotate-key")) {
            self.rotate_key(self.rig.operator, false).unwrap();
        }
    }

    fn settle(&mut self) {
        self.moments.push(await_relays(&mut self.rig));
    }
}

/// Returns the authority's time once every relay has all that there is.
pub(super) fn await_relays(rig: &mut Rig) -> Time {
    let (began, deadline) = (rig.now, rig.now + seconds(30));
    loop {
        rig.run(Duration::from_millis(20));
        let status = rig.status();
        let is_current = |relay: &Relay| {
            relay.leased_at > Some(began)
                && relay.checkpoint().revocation == status.revocation
                && relay.is_fed()
        };
        if rig.relays.iter().all(is_current) && !rig.authority.has_remainders() {
            return status.time.late;
        }
        assert!(rig.now < deadline, "the relays never caught up: {:?}", status.problems);
        rig.run(Duration::from_millis(100));
    }
}

pub(super) fn edges_in(response: Response) -> EdgesChanged {
    match response {
        Response::MissionsSet(it) => it.edges,
        Response::MembersChanged(it) => it.edges,
        Response::DevicesAdded(it) => it.members.edges,
        other => panic!("unexpected answer {other:?}"),
    }
}

/// The one that the command would wait for.
fn revocation_in(response: &Response) -> Option<u64> {
    match response {
        Response::MissionsSet(it) => it.revocation,
        Response::MembersChanged(it) => it.revocation,
        Response::DevicesAdded(it) => it.members.revocation,
        Response::GrantsAdded(it) => it.revocation,
        Response::Restricted(it) => it.revocation.as_ref().map(|it| it.number),
        _ => None,
    }
}

fn device_row((name, mission): (Name, Name)) -> DeviceRow {
    DeviceRow { name: name.into(), mission: mission.into(), is_vouched_for: true, ..Default::default() }
}

fn grants(edges: Edges, validity: Validity, request: RequestId) -> AddGrants {
    let row = |(from, to): Ends| GrantRow { line: 0, from: from.into(), to: to.into(), validity };
    let rows = |listed: Vec<Ends>| listed.into_iter().map(row).collect();
    match edges {
        Edges::Import(listed) => AddGrants { rows: rows(listed), ..Default::default() },
        Edges::Typed(listed) => AddGrants { rows: rows(listed), is_by_hand: true, ..Default::default() },
        Edges::Sync(listed) => AddGrants {
            rows: rows(listed),
            sync: Some(request),
            ended_max: Some(usize::MAX),
            ..Default::default()
        },
        Edges::Mission(name) => AddGrants {
            mission: Some(MissionGrant { mission: name.into(), validity }),
            is_by_hand: true,
            ..Default::default()
        },
    }
}
