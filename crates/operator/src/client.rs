//! Requests to the authority's leader, wherever it is and however often it changes.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind::TimedOut};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use postern_admin::{
    Error, ErrorKind, Exchange, Leader, Member, NodeRequest, Plan, Request, Response, Status, Step,
};
use postern_wire::{PublicKey, Release, RequestId, Service, SigningKey};

use crate::keeping::{Intent, Keeping};
use crate::{Answer, Budget, Contact, Profile, release};

const TIMEOUT_DEFAULT: Duration = Duration::from_secs(30);
/// After this much silence the other nodes are asked whether one of them leads now.
const SILENCE: Duration = Duration::from_secs(1);
/// For a node to connect, and again to say whether it leads.
const PROBE_TIME_MAX: Duration = Duration::from_secs(10);
/// Nodes that know no leader for longer than this are not electing one. They may have been replaced.
const ELECTION_TIME_MAX: Duration = Duration::from_secs(5);
const UNCONFIRMED: &str = "and most of the nodes in your admin.toml do not confirm that; if some have been \
    replaced, check what `postern authority list` shows, and keep it with `--save`";
/// Even a command whose time is up gets its request to the authority.
const REQUEST_TIME_LEAST: Duration = Duration::from_secs(1);
const VOUCHING_TIME_MAX: Duration = Duration::from_secs(3);
/// For a note or a question that no answer depends on.
const ASIDE_TIME_MAX: Duration = Duration::from_secs(3);
const KEEPERS_FRESH_FOR: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A blocking admin client. It connects on first use.
///
/// Every request is safe to repeat, so it is sent again until a leader answers it. When the timeout
/// passes with no sign of progress, the error's kind is [`ErrorKind::Unavailable`].
pub struct Client {
    profile: Profile,
    /// Who has a say in who leads: the profile's nodes, until a leader has been believed and has named its own.
    voters: Vec<PublicKey>,
    /// Since when some node has claimed to lead while others know no leader.
    doubted_since: Option<Instant>,
    timeout: Duration,
    /// Without one, each request has the whole timeout.
    pub(crate) budget: Option<Budget>,
    /// The latest that a leader was seen to run.
    release: Release,
    leader: Option<Link>,
    is_confirmed: bool,
    /// See [`Self::intend`].
    intent: Option<Intent>,
    /// The nonces under which the steps of that, or the last request, may have been kept.
    kept: Vec<RequestId>,
    keepers_asked_at: Option<Instant>,
    /// See [`Self::do_once`]. With whether a change has been done under it.
    once: Option<(RequestId, bool)>,
}

struct Link {
    contact: Contact,
    socket: postern_net::Client,
    /// By most of the listed nodes.
    is_confirmed: bool,
}

impl Link {
    /// Frames that the kernel does not take at once leave while we wait for the answer.
    fn send(&mut self, frames: &[Vec<u8>]) -> io::Result<()> {
        self.socket.set_timeout(Duration::ZERO);
        frames.iter().try_for_each(|frame| unless_late(self.socket.send(frame)).map(drop))
    }
}

#[allow(clippy::large_enum_variant)]
enum Probed {
    /// It says that it leads. A leader ends the link of a key that it does not accept.
    Claims(Result<(Link, Vec<Member>), Error>),
    /// It says that it leads, and cannot yet tell whether the key is valid.
    Doubts(Error),
    Follows(Option<Leader>),
    Failed(io::Error),
}

/// One request's state across its attempts.
struct Call<'a> {
    frames: Vec<Vec<u8>>,
    deadline: Instant,
    progress: &'a mut dyn FnMut(u64, u64),
    part: &'a mut dyn FnMut(Response),
    chunks: Vec<u8>,
    /// What the earlier attempts have set out to do, if the request has a plan, and what the present one has.
    plan: Option<Plan>,
    newest_plan: Option<Response>,
    /// Why the latest attempt gave no answer.
    trouble: String,
    refusal: Option<Error>,
    /// Whether the answer may come from a leader that most listed nodes do not confirm.
    takes_lone_word: bool,
    /// What a leader has said of a key that it does not know yet.
    doubt: Option<Error>,
    keeping: Keeping,
    /// How far the present attempt has come.
    stage: Option<Stage>,
    /// The furthest that any has come which the leader then gave up. To come as far again is no progress.
    given_up_at: Option<Stage>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Uploading,
    /// With the rows that are done.
    Working(u64),
    Answering,
}

