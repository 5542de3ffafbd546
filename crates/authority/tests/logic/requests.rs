//! Short ways to ask the rig's leader for things.

use std::time::Duration;

use postern_admin::*;
use postern_wire::pb::feed_request;
use postern_wire::*;

use crate::rig::{Rig, seconds};

/// The inside of the response that the request must get.
macro_rules! ask {
    ($rig:expr, $request:expr => $variant:ident) => {{
        let request = $request;
        match $rig.ask(request) {
            Ok(Response::$variant(inner)) => inner,
            other => panic!("unexpected answer {other:?}"),
        }
    }};
}
pub(crate) use ask;

pub(crate) const DAY_MS: u64 = 86_400_000;

pub(crate) fn device_rows(mission: &str, names: &[impl AsRef<str>]) -> AddDevices {
    let row = |(line, name): (u64, &str)| DeviceRow {
        line,
        name: name.into(),
        mission: mission.into(),
        zone: "north".into(),
        ..Default::default()
    };
    AddDevices { rows: (2..).zip(names.iter().map(AsRef::as_ref)).map(row).collect(), ..Default::default() }
}

pub(crate) fn grant_rows(edges: &[(impl AsRef<str>, impl AsRef<str>)]) -> AddGrants {
    let names = edges.iter().map(|(from, to)| (from.as_ref().to_owned(), to.as_ref().to_owned()));
    let row = |(line, (from, to))| GrantRow { line, from, to, validity: Validity::ForMs(DAY_MS) };
    AddGrants { rows: (2..).zip(names).map(row).collect(), ..Default::default() }
}

pub(crate) fn device(name: &str) -> Target {
    Target::Device { line: 0, name: name.into() }
}

pub(crate) fn edge(from: &str, to: &str) -> Target {
    Target::Edge { line: 0, from: from.into(), to: to.into() }
}

pub(crate) fn enrolment(invite: &str, key: PublicKey) -> pb::Signed {
    let invite = pb::Invite::from_text(invite).unwrap();
    let (signing_key, sealing_key) = (key.to_bytes(), key.to_bytes());
    let claim = pb::Enrolment {
        subject: invite.subject.clone(),
        signing_key,
        sealing_key,
        suite: SUITE.into(),
        reads: 0,
    };
    claim.sign(PublicKey::parse(&invite.root_key).unwrap().network(), 0, &invite.key().unwrap())
}

impl Rig {
    pub(crate) fn new_key(&mut self) -> PublicKey {
        let key = SigningKey::generate(&mut self.entropy);
        self.secrets.insert(key.public(), key.clone());
        key.public()
    }

    pub(crate) fn status(&mut self) -> Status {
        ask!(self, Request::Status => Status)
    }

    pub(crate) fn has_problem(&mut self, code: &str) -> bool {
        self.status().problems.iter().any(|problem| problem.code == code)
    }

    pub(crate) fn add_devices(&mut self, mission: &str, names: &[impl AsRef<str>]) -> Vec<DeviceInvite> {
        ask!(self, Request::AddDevices(device_rows(mission, names)) => DevicesAdded).invites
    }

    pub(crate) fn grant(&mut self, edges: &[(&str, &str)]) -> GrantsAdded {
        ask!(self, Request::AddGrants(grant_rows(edges)) => GrantsAdded)
    }

    pub(crate) fn drain(&mut self, name: &str) {
        ask!(self, Request::ChangeRelay { name: name.into(), change: RelayChange::Drain } => Relay);
    }

    pub(crate) fn rotation(&mut self, retire_older: bool) -> Request {
        let (epoch, key) = (self.status().signer + 1, SigningKey::generate(&mut self.entropy));
        Request::rotate_signer(&self.root, epoch, &key, retire_older, None)
    }

    pub(crate) fn rotate(&mut self, retire_older: bool) {
        let rotation = self.rotation(retire_older);
        assert_eq!(self.ask(rotation), Ok(Response::Done));
    }

    /// The command that `status` gives for a closed authority.
    pub(crate) fn advice(&mut self) -> Option<String> {
        self.status().problems.into_iter().next().filter(|problem| problem.code == "restoring")?.mend
    }

    /// Does what `status` asks for after a restore, as the commands do.
    pub(crate) fn follow_advice(&mut self) {
        for _ in 0..4 {
            match self.advice().as_deref() {
                Some("postern authority rotate-key --root-key FILE") => self.rotate(false),
                Some("postern authority resume --root-key FILE") => {
                    let stands = self.resume(false);
                    if stands.is_resumed && stands.unvouched.is_empty() {
                        [false, true].into_iter().for_each(|retire_older| self.rotate(retire_older));
                    }
                    self.run(seconds(4));
                }
                _ => return,
            }
        }
    }

