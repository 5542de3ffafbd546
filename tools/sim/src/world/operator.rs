//! An admin client that repeats each request, at one authority node after another, until it is answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use postern_admin::{Error, ErrorKind, Exchange, Request, Response, Step};
use postern_authority::Contact;
use postern_wire::{BootTime, LinkId, Message, Network, Node, PublicKey, Service, pb};

use super::hosts::{HostId, OPERATOR, Role};
use crate::world::World;

const PATIENCE: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_millis(150);

type Answer = Result<Response, Error>;
type Sequel = Box<dyn FnOnce(&mut World, Answer)>;

struct Errand {
    request: Request,
    then: Sequel,
    /// The link, and the node that it leads to.
    attempt: Option<(LinkId, usize)>,
    /// The node that the last one named as leader.
    hint: Option<usize>,
    exchange: Exchange,
    /// When the attempt is given up, or the next one begins.
    due: BootTime,
    answer: Option<Answer>,
}

pub(crate) struct Operator {
    authorities: Vec<Contact>,
    likely_leader: usize,
    errands: Vec<Errand>,
    /// Each keeper's address and key, with the request that it is to keep.
    to_leave: Vec<(String, PublicKey, pb::KeptRequest)>,
    leaving: BTreeMap<LinkId, PublicKey>,
    /// By the request's id.
    keepers: BTreeMap<Bytes, BTreeSet<PublicKey>>,
}

impl Operator {
    pub(crate) fn new(authorities: Vec<Contact>) -> Self {
        let (errands, to_leave, leaving, keepers) = Default::default();
        Self { authorities, likely_leader: 0, errands, to_leave, leaving, keepers }
    }

    fn errand(&self, link: LinkId) -> Option<usize> {
        self.errands.iter().position(|errand| errand.attempt.is_some_and(|(own, _)| own == link))
    }

    fn retry(&mut self, net: &mut dyn Network, now: BootTime, index: usize) {
        let errand = &mut self.errands[index];
        if let Some((link, node)) = errand.attempt.take() {
            net.reset(link);
            self.likely_leader = (node + 1) % self.authorities.len();
        }
        errand.due = now + RETRY_PAUSE;
    }
}

impl Node for Operator {
    fn opened(&mut self, _: &mut dyn Network, _: BootTime, _: LinkId, _: Service, _: PublicKey) {}

    fn frame(&mut self, net: &mut dyn Network, now: BootTime, link: LinkId, frame: Bytes) {
        if let Some(keeper) = self.leaving.remove(&link) {
            // A leader that steps down answers each open link with a redirection.
            let kept = pb::Kept::decode(frame).unwrap_or_default();
            self.keepers.entry(kept.id).or_default().insert(keeper);
            return net.reset(link);
        }
        let Some(index) = self.errand(link) else { return };
        let errand = &mut self.errands[index];
        match errand.exchange.take(&frame).expect("the authority's reply is readable") {
            Step::Redirect(leader) => {
                errand.hint =
                    leader.and_then(|it| self.authorities.iter().position(|node| node.key == it.key));
                self.retry(net, now, index);
            }
            Step::Finished(Err(Error { kind: ErrorKind::Unavailable, .. })) => self.retry(net, now, index),
            Step::Finished(answer) => {
                self.likely_leader = errand.attempt.take().map_or(0, |(_, node)| node);
                errand.answer = Some(answer);
                net.reset(link);
            }
            Step::Progress { .. } | Step::Chunk(_) | Step::Part(_) | Step::More => {}
        }
    }

    fn closed(&mut self, net: &mut dyn Network, now: BootTime, link: LinkId) {
        self.errand(link).into_iter().for_each(|index| self.retry(net, now, index));
    }

