//! Every request that widens a permission, and that `--issued-by` closes what each has opened.

use std::collections::HashSet;
use std::mem::discriminant;

use postern_wire::PublicKey;

use super::*;
use crate::requests::{device, edge};

#[derive(PartialEq)]
enum Reach {
    /// It lets no phone collect more than before.
    Nothing,
    /// It must be the theft in one of the [`THEFTS`].
    Permission,
    /// Keys, servers and the time. The runbook has steps of its own for these, since closing them unasked could leave a
    /// network with no admin, or with too few servers.
    Staff,
}

/// No arm takes the rest, so a new request has to be judged here.
fn reach(request: &Request) -> Reach {
    use Request::*;
    match request {
        AddDevices(_)
        | Reinvite { .. }
        | ListInvites { .. }
        | ReplaceDevice { .. }
        | ReplaceRevoked { .. }
        | IdentifyDevice { .. }
        | RenamePerson { .. }
        | MarkServers(_)
        | SetMissions(_)
        | ChangeMembers(_)
        | SyncRoster(_)
        | AddGrants(_)
        | RenewGrants(_)
        | Restrict(_)
        | ReleaseQuarantine(_) => Reach::Permission,
        AddOperator(_)
        | AddRelays(_)
        | ChangeRelay { .. }
        | WriteOff(_)
        | Node(_)
        | ConfirmClocks { .. }
        | ResumeDeliveries { .. }
        | NoteServed { .. }
        | RotateSigner { .. }
        | Found
        | ResumeAuthority { .. } => Reach::Staff,
        Status
        | WhoAmI
        | ListKeepers
        | ListDevices(_)
        | ShowDevice { .. }
        | ShowMailbox { .. }
        | FindNames { .. }
        | ListMissions(_)
        | ShowMission { .. }
        | ListGrants(_)
        | Why { .. }
        | RevocationStatus { .. }
        | ListRevocations(_)
        | RevocationReport { .. }
        | Exposure { .. }
        | ReportedBundles { .. }
        | ListQuarantine { .. }
        | ListOperators
        | Audit(_)
        | ListRelays
        | DiscardQuarantine(_)
        | NoteAnswer { .. }
        | RevokeOperator { .. }
        | RevokeRelay { .. }
        | HoldLeavers(_)
        | DismissRoster
        | DeviceRows(_)
        | GrantRows(_)
        | RosterRows(_) => Reach::Nothing,
    }
}

/// Those of the first arm.
const WIDENING_REQUESTS: usize = 15;

