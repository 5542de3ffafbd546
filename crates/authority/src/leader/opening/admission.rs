//! A lease link from its Hello until it may be given leases.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use postern_wire::limits::LEASE_WAIT_OUT;
use postern_wire::pb::lease_reply::Kind as ReplyKind;
use postern_wire::pb::lease_request::Kind;
use postern_wire::{BootId, BootTime, KnownNodes, LinkId, Message, Nonce, PublicKey, RelayId, Service, pb};

use super::Opening;
use super::evidence::{self, checkpoint_in};
use crate::leader::gathering::{Gathering, Standstill};
use crate::leader::leases::{LeaseLink, send};
use crate::leader::proposer::{Proposer, Ticket};
use crate::leader::relays::Relays;
use crate::leader::timekeeping::Timekeeping;
use crate::leader::turn::{Turn, audit};
use crate::state::Change;

/// An answer that pauses for longer is on a dead link.
const ANSWER_PAUSE_MAX: Duration = Duration::from_secs(3);
/// A relay cannot see how much of its answer is still on the way, so it is told that the leader listens. A quick
/// answer needs none.
const FIRST_NOD_AFTER: Duration = Duration::from_secs(10);
const NOD_INTERVAL: Duration = Duration::from_secs(1);

/// A relay that has said Hello and is not yet served.
pub(super) struct Applicant {
    relay: RelayId,
    boot: BootId,
    key: PublicKey,
    hello: pb::RelayHello,
    stage: Stage,
    /// When it was last asked or heard.
    active_at: BootTime,
    /// How many signing keys' cards it has been sent.
    sent_signers: usize,
    /// The latest of what it has sent meanwhile.
    nonce: Option<(Nonce, BootTime)>,
    confirm: Option<pb::Confirm>,
}

enum Stage {
    Greeted,
    Enrolling(Ticket),
    /// With its answer so far. A stranger may send only one frame.
    Recalling {
        is_for_everything: bool,
        answer: Box<pb::Recalled>,
        nod_at: BootTime,
    },
    /// It has told a closed log of its keys and placement, and is looked up again once those are settled.
    Introduced,
    Heard,
}

impl Applicant {
    /// The relay, if bytes of its answer are still coming, however slowly.
    fn sender(&self, turn: &Turn, link: LinkId) -> Option<RelayId> {
        let last_byte_at = turn.net.heard_at(link).unwrap_or_default().max(self.active_at);
        let is_sending =
            matches!(self.stage, Stage::Recalling { .. }) && turn.now < last_byte_at + ANSWER_PAUSE_MAX;
        (is_sending && is_known(turn, self)).then_some(self.relay)
    }

    fn nod(&mut self, turn: &mut Turn, link: LinkId) {
        if let Stage::Recalling { nod_at, .. } = &mut self.stage {
            if turn.now >= *nod_at {
                *nod_at = turn.now + NOD_INTERVAL;
                turn.net.send(link, &pb::LeaseReply::default().encode_to_vec());
            }
            turn.wake_at(*nod_at);
        }
    }

    /// Whether it is telling a closed log all that it has.
    pub(super) fn is_answering(&self, turn: &Turn) -> bool {
        matches!(self.stage, Stage::Recalling { is_for_everything: true, .. })
            && turn.now < self.active_at + ANSWER_PAUSE_MAX
            && is_known(turn, self)
    }
}

/// What a lease link's frames borrow from the reign.
pub(in crate::leader) struct Admitting<'a> {
    pub opening: &'a mut Opening,
    pub log: &'a mut Proposer,
    pub timekeeping: &'a mut Timekeeping,
    pub relays: &'a mut Relays,
    pub gathering: &'a mut Gathering,
}