impl Call<'_> {
    fn note_progress(&mut self, stage: Stage, timeout: Duration) {
        self.stage = self.stage.max(Some(stage));
        if self.stage > self.given_up_at {
            self.deadline = Instant::now() + timeout;
        }
    }
}

impl Client {
    pub fn new(profile: Profile) -> Self {
        Self {
            voters: keys_of(&profile),
            doubted_since: None,
            profile,
            timeout: TIMEOUT_DEFAULT,
            budget: None,
            release: Release::default(),
            leader: None,
            is_confirmed: false,
            intent: None,
            kept: Vec::new(),
            keepers_asked_at: None,
            once: None,
        }
    }

    /// From an `admin.toml`.
    pub fn open(path: &std::path::Path) -> io::Result<Self> {
        Profile::load(path).map(Self::new)
    }

    /// Includes any authority node that a redirect has named since.
    pub fn profile(&self) -> &Profile {
        &self.profile
    }

    /// Whether most of the listed nodes have confirmed the node that gave the last answer.
    pub fn is_leader_confirmed(&self) -> bool {
        self.is_confirmed
    }

    pub fn act_as(&mut self, key: &SigningKey) {
        (self.profile, self.leader) = (self.profile.with_key(key), None);
    }

    /// For nodes that the root key vouches for, though they were once replaced.
    pub fn trust_again(&mut self, nodes: &BTreeSet<PublicKey>) {
        self.profile.replaced.retain(|key| !nodes.contains(key));
    }

    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    /// For each request.
    pub fn set_timeout(&mut self, timeout: Duration) {
        (self.timeout, self.budget) = (timeout, None);
    }

    /// For all requests together. Progress on a long one sets the budget back to `timeout`.
    pub fn share_timeout(&mut self, timeout: Duration, budget: Budget) {
        (self.timeout, self.budget) = (timeout.max(REQUEST_TIME_LEAST), Some(budget));
    }

    /// Says that the next requests lead up to this one. If it cuts something off, it is kept in the place of any of them
    /// that no leader serves. That lasts until the last step has been asked.
    pub fn intend(&mut self, request: Option<&Request>) {
        self.intent = request.and_then(|it| Intent::of(Arc::new(it.clone())));
        self.kept.retain(|_| request.is_some());
    }

    /// As [`Self::intend`], for a request that takes a while to work out.
    pub(crate) fn intend_lazily(
        &mut self,
        is_confirmed: bool,
        request: impl Fn() -> Option<Request> + Send + Sync + 'static,
    ) {
        self.intent =
            Some(if is_confirmed { Intent::CutsOff(Arc::new(request)) } else { Intent::KeepsNothing });
    }

    /// Sends the next changes that [need a note](Request::needs_note) under this id. Returns the id before it, if a
    /// change has been done under that. Its answer is then for the caller to note.
    pub fn do_once(&mut self, id: Option<RequestId>) -> Option<RequestId> {
        let (earlier, is_done) = std::mem::replace(&mut self.once, id.map(|id| (id, false)))?;
        is_done.then_some(earlier)
    }

    /// `T` is what the request's [`Response`] holds, such as `Status` for [`Request::Status`].
    pub fn ask<T: Answer>(&mut self, request: Request) -> Result<T, Error> {
        self.ask_watching(request, |_, _| {})
    }