/// What a theft opens.
enum Opening {
    Mail(Mail),
    /// For what is sent after the theft.
    Edge(&'static str, &'static str),
    /// From `hq` to `ana`, whose edge stays open.
    Orders(&'static str),
    Phone(&'static str),
    Id(&'static str),
    Server(&'static str),
}

/// Prepares the network, and returns the thief's request.
type Theft = fn(&mut Rig, PublicKey) -> (Request, Opening);

fn by_hand(regrant: bool) -> Request {
    Request::AddGrants(AddGrants { regrant, is_by_hand: true, ..grant_rows(&[("hq", "ana")]) })
}

fn filled(members: &str, talk: Talk) -> SetMissions {
    SetMissions { members: Some(members.parse().unwrap()), ..rule("alerts", talk) }
}

fn lead_alerts(rig: &mut Rig, members: &str) -> Opening {
    rig.obey(by_hand(false));
    rig.set(filled(members, Talk::Announce));
    rig.obey(regroup("hq", None, Some(("alerts", true))));
    Opening::Orders("alerts")
}

fn in_south() -> DeviceRow {
    DeviceRow { zone: "south".into(), ..device_rows("ridge", &["ana"]).rows.remove(0) }
}

const ALL: [(&str, &str, bool); 3] =
    [("hq", "ridge", false), ("ben", "ridge", false), ("ana", "ridge", false)];

const THEFTS: [(&str, Theft); 26] = [
    ("a person's new name", |rig, _| {
        rig.obey(Request::IdentifyDevice { name: "ana".into(), id: "E100".into() });
        (Request::RenamePerson { name: "ana".into(), new_name: "eve".into() }, Opening::Id("ana"))
    }),
    ("a server's mark", |_, _| {
        let mark = MarkServers { names: vec!["ana".into()], are_servers: true, ..Default::default() };
        (Request::MarkServers(mark), Opening::Server("ana"))
    }),
    ("a new device", |_, _| (Request::AddDevices(device_rows("ridge", &["eve"])), Opening::Phone("eve"))),
    ("a new invite", |_, _| {
        (Request::Reinvite { name: "ana".into(), invite_valid_ms: None }, Opening::Phone("ana"))
    }),
    ("the key's open invites", |rig, key| {
        rig.obey_thief(key, Request::AddDevices(device_rows("ridge", &["eve"])));
        (Request::ListInvites { mission: "ridge".into() }, Opening::Phone("eve"))
    }),
    ("a new phone", |rig, _| (rig.replacement("ana", false), Opening::Phone("ana"))),
    ("a revoked name's new phone", |rig, _| {
        rig.revoke(device("ana"));
        let (request, names) = (RequestId([7; 16]), vec!["ana".into()]);
        (Request::ReplaceRevoked { request, names, reason: String::new() }, Opening::Phone("ana"))
    }),
    ("an id", |_, _| (Request::IdentifyDevice { name: "ana".into(), id: "E100".into() }, Opening::Id("ana"))),
    ("a rule", |_, _| (Request::SetMissions(rule("ridge", Talk::All)), Opening::Edge("hq", "ana"))),
    ("a later end", |rig, _| {
        rig.set(SetMissions { until: Some(rig.true_time() + seconds(20)), ..rule("ridge", Talk::All) });
        rig.run(seconds(30));
        (Request::SetMissions(SetMissions { open_ended: true, ..of("ridge") }), Opening::Edge("hq", "ana"))
    }),
    ("a fill", |rig, _| (Request::SetMissions(filled("all", Talk::Announce)), lead_alerts(rig, "named"))),
    ("a wider fill that lets nobody talk", |rig, _| {
        (Request::SetMissions(filled("all", Talk::None)), lead_alerts(rig, "zone:south"))
    }),
    ("a membership", |rig, _| (regroup("ana", None, Some(("alerts", false))), lead_alerts(rig, "named"))),
    ("a lead", |rig, _| {
        rig.set(rule("ridge", Talk::Leads));
        (regroup("ana", None, Some(("ridge", true))), Opening::Edge("hq", "ana"))
    }),
    ("the end of an exception", |rig, _| {
        let opening = lead_alerts(rig, "all");
        rig.obey(regroup("ana", Some("alerts"), None));
        (regroup("ana", None, Some(("alerts", false))), opening)
    }),
    ("a first mission, and with it the fleet's", |rig, _| {
        let opening = lead_alerts(rig, "all");
        rig.obey(regroup("ana", Some("ridge"), None));
        (regroup("ana", None, Some(("harbour", false))), opening)
    }),
    ("an imported zone", |rig, _| {
        (
            Request::AddDevices(AddDevices { rows: vec![in_south()], ..Default::default() }),
            lead_alerts(rig, "zone:south"),
        )
    }),
    ("a roster's zone", |rig, _| {
        let Request::SyncRoster(mut sync) = roster(&ALL) else { unreachable!() };
        sync.rows[2].device = in_south();
        (Request::SyncRoster(sync), lead_alerts(rig, "zone:south"))
    }),
    ("a leaver's return", |rig, _| {
        rig.obey(by_hand(false));
        rig.obey(roster(&ALL[..2]));
        (roster(&ALL), Opening::Edge("hq", "ana"))
    }),
    ("a grant", |_, _| (by_hand(false), Opening::Edge("hq", "ana"))),
    ("the regrant of a withdrawn edge", |rig, _| {
        rig.obey(by_hand(false));
        rig.sync_grants(grant_rows(&[("hq", "ben")]));
        (by_hand(true), Opening::Edge("hq", "ana"))
    }),
    ("the regrant of a revoked edge that a rule permits", |rig, _| {
        rig.set(rule("ridge", Talk::All));
        rig.revoke(edge("hq", "ana"));
        (by_hand(true), Opening::Edge("hq", "ana"))
    }),
    ("a regrant that has lapsed, and whose edge a rule has renewed", |rig, _| {
        rig.set(rule("ridge", Talk::All));
        rig.revoke(edge("hq", "ana"));
        (
            Request::AddGrants(AddGrants { regrant: true, ..rows_for(&[("hq", "ana")], 10_000) }),
            Opening::Edge("hq", "ana"),
        )
    }),
    ("a renewal", |rig, _| {
        rig.obey(Request::AddGrants(rows_for(&[("hq", "ana")], 10_000)));
        rig.run(seconds(20));
        (renewal(), Opening::Edge("hq", "ana"))
    }),
    ("a resumption", |rig, _| {
        rig.obey(by_hand(false));
        rig.restrict(Action::Suspend, device("ana"));
        (Request::Restrict(rig.restriction(Action::Resume, vec![device("ana")])), Opening::Edge("hq", "ana"))
    }),
    ("a release", |rig, _| {
        rig.obey(by_hand(false));
        let mail = rig.mail("hq", "ana");
        rig.revoke(device("hq"));
        (Request::ReleaseQuarantine(rig.release_of(&["hq"], rig.true_time())), Opening::Mail(mail))
    }),
];

impl Opening {
    fn probe(self, rig: &mut Rig) -> Box<dyn Fn(&mut Rig) -> bool> {
        match self {
            Self::Mail(mail) => Box::new(move |rig| rig.hands_over(mail)),
            Self::Edge(from, to) => Self::Mail(rig.mail(from, to)).probe(rig),
            Self::Orders(mission) => Self::Mail(rig.admitted_order("hq", "ana", mission)).probe(rig),
            Self::Phone(name) => Box::new(move |rig| rig.show(name).device.revocation.is_none()),
            Self::Id(name) => Box::new(move |rig| rig.show(name).device.person.is_some()),
            Self::Server(name) => Box::new(move |rig| rig.show(name).device.is_server),
        }
    }
}

#[test]
fn issued_by_closes_whatever_any_request_has_opened() {
    let (mut tried, mut left_open) = (HashSet::new(), Vec::new());
    for ((what, theft), action) in
        THEFTS.into_iter().flat_map(|it| [(it, Action::Revoke), (it, Action::Suspend)])
    {
        let mut rig = ridge();
        let key = rig.lose_key();
        let (request, opening) = theft(&mut rig, key);
        // An id or a mark opens nothing before the next roster, and only a revocation takes it away.
        if matches!((&opening, action), (Opening::Id(_) | Opening::Server(_), Action::Suspend)) {
            continue;
        }
        tried.extend((reach(&request) == Reach::Permission).then(|| discriminant(&request)));
        rig.run(seconds(5));
        let since = Some(rig.true_time());
        rig.obey_thief(key, request);
        rig.run(seconds(20));
        let is_open = opening.probe(&mut rig);
        assert!(is_open(&mut rig), "{what} opens nothing");

        let mut undoing = rig.restriction(action, Vec::new());
        undoing.selection =
            Selection { issued_by: Some("kim".into()), since, open_invites: true, ..undoing.selection };
        _ = rig.ask(Request::Restrict(undoing));
        rig.run(seconds(2));
        left_open.extend(is_open(&mut rig).then_some((action, what)));
    }
    assert_eq!((left_open, tried.len()), (Vec::new(), WIDENING_REQUESTS));
}

#[test]
fn a_thiefs_phone_leaves_no_place_in_a_filled_mission_to_the_names_next_one() {
    let mut rig = ridge();
    let key = rig.lose_key();
    lead_alerts(&mut rig, "zone:south");
    rig.obey_thief(key, Request::AddDevices(device_rows("ridge", &["eve"])));
    rig.obey_thief(key, regroup("eve", None, Some(("alerts", true))));
    rig.select_key(Action::Revoke).unwrap();
    assert_eq!(Vec::from_iter(rig.show("eve").device.missions.into_iter().map(|it| it.mission)), ["ridge"]);
}