impl Admitting<'_> {
    pub(in crate::leader) fn lease_frame(
        &mut self,
        turn: &mut Turn,
        link: LinkId,
        key: PublicKey,
        frame: Bytes,
    ) {
        let kind = pb::LeaseRequest::decode(frame).ok().and_then(|request| request.kind);
        if let Some(Kind::Confirm(confirm)) = &kind {
            self.gathering.hear(turn, link, &confirm.kept_requests);
        }
        let understood = if let Some(Kind::Kept(paper)) = kind {
            self.gathering.take(turn, link, paper)
        } else if let Some(Kind::TimeTold(told)) = &kind {
            self.timekeeping.take_answer(link, told, turn.now)
        } else if self.relays.leases.serves(link) {
            kind.and_then(|kind| self.served_frame(turn, link, kind))
        } else if let Some(applicant) = self.opening.applicants.remove(&link) {
            kind.and_then(|kind| self.applicant_frame(turn, link, applicant, kind))
        } else if let Some(Kind::Hello(hello)) = kind {
            self.greet(turn, link, key, hello)
        } else {
            None
        };
        if understood.is_none() {
            turn.end(link);
        }
    }

    /// Moves applicants on whose turn has come.
    pub(in crate::leader) fn admit(&mut self, turn: &mut Turn) {
        self.opening.sending.clear();
        let standstill = self.standstill(turn);
        for (link, mut applicant) in std::mem::take(&mut self.opening.applicants) {
            let has_keys = !turn.state.restore.is_closed || self.opening.restoring.has_keys();
            let is_due = self.opening.hearing.is_settled(self.log)
                && match applicant.stage {
                    Stage::Greeted => true,
                    Stage::Enrolling(ticket) => self.log.is_applied(ticket),
                    Stage::Recalling { .. } | Stage::Heard => false,
                    Stage::Introduced => has_keys,
                };
            if is_due && let Err(refusal) = self.question(turn, link, &mut applicant) {
                turn.refuse(link, Service::Lease, refusal);
                continue;
            }
            if matches!(applicant.stage, Stage::Heard)
                && self.opening.is_open()
                && self.opening.hearing.is_settled(self.log)
                && !self.gathering.holds_back(turn, self.log, link, standstill)
            {
                self.serve(turn, link, applicant);
                continue;
            }
            if matches!(applicant.stage, Stage::Introduced | Stage::Heard) && is_known(turn, &applicant) {
                self.keep_waiting(turn, link, &mut applicant);
            } else if let Some(relay) = applicant.sender(turn, link) {
                self.opening.sending.insert(relay);
                applicant.nod(turn, link);
            }
            self.opening.applicants.insert(link, applicant);
        }
    }

    fn standstill(&self, turn: &Turn) -> Standstill {
        if self.opening.applicants.is_empty() || !self.relays.leases.have_all_lapsed(turn.now) {
            return Standstill::None;
        }
        let heard = self.opening.applicants.values().filter(|it| matches!(it.stage, Stage::Heard));
        let (heard, roster) = (BTreeSet::from_iter(heard.map(|it| it.relay)), &turn.state.roster);
        match roster.witnesses().into_iter().all(|it| heard.contains(&it) || roster.refusal(it).is_some()) {
            true => Standstill::RelaysBack,
            false => Standstill::RelaysMissing,
        }
    }

    fn greet(&mut self, turn: &mut Turn, link: LinkId, key: PublicKey, hello: pb::RelayHello) -> Option<()> {
        let (relay, boot) = (RelayId::parse(&hello.relay).ok()?, BootId::parse(&hello.boot).ok()?);
        // Links that died without a word would pile up while the log is closed.
        let earlier =
            self.opening.applicants.extract_if(..link, |_, other| (other.key, other.boot) == (key, boot));
        earlier.for_each(|(old, _)| turn.end(old));
        let (stage, sent_signers, active_at) = (Stage::Greeted, 0, turn.now);
        self.opening.applicants.insert(
            link,
            Applicant { relay, boot, key, hello, stage, active_at, sent_signers, nonce: None, confirm: None },
        );
        Some(())
    }

    fn has_valid_invite(&self, turn: &Turn, applicant: &Applicant) -> bool {
        let (Some(relay), Some(enrolment)) =
            (turn.state.roster.relays.get(&applicant.relay), &applicant.hello.enrolment)
        else {
            return false;
        };
        let is_open =
            relay.key.is_none() && !relay.is_gone() && self.timekeeping.time(turn).late < relay.invite_expiry;
        // The hearing may yet show that the invite is void.
        is_open
            && self.opening.is_open()
            && turn.state.keys.enrolled_key(enrolment, applicant.relay.0, relay.invite_expiry)
                == Some(applicant.key)
    }

    /// An error is the refusal. With an empty one the relay only tries again.
    fn question(
        &mut self,
        turn: &mut Turn,
        link: LinkId,
        applicant: &mut Applicant,
    ) -> Result<(), &'static str> {
        let (state, relay) = (turn.state, applicant.relay);
        let (is_known, is_closed) = (is_known(turn, applicant), state.restore.is_closed);
        if is_known {
            turn.net.trust(link);
            self.relays.tracker.hear_hello(relay, &applicant.hello, turn.now);
            if self.relays.tracker.is_below_floor(relay) {
                return Err("upgrade this relay: its release is too old for the authority");
            }
        } else if matches!(applicant.stage, Stage::Greeted) && self.has_valid_invite(turn, applicant) {
            let audit = audit(turn, "invite", "relay join", state.roster.name(relay), None);
            let ticket = self.log.propose(turn.now, vec![Change::EnrolRelay(relay, applicant.key), audit]);
            applicant.stage = Stage::Enrolling(ticket);
            return Ok(());
        }
        let is_for_everything = is_known
            && is_closed
            && self.opening.restoring.has_keys()
            && !self.opening.hearing.has_heard(relay);
        let recall = match applicant.stage {
            _ if is_for_everything => Some(evidence::recall_everything(state)),
            _ if is_known && !is_closed => evidence::recall_proof(state, &applicant.hello),
            Stage::Introduced => None,
            _ => evidence::recall_keys_and_placement(state, &applicant.hello),
        };
        match recall {
            Some(recall) => {
                send(turn.net, link, ReplyKind::Recall(recall));
                applicant.active_at = turn.now;
                applicant.stage = Stage::Recalling {
                    is_for_everything,
                    answer: Box::default(),
                    nod_at: turn.now + FIRST_NOD_AFTER,
                };
                Ok(())
            }
            None => self.weigh(turn, link, applicant, false, pb::Recalled::default()),
        }
    }

    /// The applicant has answered, and the log has all that it said of keys.
    fn weigh(
        &mut self,
        turn: &mut Turn,
        link: LinkId,
        applicant: &mut Applicant,
        is_everything: bool,
        mut answer: pb::Recalled,
    ) -> Result<(), &'static str> {
        let (state, relay, is_known) = (turn.state, applicant.relay, is_known(turn, applicant));
        let (ring, by) = (self.opening.hearing.believed(state), name(turn, applicant));
        // A stranger is believed only about a placement that names it.
        let placement = answer.placement.take().and_then(|signed| {
            let placement =
                ring.open::<pb::Placement>(&signed).ok().filter(|it| it.epoch > state.roster.epoch())?;
            let is_named = placement.relays.iter().any(|card| card.key == applicant.key.0[..]);
            let nodes = state.roster.known_nodes();
            ((is_known || is_named)
                && KnownNodes::may_follow(nodes.as_ref(), &ring, signed.signer, &placement))
            .then_some((placement.epoch, signed))
        });
        turn.wake_at(turn.now);
        if state.restore.is_closed {
            let may_be_named = placement.is_some() || !self.opening.restoring.has_keys();
            placement
                .into_iter()
                .for_each(|(epoch, signed)| self.opening.restoring.offer(by.clone(), epoch, signed));
            if is_everything && is_known {
                self.opening.restoring.take(state, relay, &applicant.hello, answer);
            } else if !self.opening.hearing.has_heard(relay) && (is_known || may_be_named) {
                applicant.stage = Stage::Introduced;
                return Ok(());
            }
        } else if placement.is_some()
            || (is_known && evidence::proves_log_old(state, &ring, &applicant.hello, answer))
        {
            self.opening.hearing.close(turn, self.log, &by, Vec::new());
            return Err("");
        }
        if !is_known {
            // Before the hearing is over, the log may only have forgotten the relay.
            let unknown = "this relay is not known to the authority, or its invite is used or has expired";
            let refusal = state.roster.refusal(relay).filter(|_| is_enrolled(turn, applicant));
            return Err(refusal.unwrap_or(if self.opening.is_open() { unknown } else { "" }));
        }
        // After an answer it waits half a minute for a word, and would pass for dead meanwhile.
        (applicant.stage, applicant.sent_signers) = (Stage::Heard, 0);
        self.note_keeper(turn, link, applicant);
        self.timekeeping.add(link, relay, checkpoint_in(&applicant.hello, &ring).is_ok());
        // A lease that this leader did not give shows that it is not the network's first after all.
        if self.opening.hearing.hear(state, relay, &applicant.hello) && !self.relays.leases.has_served(relay)
        {
            self.relays.holders.takeover_ends = self.opening.began + LEASE_WAIT_OUT;
        }
        Ok(())
    }

    /// For a known relay.
    fn note_keeper(&mut self, turn: &mut Turn, link: LinkId, applicant: &mut Applicant) {
        let kept = applicant.confirm.as_ref().map_or(&applicant.hello.kept_requests, |it| &it.kept_requests);
        self.gathering.admit(turn, link, kept);
        // Release 0.6.0 passed over a mark that came once deliveries ran, and the relay's next lease ends it.
        let deposit = std::mem::take(&mut applicant.hello.deposit);
        if !deposit.is_empty() && !self.opening.is_open() {
            turn.shelf.add_marks(turn.state, &turn.state.open_deposit(&deposit));
        }
    }

    /// A known relay that gets no lease yet still saves the keys' cards. Any frame also has it dial again in a few
    /// seconds, which shows that it is alive.
    fn keep_waiting(&mut self, turn: &mut Turn, link: LinkId, applicant: &mut Applicant) {
        self.note_keeper(turn, link, applicant);
        let (state, ring) = (turn.state, turn.state.keys.ring());
        if applicant.sent_signers == 0 && state.restore.is_closed {
            turn.net.trust(link);
            let has_checkpoint = self.opening.hearing.note_checkpoint(state, &applicant.hello);
            self.opening.restoring.introduce(state, applicant.relay, &applicant.hello, has_checkpoint);
            turn.wake_at(turn.now);
        }
        if applicant.sent_signers < ring.signer_count()
            && (state.restore.is_closed || state.keys.is_announcing())
        {
            ring.signers_after(0).into_iter().for_each(|card| send(turn.net, link, ReplyKind::Signer(card)));
            applicant.sent_signers = ring.signer_count();
        }
        self.relays
            .rotation
            .note_saved(applicant.relay, applicant.confirm.as_ref().map_or(0, |it| it.signer_saved));
    }

    fn applicant_frame(
        &mut self,
        turn: &mut Turn,
        link: LinkId,
        mut applicant: Applicant,
        kind: Kind,
    ) -> Option<()> {
        match kind {
            Kind::Hello(_) | Kind::HandBack(_) | Kind::TimeTold(_) | Kind::Kept(_) => return None,
            Kind::Renew(renew) => {
                let earlier = applicant.nonce.replace((Nonce::parse(&renew.nonce).ok()?, turn.now));
                // A relay that left a leader whose log is slow would miss the first checkpoint.
                let awaits_log =
                    !self.opening.hearing.is_settled(self.log) || self.gathering.is_holding(self.log);
                if earlier.is_some() && awaits_log && is_known(turn, &applicant) {
                    send(turn.net, link, ReplyKind::Logging(pb::Logging {}));
                }
            }
            Kind::Confirm(confirm) => applicant.confirm = Some(confirm),
            Kind::Recalled(recalled) => {
                if let Err(refusal) = self.take_recalled(turn, link, &mut applicant, recalled) {
                    turn.refuse(link, Service::Lease, refusal);
                    return Some(());
                }
            }
        }
        self.opening.applicants.insert(link, applicant);
        Some(())
    }

    fn take_recalled(
        &mut self,
        turn: &mut Turn,
        link: LinkId,
        applicant: &mut Applicant,
        mut part: pb::Recalled,
    ) -> Result<(), &'static str> {
        let (is_known, by) = (is_known(turn, applicant), name(turn, applicant));
        applicant.active_at = turn.now;
        let Stage::Recalling { is_for_everything, answer, .. } = &mut applicant.stage else { return Err("") };
        let (is_last, directory) = (!part.more || !is_known, part.directory.take().unwrap_or_default());
        answer.revocations.append(&mut part.revocations);
        answer.clearances.append(&mut part.clearances);
        answer.directory.get_or_insert_default().cards.extend(directory.cards);
        answer.directory.get_or_insert_default().grants.extend(directory.grants);
        if !part.signers.is_empty() || part.placement.is_some() {
            (answer.signers, answer.bulletin, answer.placement) =
                (part.signers, part.bulletin, part.placement);
        }
        if !is_last {
            return Ok(());
        }
        // No signature can be judged until the log has every key. The relay then comes again.
        let news = evidence::news_of_keys(turn, &by, &applicant.hello, answer);
        let is_too_late = self.opening.restoring.is_leaving() && turn.state.restore.is_closed;
        if self.opening.hearing.is_ending()
            || is_too_late
            || (!news.is_empty() && !self.opening.hearing.is_settled(self.log))
        {
            return Err("");
        } else if !news.is_empty() {
            self.opening.hearing.close(turn, self.log, &by, news);
            return Err("");
        }
        let (is_everything, answer) = (*is_for_everything, *std::mem::take(answer));
        self.weigh(turn, link, applicant, is_everything, answer)
    }

    fn serve(&mut self, turn: &mut Turn, link: LinkId, applicant: Applicant) {
        let Applicant { relay, boot, key, hello, nonce, confirm, .. } = applicant;
        if let Some(refusal) = turn.state.roster.refusal(relay) {
            return turn.refuse(link, Service::Lease, refusal);
        }
        // Logged ahead of its next checkpoint, after which it could no longer show what it had.
        let checkpoint = evidence::number_on_disk(&hello, turn.state.keys.ring());
        // A relay that has restarted may have been rolled back along with the nodes.
        if hello.booted_by > 0 && turn.state.clearances.can_rule_out(relay, checkpoint) {
            self.log.propose(turn.now, vec![Change::RuleOut { relay, checkpoint }]);
        }
        // It may be back on an older disk.
        self.relays.holders.set_saved(relay, Default::default(), 0);
        self.relays.leases.serve(turn, link, LeaseLink::new(turn.state, relay, boot, key, &hello, nonce));
        if let Some(confirm) = confirm {
            self.served_frame(turn, link, Kind::Confirm(confirm));
        }
    }

    fn served_frame(&mut self, turn: &mut Turn, link: LinkId, kind: Kind) -> Option<()> {
        let relay = match kind {
            Kind::Renew(renew) => self.relays.leases.renew(turn, link, Nonce::parse(&renew.nonce).ok()?)?,
            Kind::Confirm(confirm) => {
                let relay =
                    self.relays.leases.confirm(turn.state, &mut self.relays.holders, link, &confirm)?;
                self.relays.rotation.note_saved(relay, confirm.signer_saved);
                relay
            }
            Kind::HandBack(_) => {
                self.relays.leases.hand_back(&mut self.relays.holders, link);
                return None;
            }
            Kind::Hello(_) | Kind::Recalled(_) | Kind::TimeTold(_) | Kind::Kept(_) => return None,
        };
        self.relays.tracker.hear(relay, turn.now);
        // It is told why when it comes again.
        (!self.relays.tracker.is_below_floor(relay)).then_some(())
    }
}

fn is_enrolled(turn: &Turn, applicant: &Applicant) -> bool {
    turn.state.roster.relays.get(&applicant.relay).is_some_and(|relay| relay.key == Some(applicant.key))
}

fn is_known(turn: &Turn, applicant: &Applicant) -> bool {
    is_enrolled(turn, applicant) && turn.state.roster.refusal(applicant.relay).is_none()
}

/// For the audit trail.
fn name(turn: &Turn, applicant: &Applicant) -> String {
    match is_enrolled(turn, applicant) {
        true => format!("relay {}", turn.state.roster.name(applicant.relay)),
        false => format!("key {:?}", applicant.key),
    }
}