    /// Calls `progress` with the rows that are done, and all rows.
    pub fn ask_watching<T: Answer>(
        &mut self,
        request: Request,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<T, Error> {
        expected(self.call(request, &mut progress, &mut drop)?.0)
    }

    /// Calls `part` with the pages of a streamed list, but for the last. They start again with each attempt.
    pub(crate) fn ask_in_parts<T: Answer>(
        &mut self,
        request: Request,
        mut part: impl FnMut(T),
    ) -> Result<T, Error> {
        let mut part = |response| T::from_response(response).into_iter().for_each(&mut part);
        expected(self.call(request, &mut |_, _| {}, &mut part)?.0)
    }

    pub fn backup(&mut self) -> Result<Vec<u8>, Error> {
        self.call(Request::Node(NodeRequest::Backup), &mut |_, _| {}, &mut drop).map(|(_, chunks)| chunks)
    }

    fn call(
        &mut self,
        request: Request,
        progress: &mut dyn FnMut(u64, u64),
        part: &mut dyn FnMut(Response),
    ) -> Result<(Response, Vec<u8>), Error> {
        // The repeat of a replacement may need nothing but the invite.
        let is_last_step = request.cuts_off() || matches!(request, Request::Reinvite { .. });
        let (intent, request) =
            (if is_last_step { self.intent.take() } else { self.intent.clone() }, Arc::new(request));
        if let Some(needed) = release::needed_for(&request).filter(|needed| self.release < *needed) {
            let own = request.cuts_off().then(|| Intent::of(request.clone())).flatten();
            let intent = own.or(intent.clone()).or_else(|| Intent::of(request.clone()));
            let (status, _) = self.send(Request::Status, intent, &mut |_, _| {}, &mut drop)?;
            self.release = release::of_leader(&expected(status)?);
            release::check(self.release, needed)?;
        }
        let answer =
            self.send(Arc::unwrap_or_clone(request), intent, progress, part).map_err(release::explain)?;
        if is_last_step {
            std::mem::take(&mut self.kept)
                .into_iter()
                .for_each(|nonce| _ = self.ask_aside(Request::NoteServed { nonce }));
        } else if self.intent.is_none()
            && self.keepers_asked_at.is_none_or(|at| at.elapsed() > KEEPERS_FRESH_FOR)
        {
            self.keepers_asked_at = Some(Instant::now());
            if let Some(Response::Keepers(keepers)) = self.ask_aside(Request::ListKeepers) {
                self.profile.note_keepers(keepers);
            }
        }
        Ok(answer)
    }

    /// Asks the leader that has just answered, and only once. One on release 0.6.0 cannot read these requests.
    fn ask_aside(&mut self, request: Request) -> Option<Response> {
        let mut link = self.leader.take()?;
        link.send(&request.into_frames()).ok()?;
        link.socket.set_timeout(ASIDE_TIME_MAX);
        let Step::Finished(Ok(response)) = Exchange::default().take(&link.socket.receive().ok()?).ok()?
        else {
            return None;
        };
        self.leader = Some(link);
        Some(response)
    }

    fn send(
        &mut self,
        mut request: Request,
        intent: Option<Intent>,
        progress: &mut dyn FnMut(u64, u64),
        part: &mut dyn FnMut(Response),
    ) -> Result<(Response, Vec<u8>), Error> {
        let takes_lone_word = request == Request::Node(NodeRequest::List);
        request.ask_for_plan();
        let plan = request.wants_plan().map(|_| Plan::default());
        let once = self.once.map(|(id, _)| id).filter(|_| request.needs_note());
        // The sync that was refused is still to be done under this id.
        let spends_id = !matches!(request, Request::HoldLeavers(_));
        let left = self.budget.as_ref().map(Budget::left);
        let time = left.map_or(self.timeout, |left| left.max(REQUEST_TIME_LEAST));
        let keeping = Keeping::of(&request, intent, self.once.map(|it| it.0), time);
        let (goes_in_parts, frames) = (request.may_go_in_parts(), request.into_frames_once(once));
        let began = Instant::now();
        let deadline = began + time;
        let trouble = "no authority node answered".into();
        let mut call = Call {
            frames,
            deadline,
            progress,
            part,
            chunks: Vec::new(),
            plan,
            newest_plan: None,
            trouble,
            refusal: None,
            takes_lone_word,
            doubt: None,
            keeping,
            stage: None,
            given_up_at: None,
        };
        let response = self.repeat(&mut call, goes_in_parts);
        self.kept.extend(call.keeping.nonce());
        self.once = once.filter(|_| spends_id && response.is_ok()).map(|id| (id, true)).or(self.once);
        if let Some((budget, left)) = self.budget.as_ref().zip(left) {
            let end = if call.deadline == deadline { began + left } else { call.deadline };
            budget.set(end.saturating_duration_since(Instant::now()));
        }
        let response = response.map_err(|error| call.keeping.explain(error, &self.profile, &call.frames))?;
        Ok((call.plan.unwrap_or_default().complete(response), call.chunks))
    }

    fn repeat(&mut self, call: &mut Call, goes_in_parts: bool) -> Result<Response, Error> {
        let (mut reason, mut may_be_half_done) = (None, false);
        while Instant::now() < call.deadline {
            call.keeping.begin_if_due(&self.profile, &call.frames);
            let Some(link) = self.leader.take().or_else(|| self.find_leader(None, call)) else {
                if let Some(refusal) = call.refusal.take() {
                    return Err(refusal);
                }
                std::thread::sleep(RETRY_PAUSE);
                continue;
            };
            let is_too_late_to_tell = Instant::now() + SILENCE > call.deadline;
            let outcome = self.attempt(link, call);
            call.keeping.lose_leader();
            match outcome {
                Ok(Err(error)) if error.kind == ErrorKind::Unavailable => {
                    (call.trouble, reason) = (error.message.clone(), Some(error.message));
                    call.given_up_at = call.given_up_at.max(call.stage);
                }
                // The refusal says that nothing was changed, which is true of the repeat alone.
                Ok(Err(error)) if may_be_half_done && error.kind == ErrorKind::Refused => {
                    let message = format!(
                        "this was interrupted and may be done in part, so run it again; a repeat was refused: {}",
                        error.message
                    );
                    return Err(Error { kind: ErrorKind::Unavailable, message, ..error });
                }
                Ok(outcome) => {
                    self.leader.take_if(|link| !link.is_confirmed);
                    self.is_confirmed = self.leader.is_some();
                    return outcome;
                }
                // The leader's own reason says more than a repeat that the deadline cut short.
                Err(_) if reason.is_some() && is_too_late_to_tell => {}
                Err(error) => call.trouble = error.to_string(),
            }
            may_be_half_done = goes_in_parts;
            std::thread::sleep(RETRY_PAUSE);
        }
        if let Some(doubt) = call.doubt.take() {
            return Err(doubt);
        }
        let message =
            format!("not finished within {:.1?}, and safe to ask again: {}", self.timeout, call.trouble);
        Err(Error::new(ErrorKind::Unavailable, message))
    }

    /// Leaves in `self.leader` the link that is best for the next request, if any.
    fn attempt(&mut self, mut link: Link, call: &mut Call) -> io::Result<Result<Response, Error>> {
        link.send(&call.frames)?;
        call.chunks.clear();
        call.stage = None;
        call.plan.iter_mut().zip(call.newest_plan.take()).for_each(|(plan, newest)| plan.hear(newest));
        let mut exchange = Exchange::default();
        loop {
            link.socket.set_timeout(SILENCE.min(call.deadline.saturating_duration_since(Instant::now())));
            let unsent = link.socket.backlog();
            let Some(frame) = unless_late(link.socket.receive())? else {
                // A large import may take longer to upload than the timeout.
                if link.socket.backlog() < unsent {
                    call.note_progress(Stage::Uploading, self.timeout);
                    if Instant::now() < call.deadline {
                        continue;
                    }
                }
                call.keeping.begin_if_due(&self.profile, &call.frames);
                if Instant::now() < call.deadline {
                    self.leader = self.find_leader(Some(&link.contact), call);
                    if self.leader.is_none() {
                        continue;
                    }
                }
                let address = &link.contact.address;
                return Err(io::Error::other(format!(
                    "the leader at {address} is silent, or still waits for relays"
                )));
            };
            let step = exchange.take(&frame)?;
            if !matches!(step, Step::Part(Response::HeldUp(_))) {
                call.keeping.hear_leader();
            }
            let stage =
                if let Step::Progress { done, .. } = step { Stage::Working(done) } else { Stage::Answering };
            match step {
                // A leader on release 0.6.0 says so while it waits for relays.
                Step::Part(Response::HeldUp(_)) => continue,
                Step::Finished(outcome) => {
                    // The authority may close the link of a key that it refuses.
                    let refused = outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Forbidden);
                    self.leader = (!refused).then_some(link);
                    return Ok(outcome);
                }
                Step::Redirect(_) => return Err(io::Error::other("the leader changed")),
                Step::Progress { done, total } => (call.progress)(done, total),
                Step::Chunk(bytes) => call.chunks.extend(bytes),
                Step::Part(plan) if call.plan.is_some() => {
                    call.newest_plan = Some(plan);
                    continue;
                }
                Step::Part(response) => (call.part)(response),
                Step::More => {}
            }
            call.note_progress(stage, self.timeout);
        }
    }