    /// For a relay that no other key may write off.
    pub(crate) fn write_off_as_root(&mut self, name: &str) -> Result<Response, Error> {
        let write_off = WriteOff { relays: vec![name.into()], preview: true, ..Default::default() };
        let preview = ask!(self, Request::WriteOff(write_off.clone()) => WrittenOff);
        assert!(preview.needs_root && preview.lacks_reports);
        let root_order = Some(Attested::by_root(&preview.order, &self.root));
        self.ask(Request::WriteOff(WriteOff { root_order, preview: false, ..write_off }))
    }

    pub(crate) fn resume(&mut self, preview: bool) -> Resumption {
        let stands = self.resume_with(None);
        if preview { stands } else { self.resume_with(Some(stands)) }
    }

    pub(crate) fn resume_with(&mut self, agreed: Option<Resumption>) -> Resumption {
        match self.ask_as(self.root.public(), Request::ResumeAuthority { agreed }) {
            Ok(Response::Resumption(stands)) => stands,
            other => panic!("unexpected answer {other:?}"),
        }
    }

    /// The device as the log has it, committed or not.
    pub(crate) fn show(&mut self, name: &str) -> DeviceDetail {
        let shown = ask!(self, Request::ShowDevice { name: name.into(), replacement: None } => Device);
        DeviceDetail { device: crate::as_logged::device(shown.device), ..shown }
    }

    pub(crate) fn join(&mut self, enrolment: pb::Signed) -> Result<pb::DeviceCard, pb::Reason> {
        self.relays[0]
            .ask_feed(feed_request::Kind::Enrol(pb::Enrol { request: 1, enrolment: Some(enrolment) }));
        let deadline = self.now + seconds(5);
        while self.relays[0].enrolled.is_empty() {
            assert!(self.now < deadline, "the enrolment got no answer");
            self.step();
        }
        let enrolled = self.relays[0].enrolled.remove(0);
        enrolled.card.as_ref().map(|card| pb::DeviceCard::unverified(card).unwrap()).ok_or(enrolled.refused())
    }

    pub(crate) fn restriction(&mut self, action: Action, targets: Vec<Target>) -> Restrict {
        let (request, selection) =
            (RequestId(self.entropy.bytes()), Selection { targets, ..Default::default() });
        Restrict { request, action, selection, ..Default::default() }
    }

    /// Returns the number as soon as it is logged.
    pub(crate) fn revoke(&mut self, target: Target) -> u64 {
        let restrict = self.restriction(Action::Revoke, vec![target]);
        ask!(self, Request::Restrict(restrict) => Restricted).revocation.unwrap().number
    }

    /// As a command signs it when no leader serves it.
    pub(crate) fn sign(&mut self, key: PublicKey, request: &Request) -> (SignedRequest, pb::KeptRequest) {
        let asked =
            SignedRequest::new(request.clone(), None, RequestId(self.entropy.bytes()), self.true_time());
        let paper = asked.sign(&self.secrets[&key], self.root.public().network());
        (asked, paper)
    }

    /// Returns whether the node says that it keeps it.
    pub(crate) fn leave_with_node(&mut self, key: PublicKey, paper: pb::KeptRequest) -> bool {
        let link = self.open(postern_wire::Service::Admin, key);
        self.deliver(link, postern_wire::Message::encode_to_vec(&pb::Keep { request: Some(paper) }));
        !self.authority.take_keepings().is_empty()
    }

    /// Returns its nonce.
    pub(crate) fn keep(&mut self, key: PublicKey, request: &Request) -> RequestId {
        let (asked, paper) = self.sign(key, request);
        assert!(self.leave_with_node(key, paper));
        asked.nonce
    }

    pub(crate) fn leave_with_relay(&mut self, relay: usize, mut paper: pb::KeptRequest) {
        let sealed = postern_seal::seal_request(&std::mem::take(&mut paper.signed), self.request_reader());
        paper.sealed = sealed.unwrap().into();
        self.relays[relay].keep(paper);
    }

    pub(crate) fn revocation(&mut self, number: u64, wait: Duration) -> RevocationStatus {
        ask!(self, Request::RevocationStatus { number, wait_ms: wait.as_millis() as u64 } => Revocation)
    }

    /// Returns how long it took from now.
    pub(crate) fn await_commit(&mut self, number: u64) -> Duration {
        let start = self.now;
        let status = self.revocation(number, seconds(30));
        assert_eq!(status.state, CommitState::Committed, "{status:?}");
        self.now - start
    }
}