    fn poll(&mut self, net: &mut dyn Network, now: BootTime) -> BootTime {
        for (address, key, request) in self.to_leave.drain(..) {
            let link = net.dial(Service::Admin, &address, Some(key));
            net.send(link, &pb::Keep { request: Some(request) }.encode_to_vec());
            self.leaving.insert(link, key);
        }
        for index in 0..self.errands.len() {
            let errand = &mut self.errands[index];
            if now < errand.due || errand.answer.is_some() {
                continue;
            } else if errand.attempt.is_some() {
                self.retry(net, now, index);
                continue;
            }
            let asked = errand.hint.take().unwrap_or(self.likely_leader);
            let node = &self.authorities[asked];
            let link = net.dial(Service::Admin, &node.address, Some(node.key));
            errand.request.clone().into_frames().iter().for_each(|frame| net.send(link, frame));
            errand.attempt = Some((link, asked));
            (errand.exchange, errand.due) = (Exchange::default(), now + PATIENCE);
        }
        self.errands.iter().map(|errand| errand.due).min().unwrap_or(now + Duration::from_secs(3600))
    }
}

impl World {
    fn operator(&mut self, host: HostId) -> &mut Operator {
        let Role::Operator(operator) = &mut self.hosts[host].role else {
            unreachable!("host {host} is no operator")
        };
        operator
    }

    fn errands(&mut self, host: HostId) -> &mut Vec<Errand> {
        &mut self.operator(host).errands
    }

    /// Tries once.
    pub(crate) fn leave_request(&mut self, parcel: (String, PublicKey, pb::KeptRequest)) {
        self.operator(OPERATOR).to_leave.push(parcel);
        self.wake(OPERATOR);
    }

    /// How many nodes and relays have said that they keep that request.
    pub(crate) fn keepers_of(&mut self, id: &Bytes) -> usize {
        self.operator(OPERATOR).keepers.get(id).map_or(0, BTreeSet::len)
    }

    pub(crate) fn ask(&mut self, request: Request, then: impl FnOnce(&mut Self, Answer) + 'static) {
        self.ask_from(OPERATOR, request, then);
    }

    /// From a machine of its own, which is set up when it is first needed.
    pub(crate) fn ask_as_root(&mut self, request: Request, then: impl FnOnce(&mut Self, Answer) + 'static) {
        let known = self.hosts.iter().position(|host| host.name == "root");
        let host = known.unwrap_or_else(|| {
            let nodes = self.consensus.genesis.iter().flat_map(|it| it.authorities.clone()).collect();
            let host = self.add_host(
                "root".into(),
                0,
                self.roster.root.clone(),
                Role::Operator(Operator::new(nodes)),
            );
            self.start(host);
            host
        });
        self.ask_from(host, request, then);
    }

    fn ask_from(&mut self, host: HostId, request: Request, then: impl FnOnce(&mut Self, Answer) + 'static) {
        if !matches!(request, Request::Status | Request::RevocationStatus { .. }) {
            tracing::info!("ASK {request:?}");
        }
        let (exchange, due) = Default::default();
        self.errands(host).push(Errand {
            request,
            then: Box::new(then),
            attempt: None,
            hint: None,
            exchange,
            due,
            answer: None,
        });
        self.wake(host);
    }

    /// For a request that the authority has no reason to refuse.
    pub(crate) fn demand(&mut self, request: Request, then: impl FnOnce(&mut Self, Response) + 'static) {
        self.ask(request.clone(), move |world, answer| match answer {
            Ok(response) => then(world, response),
            Err(error) => world.fail("operator", format!("{request:?} was refused: {error:?}")),
        });
    }

    pub(crate) fn open_requests(&mut self) -> impl Iterator<Item = &Request> {
        self.errands(OPERATOR).iter().map(|errand| &errand.request)
    }

    /// Stops repeating a request, and calls `instead` once the authority answers again. Returns whether it was open.
    pub(crate) fn give_up(
        &mut self,
        is_meant: impl Fn(&Request) -> bool,
        instead: impl FnOnce(&mut Self) + 'static,
    ) -> bool {
        let Some(errand) = self.errands(OPERATOR).iter_mut().find(|it| is_meant(&it.request)) else {
            return false;
        };
        (errand.request, errand.due) = (Request::WhoAmI, BootTime::default());
        errand.then = Box::new(|world, _| instead(world));
        self.wake(OPERATOR);
        true
    }

    /// One at a time, so that a request counts as open until its sequel has run.
    pub(crate) fn take_answers(&mut self, host: HostId) {
        while let Some(index) = self.errands(host).iter().position(|errand| errand.answer.is_some()) {
            let Errand { then, answer, .. } = self.errands(host).remove(index);
            then(self, answer.expect("only answered errands were taken"));
        }
    }
}