    /// Asks all nodes at once, so that a frozen one costs nothing.
    ///
    /// A replaced node may still be listed, and in a thief's hands. So one that says that it leads is believed
    /// only once most listed nodes agree. For the list of nodes, with which an operator mends a profile that has too
    /// few of them left, it is enough that none of those that answer says otherwise.
    fn find_leader(&mut self, except: Option<&Contact>, call: &mut Call) -> Option<Link> {
        // A server's client outlives the nodes that it began with.
        if self.profile.follow_file() {
            self.voters = keys_of(&self.profile);
        }
        let (results, probes) = mpsc::channel();
        for contact in self.profile.authorities.iter().filter(|contact| Some(*contact) != except) {
            let (contact, key, results) = (contact.clone(), self.profile.key(), results.clone());
            std::thread::spawn(move || {
                let probed = probe(&contact, &key).unwrap_or_else(Probed::Failed);
                let _ = results.send((contact, probed));
            });
        }
        drop(results);
        let (mut until, mut votes, mut claims) = (call.deadline, Vec::new(), Vec::new());
        let count =
            |votes: &[Option<PublicKey>], key| votes.iter().filter(|vote| **vote == Some(key)).count();
        let mut unheard: BTreeSet<_> = self.voters.iter().copied().collect();
        let majority = self.voters.len() / 2 + 1;
        let (mut needed, mut has_asked_replaced) = (majority, false);
        while claims.iter().all(|(key, _)| count(&votes, *key) < needed) {
            // A claim that nobody has denied waits for every other node to answer or fail.
            let is_undenied =
                call.takes_lone_word && claims.iter().any(|(key, _)| count(&votes, *key) == votes.len());
            let end = if is_undenied { call.deadline } else { until };
            let wait = end.min(call.keeping.due().unwrap_or(end)).saturating_duration_since(Instant::now());
            let (contact, probed) = match probes.recv_timeout(wait) {
                Ok(answer) => answer,
                Err(mpsc::RecvTimeoutError::Timeout) if Instant::now() >= end => return None,
                Err(mpsc::RecvTimeoutError::Timeout) => {
                    call.keeping.begin_if_due(&self.profile, &call.frames);
                    continue;
                }
                Err(mpsc::RecvTimeoutError::Disconnected) if !call.takes_lone_word => return None,
                Err(mpsc::RecvTimeoutError::Disconnected) => {
                    let is_doubted = !claims.is_empty() && votes.contains(&None);
                    self.doubted_since = is_doubted.then(|| self.doubted_since.unwrap_or_else(Instant::now));
                    if self.doubted_since.is_some_and(|since| since.elapsed() >= ELECTION_TIME_MAX) {
                        votes.retain(Option::is_some);
                    }
                    needed = votes.len().max(1);
                    break;
                }
            };
            if let Probed::Follows(Some(leader)) = &probed
                && self.profile.replaced.contains(&leader.key)
                && !std::mem::replace(&mut has_asked_replaced, true)
                && let Some(nodes) = self.vouched_since_replacement(leader)
            {
                self.trust_again(&nodes);
            }
            let vote = match probed {
                Probed::Claims(outcome) => {
                    claims.push((contact.key, outcome));
                    call.trouble = format!("{} says that it leads, {UNCONFIRMED}", contact.address);
                    Some(contact.key)
                }
                Probed::Doubts(doubt) => {
                    call.doubt = Some(doubt);
                    Some(contact.key)
                }
                Probed::Follows(Some(leader)) if self.profile.replaced.contains(&leader.key) => {
                    call.trouble = format!(
                        "the nodes follow {}, which your admin.toml lists as replaced; if their folders are old, \
                         start the relays, which tell them; only if the root key has vouched for that node since, and this goes on, \
                         delete {} from `replaced` there, and run `postern authority list --save`",
                        leader.address, leader.key
                    );
                    None
                }
                Probed::Follows(leader) => {
                    if claims.is_empty() {
                        call.trouble =
                            "the authority has no leader in reach: two of its nodes must be up".into();
                    }
                    let named = leader.map(|Leader { address, key }| Contact { address, key });
                    let known = &mut self.profile.authorities;
                    known.extend(named.clone().filter(|named| !known.contains(named)));
                    named.map(|named| named.key)
                }
                Probed::Failed(error) => {
                    if votes.is_empty() {
                        call.trouble = format!("no authority node answered ({}: {error})", contact.address);
                    }
                    continue;
                }
            };
            // A node may be known at two addresses.
            votes.extend(unheard.remove(&contact.key).then_some(vote));
            // The one that is still out may be frozen, and the others about to elect.
            until = until.min(Instant::now() + SILENCE);
        }
        let (key, outcome) = claims.into_iter().find(|(key, _)| count(&votes, *key) >= needed)?;
        let is_confirmed = count(&votes, key) >= majority;
        let (link, members) = outcome.map_err(|refusal| call.refusal = Some(refusal)).ok()?;
        (self.doubted_since, call.doubt) = (None, None);
        if is_confirmed {
            self.take_members(members);
        }
        Some(Link { is_confirmed, ..link })
    }

