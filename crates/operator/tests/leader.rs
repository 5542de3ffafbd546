//! Which node an operator's requests go to.

use std::time::Duration;

use postern_admin::{
    Action, AuthorityNode, EdgesChanged, Error, ErrorKind, Leader, Member, MembersChanged, NodeRequest,
    NodeState, ReleaseQuarantine, Reply, Request, Response, Restrict, Selection, SetMissions, SignerCard,
    Status, Talk,
};
use postern_net::{Event, Reactor, Routes};
use postern_operator::{Budget, Client, Contact, Profile};
use postern_wire::{BootTime, Network, Service, Signable, SigningKey, Time, TimeBounds, pb};

const TIMEOUT: Duration = Duration::from_secs(30);
const ELECTION: Duration = Duration::from_secs(3);

fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

/// A node that gives one answer to everything, after a delay.
fn node(seed: u8, delay_ms: u64, reply: Reply) -> Contact {
    node_with_replies(seed, delay_ms, move |_| vec![reply.clone()])
}

/// `replies` is told how many frames have come before.
fn node_with_replies(
    seed: u8,
    delay_ms: u64,
    replies: impl Fn(usize) -> Vec<Reply> + Send + 'static,
) -> Contact {
    let mut frames = 0..;
    let (told, address) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let mut reactor = Reactor::new(&key(seed), Routes::new()).unwrap();
        told.send(reactor.listen(([127, 0, 0, 1], 0).into(), &[Service::Admin]).unwrap()).unwrap();
        loop {
            reactor.wait(BootTime::now() + TIMEOUT).unwrap();
            while let Some(event) = reactor.next_event() {
                if let Event::Frame { link, .. } = event {
                    std::thread::sleep(Duration::from_millis(delay_ms));
                    replies(frames.next().unwrap())
                        .iter()
                        .for_each(|reply| reactor.send(link, &reply.encode()));
                }
            }
            reactor.flush();
        }
    });
    Contact { address: address.recv().unwrap().to_string(), key: key(seed).public() }
}

fn follower_of(seed: u8, leader: Option<&Contact>) -> Contact {
    node(seed, 50, Reply::NotLeader(leader.cloned().map(|Contact { address, key }| Leader { address, key })))
}

fn answer(listed: Vec<Contact>, timeout: Duration) -> Option<Response> {
    answer_to(Request::WhoAmI, listed, timeout)
}

fn answer_to(request: Request, listed: Vec<Contact>, timeout: Duration) -> Option<Response> {
    let mut client = Client::new(Profile::new(key(0).public(), &key(9), listed));
    client.set_timeout(timeout);
    client.ask(request).ok()
}

#[test]
fn a_replaced_node_that_says_it_leads_is_not_believed_against_the_others() {
    let replaced = node(1, 0, Reply::Done(Response::Members(Vec::new())));
    let leader = node(2, 50, Reply::Done(Response::Done));
    let [follower, other] = [3, 4].map(|seed| follower_of(seed, Some(&leader)));
    let accomplice = node(5, 0, Reply::Done(Response::Members(Vec::new())));
    let pointer = follower_of(6, Some(&accomplice));
    for stolen in [replaced.clone(), pointer] {
        for last in [leader.clone(), other.clone()] {
            assert_eq!(answer(vec![stolen.clone(), follower.clone(), last], TIMEOUT), Some(Response::Done));
        }
    }
    assert_eq!(answer(vec![replaced, follower_of(7, None), follower_of(8, None)], ELECTION), None);
}

#[test]
fn one_listed_node_is_enough_only_to_list_the_nodes() {
    let leader = node(1, 0, Reply::Done(Response::Done));
    let gone = Contact { key: key(7).public(), ..leader.clone() };
    let replaced = [follower_of(3, None), follower_of(4, None), follower_of(2, Some(&leader))];
    for listed in [[gone.clone(), gone, leader], replaced] {
        assert_eq!(answer(listed.to_vec(), ELECTION), None);
        assert_eq!(answer_to(Request::Node(NodeRequest::List), listed.into(), TIMEOUT), Some(Response::Done));
    }
}

