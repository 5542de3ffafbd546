//! No command leaves a withdrawn permission in force. Each test asks a relay's own gate.

mod causes;
mod doubts;
mod earlier_phones;
mod ends;
mod filled;
mod hubs;
mod huge_rule;
mod jobs;
mod keys;
mod lost_key;
mod old_data;
mod overlaps;
mod overtaken;
mod repeats;
mod resumptions;
mod steps_in_time;
pub(crate) mod unanswered;
mod widenings;

use postern_admin::*;
use postern_gate::{Stamp, Verdict};
use postern_seal::NamesKey;
use postern_wire::{GrantId, MissionTag, RequestId, Time, pb};

use crate::model::terms;
use crate::requests::{DAY_MS, ask, device_rows, grant_rows};
use crate::rig::{Rig, seconds};

fn rule(mission: &str, talk: Talk) -> SetMissions {
    SetMissions { talk: Some(talk), ..of(mission) }
}

fn of(mission: &str) -> SetMissions {
    SetMissions { missions: vec![mission.into()], ..Default::default() }
}

fn regroup(name: &str, leave: Option<&str>, join: Option<(&str, bool)>) -> Request {
    Request::ChangeMembers(ChangeMembers {
        names: vec![name.into()],
        leave: leave.map(Into::into),
        join: join.map(|(mission, _)| mission.into()),
        leads: join.map(|(_, leads)| leads),
        ..Default::default()
    })
}

fn roster(rows: &[(&str, &str, bool)]) -> Request {
    let row = |(name, mission, leads): &(&str, &str, bool)| RosterRow {
        device: DeviceRow { is_vouched_for: true, ..device_rows(mission, &[name]).rows.remove(0) },
        leads: Some(*leads),
    };
    let (rows, most) = (rows.iter().map(row).collect(), Some(usize::MAX));
    Request::SyncRoster(SyncRoster { rows, leavers_max: most, ended_max: most, ..Default::default() })
}

pub(crate) fn rows_for(edges: &[(&str, &str)], millis: u64) -> AddGrants {
    let mut add = grant_rows(edges);
    add.rows.iter_mut().for_each(|row| row.validity = Validity::ForMs(millis));
    add
}

fn renewal() -> Request {
    let validity = Validity::ForMs(30 * DAY_MS);
    let expiring_within_ms = 7 * DAY_MS;
    Request::RenewGrants(RenewGrants {
        expiring_within_ms,
        skip_lapsed: false,
        mission: None,
        validity,
        dry_run: false,
    })
}

/// `hq`, `ana` and `ben` are in `ridge`.
fn ridge() -> Rig {
    let mut rig = Rig::new(1);
    rig.add_devices("ridge", &["hq", "ana", "ben"]);
    rig
}

impl Rig {
    /// Returns once it is committed, and relays have all that came of it.
    #[track_caller]
    fn obey(&mut self, request: Request) -> Response {
        let response = self.ask(request).unwrap();
        self.run(seconds(2));
        response
    }

    fn set(&mut self, set: SetMissions) {
        self.obey(Request::SetMissions(set));
    }

    fn sync_of(&mut self, rows: AddGrants) -> Request {
        let sync = Some(RequestId(self.entropy.bytes()));
        Request::AddGrants(AddGrants { sync, ended_max: Some(usize::MAX), ..rows })
    }

    fn sync_grants(&mut self, rows: AddGrants) {
        let sync = self.sync_of(rows);
        self.obey(sync);
    }

    fn replacement(&mut self, name: &str, is_broken: bool) -> Request {
        let (request, reason) = (RequestId(self.entropy.bytes()), String::new());
        Request::ReplaceDevice { request, name: name.into(), reason, shown: None, is_broken }
    }

    fn release_of(&mut self, names: &[&str], before: Time) -> ReleaseQuarantine {
        let (request, devices) =
            (RequestId(self.entropy.bytes()), names.iter().map(|it| it.to_string()).collect());
        ReleaseQuarantine { request, devices, before, ..Default::default() }
    }

    fn release(&mut self, name: &str) {
        let release = self.release_of(&[name], self.true_time());
        self.obey(Request::ReleaseQuarantine(release));
    }

    /// What `status` says under that code.
    fn problem(&mut self, code: &str) -> Option<String> {
        self.status().problems.into_iter().find(|it| it.code == code).map(|it| it.message)
    }

    fn explain(&mut self, from: &str, to: &str) -> Explanation {
        ask!(self, Request::Why { from: from.into(), to: to.into() } => Explanation)
    }

    /// A bundle that relays accept now.
    fn mail(&mut self, from: &str, to: &str) -> Mail {
        let grant = self.explain(from, to).grant.unwrap().id;
        let mail = Mail { grant, received_at: self.true_time(), mission: None, untagged_at: None };
        self.run(seconds(1));
        mail
    }

    /// An order that the edge's present grant admits.
    #[track_caller]
    fn admitted_order(&mut self, from: &str, to: &str, mission: &str) -> Mail {
        let (mail, tag) = (self.mail(from, to), self.tag_of(mission));
        assert!(MissionTag::list(self.relays[0].grants[&mail.grant].1.missions()).any(|it| it == tag));
        Mail { mission: Some(tag), ..mail }
    }

    /// Some device of `ridge` must have an open invite.
    pub(crate) fn tag_of(&mut self, mission: &str) -> MissionTag {
        let invites = ask!(self, Request::ListInvites { mission: "ridge".into() } => DevicesAdded).invites;
        NamesKey::parse(&pb::Invite::from_text(&invites[0].invite).unwrap().names_key)
            .unwrap()
            .mission_tag(mission)
    }

    fn verdicts<T>(&self, mail: Mail, read: impl Fn(Verdict) -> T) -> Vec<T> {
        let stamp = mail.stamp();
        let relays = self.relays.iter().filter(|relay| !relay.silent);
        relays
            .map(|it| read(it.gate().check(self.now, &terms(mail.grant, &it.grants[&mail.grant].1), stamp)))
            .collect()
    }

    #[track_caller]
    fn hands_over(&self, mail: Mail) -> bool {
        let verdicts = self.verdicts(mail, |verdict| matches!(verdict, Verdict::Release(_)));
        assert!(verdicts.iter().all(|it| *it == verdicts[0]), "the relays disagree: {verdicts:?}");
        verdicts[0]
    }

    pub(crate) fn is_open(&mut self, from: &str, to: &str) -> bool {
        let mail = self.mail(from, to);
        self.hands_over(mail)
    }
}

#[derive(Clone, Copy)]
struct Mail {
    grant: GrantId,
    received_at: Time,
    mission: Option<MissionTag>,
    untagged_at: Option<Time>,
}

impl Mail {
    fn stamp(self) -> Stamp {
        let Self { received_at, mission, untagged_at, .. } = self;
        Stamp { expires_at: Time(u64::MAX), received_at, mission, untagged_at }
    }
}