    /// The nodes for which the root key has vouched since the profile listed any as replaced. The one that is asked
    /// may be seized, so nothing rests on its own word.
    fn vouched_since_replacement(&self, node: &Leader) -> Option<BTreeSet<PublicKey>> {
        let (since, key) = (self.profile.replaced_by_signer?, self.profile.key());
        let contact = Contact { address: node.address.clone(), key: node.key };
        let ask = |request: Request| match ask_once(&contact, &key, &request.into_frames(), VOUCHING_TIME_MAX)
        {
            Ok((_, Step::Finished(Ok(response)))) => Some(response),
            _ => None,
        };
        let status: Status = expected(ask(Request::Status)?).ok()?;
        let card = status.vouching_card?.verify(self.profile.root).ok().filter(|card| card.epoch > since)?;
        let mut members: Vec<Member> = expected(ask(Request::Node(NodeRequest::List))?).ok()?;
        members.retain(|member| member.voter);
        let nodes = members.iter().map(|member| member.key).collect();
        (card.nodes == Member::digest(members).0[..]).then_some(nodes)
    }

    fn take_members(&mut self, mut members: Vec<Member>) {
        members.retain(|member| member.voter);
        if !members.is_empty() {
            self.voters = members.iter().map(|member| member.key).collect();
        }
        let known = &mut self.profile.authorities;
        members.retain(|member| known.iter().all(|node| node.key != member.key));
        known.extend(members.into_iter().map(|Member { address, key, .. }| Contact { address, key }));
    }
}