fn client_of(reply: Reply) -> Client {
    Client::new(Profile::new(key(0).public(), &key(9), vec![node(1, 0, reply)]))
}

#[test]
fn a_commands_requests_share_its_timeout() {
    let mut client = client_of(Reply::NotLeader(None));
    let budget = Budget::new(Duration::from_secs(1));
    client.share_timeout(Duration::from_secs(3_600), budget.clone());
    assert_eq!(client.status().unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(budget.left(), Duration::ZERO);
}

#[test]
fn a_repeat_that_gets_no_further_does_not_put_the_timeout_off() {
    // Thirty repeats take three seconds at the least.
    let replies = |frames| match frames {
        1..=30 => vec![
            Reply::Progress { done: 1, total: 2 },
            Reply::Failed(Error::new(ErrorKind::Unavailable, "pending")),
        ],
        _ => vec![Reply::Done(Response::Done)],
    };
    assert_eq!(answer(vec![node_with_replies(1, 0, replies)], Duration::from_secs(1)), None);
}

#[test]
fn a_repeat_answers_with_the_counts_of_the_attempt_that_did_the_work() {
    let changed = |left, ended, revocation| {
        let edges = EdgesChanged { ended, ..Default::default() };
        Response::MembersChanged(MembersChanged { left, edges, revocation, ..Default::default() })
    };
    let (zone, address, version) = (String::new(), String::new(), Some("0.6.0".to_owned()));
    let authority = vec![AuthorityNode { zone, address, state: NodeState::Leading, version }];
    let replies = move |frames| match frames {
        0 | 1 => {
            vec![Reply::Done(Response::Status(Status { authority: authority.clone(), ..Default::default() }))]
        }
        2 => vec![
            Reply::Part(changed(1, 400, None)),
            Reply::Failed(Error::new(ErrorKind::Unavailable, "pending")),
        ],
        _ => vec![Reply::Part(changed(0, 0, None)), Reply::Done(changed(0, 0, Some(7)))],
    };
    let (leaving, leader) = (Request::ChangeMembers(Default::default()), node_with_replies(1, 0, replies));
    assert_eq!(answer_to(leaving, vec![leader], TIMEOUT), Some(changed(1, 400, Some(7))));
}

#[test]
fn a_wrong_clock_gives_way_to_the_authoritys() {
    let time = TimeBounds { early: Time(1_000_000), late: Time(1_000_200) };
    let now = client_of(Reply::Done(Response::Status(Status { time, ..Default::default() }))).now().unwrap();
    assert!(time.early <= now && now < time.late + TIMEOUT, "{now:?}");
}

#[test]
fn an_earlier_release_is_not_asked_what_it_would_misunderstand() {
    let ask = |version: &str, request| {
        let (zone, address, version) = (String::new(), String::new(), Some(version.to_owned()));
        let authority = vec![AuthorityNode { zone, address, state: NodeState::Leading, version }];
        let reply = Reply::Done(Response::Status(Status { authority, ..Default::default() }));
        client_of(reply).ask::<Response>(request).is_ok()
    };
    let takers = |request: Request| ["0.1.0", "0.4.0", "0.5.0", "0.6.0"].map(|it| ask(it, request.clone()));
    let restrict =
        |action, selection| Request::Restrict(Restrict { action, selection, ..Default::default() });
    let of_key = || Selection { issued_by: Some("kim".into()), ..Default::default() };
    for request in [Action::Revoke, Action::Suspend].map(|it| restrict(it, Selection::default())) {
        assert_eq!(takers(request), [true; 4]);
    }
    for request in [
        Request::ChangeMembers(Default::default()),
        Request::SetMissions(SetMissions { talk: Some(Talk::None), ..Default::default() }),
        Request::SyncRoster(Default::default()),
        Request::ReleaseQuarantine(Default::default()),
        restrict(Action::Resume, Selection::default()),
        restrict(Action::Suspend, of_key()),
        restrict(Action::Revoke, of_key()),
        restrict(Action::Suspend, Selection { clocks_were_right: true, ..of_key() }),
        Request::ReleaseQuarantine(ReleaseQuarantine { clocks_were_right: true, ..Default::default() }),
        Request::ResumeDeliveries { agreed: Vec::new() },
    ] {
        assert_eq!(takers(request), [false, false, false, true]);
    }
}

/// The operator would otherwise send it the next signing key.
#[test]
fn a_replaced_node_is_not_believed_even_if_rolled_back_nodes_follow_it() {
    let replaced = node(1, 0, Reply::Done(Response::Done));
    let followers = [2, 3].map(|seed| follower_of(seed, Some(&replaced)));
    let mut profile = Profile::new(key(0).public(), &key(9), [&followers[..], &[replaced]].concat());
    profile.set_authorities([&followers[..], &[follower_of(4, None)]].concat());
    let mut client = Client::new(toml::from_str(&toml::to_string(&profile).unwrap()).unwrap());
    client.act_as(&key(0));
    client.set_timeout(ELECTION);
    assert!(client.ask::<Response>(Request::WhoAmI).is_err());
}

#[test]
fn a_replaced_node_is_believed_once_the_root_key_has_vouched_for_it_on_a_later_card() {
    let is_believed = |signer: u8, epoch, vouched: u8| {
        let member = |seed| Member {
            zone: "north".into(),
            address: String::new(),
            key: key(seed).public(),
            leader: true,
            voter: true,
            behind: None,
        };
        let nodes = Member::digest(vec![member(vouched)]).to_bytes();
        let card = pb::SignerCard { epoch, key: key(8).public().to_bytes(), nodes, ..Default::default() };
        let card = SignerCard::of(&card.sign(key(0).public().network(), 0, &key(signer)));
        let status = Response::Status(Status { vouching_card: Some(card), ..Default::default() });
        let members = Response::Members(vec![member(1)]);
        let reply = move |count| vec![Reply::Done(if count == 0 { status.clone() } else { members.clone() })];
        let replaced = node_with_replies(1, 0, reply);
        let followers = [2, 3].map(|seed| follower_of(seed, Some(&replaced)));
        let mut profile = Profile::new(key(0).public(), &key(9), [&followers[..], &[replaced]].concat());
        profile.set_authorities([&followers[..], &[follower_of(4, None)]].concat());
        profile.replaced_by_signer = Some(2);
        let mut client = Client::new(toml::from_str(&toml::to_string(&profile).unwrap()).unwrap());
        client.set_timeout(if (signer, epoch, vouched) == (0, 3, 1) { TIMEOUT } else { ELECTION });
        client.ask::<Response>(Request::WhoAmI).is_ok()
    };
    assert!(is_believed(0, 3, 1));
    assert!(!is_believed(0, 2, 1), "that card may be older than the replacement");
    assert!(!is_believed(1, 3, 1), "the node has signed it itself");
    assert!(!is_believed(0, 3, 5), "it is for other nodes");
}

/// permit-1360
#[test]
fn a_restriction_is_kept_only_once_a_leader_that_was_at_work_on_it_has_missed_its_next_word() {
    let (heard, frames) = std::sync::mpsc::channel();
    let replies = move |earlier| {
        heard.send(std::time::Instant::now()).ok();
        match earlier {
            0 => vec![Reply::Done(Response::Done)],
            1 => vec![Reply::Progress { done: 0, total: 1 }],
            _ => Vec::new(),
        }
    };
    let leader = node_with_replies(1, 0, replies);
    let targets = vec![postern_admin::Target::Device { name: "ana".into(), line: 0 }];
    let (action, selection) = (Action::Revoke, Selection { targets, ..Default::default() });
    let request = Request::Restrict(Restrict { action, selection, ..Default::default() });
    std::thread::spawn(|| answer_to(request, vec![leader], TIMEOUT));
    let [_probe, asked, kept] = [(); 3].map(|()| frames.recv_timeout(TIMEOUT).unwrap());
    assert!(kept - asked > Duration::from_secs(5), "it was kept after {:?}", kept - asked);
}