fn keys_of(profile: &Profile) -> Vec<PublicKey> {
    profile.authorities.iter().map(|node| node.key).collect()
}

fn expected<T: Answer>(response: Response) -> Result<T, Error> {
    T::from_response(response)
        .ok_or_else(|| Error::new(ErrorKind::Refused, "the authority answered another kind of request"))
}

/// Connects, sends the frames, and reads the first of the answer.
fn ask_once(
    contact: &Contact,
    key: &SigningKey,
    frames: &[Vec<u8>],
    patience: Duration,
) -> io::Result<(postern_net::Client, Step)> {
    let mut socket =
        postern_net::Client::connect(Service::Admin, &contact.address, key, Some(contact.key), patience)?;
    frames.iter().try_for_each(|frame| socket.send(frame))?;
    let step = Exchange::default().take(&socket.receive()?)?;
    Ok((socket, step))
}

fn probe(contact: &Contact, key: &SigningKey) -> io::Result<Probed> {
    // A new leader answers this even while it waits for its witnesses.
    let frames = Request::Node(NodeRequest::List).into_frames();
    let (socket, step) = ask_once(contact, key, &frames, PROBE_TIME_MAX)?;
    Ok(match step {
        Step::Redirect(leader) => Probed::Follows(leader),
        Step::Finished(Err(error)) if error.kind == ErrorKind::Forbidden => Probed::Claims(Err(error)),
        Step::Finished(Err(error)) if error.kind == ErrorKind::Unavailable => Probed::Doubts(error),
        answer => {
            let members =
                if let Step::Finished(Ok(Response::Members(all))) = answer { all } else { Vec::new() };
            Probed::Claims(Ok((Link { contact: contact.clone(), socket, is_confirmed: false }, members)))
        }
    })
}

fn unless_late<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == TimedOut => Ok(None),
        other => other.map(Some),
    }
}
