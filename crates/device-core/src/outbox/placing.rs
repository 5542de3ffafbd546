//! Gives each waiting copy its position, gives it up, or says what it waits for.

use postern_names::name_key;
use postern_seal::{PayloadKey, SealingPublicKey};
use postern_wire::limits::VALIDITY_MAX;
use postern_wire::{GrantId, Header, MissionTag, Time};

use super::bundles::{envelop, sent_bundle};
use super::copies::{self, change, settle};
use super::fate::{give_up, has_noted_passing, has_offered_mark_if_passed, last_word, was_given_up};
use super::latest::Proof;
use super::lines::{Pass, WHOLE};
use super::queue::{
    dated, follows_revocation, is_too_old, may_come_unmarked, may_have_been_too_old, note_turn, sign_in_turn,
};
use super::{Sender, latest, set_aside};
use crate::directory::takes_orders;
use crate::records::{Basis, CopyId, Edge, InLine, SentBundle, SentCopy, Stage, Waiting};
use crate::transaction::Transaction;
use crate::{Result, State};

const READ_AT_ONCE: usize = 64;

enum Decision {
    Go(GrantId),
    /// It could go on that edge, but a later bundle has [replaced](latest) it.
    GiveWay(GrantId),
    Stay(Cause),
    /// It ends while its edge lives on: it expires during a hold or before its recipient joins, or is an order that the edge no longer takes. Its sender
    /// is told at once, since a hold may last for good. But its header stays in line, or the next bundle could arrive ahead
    /// of the notice for a position that a backup's original gave it.
    End(State),
    GiveUp(State),
}

#[derive(PartialEq)]
enum Cause {
    Join,
    Checkpoint,
    /// It is not to go unless a fresh relay knows better, and none serves. So later mail does not wait for its word.
    FreshRelay,
    /// Whatever ends it has the copy looked at again.
    Other,
}

/// What has become of a copy in its line.
enum Step {
    Placed,
    Ended,
    Stays,
    LetsPass,
}

/// For a copy that is being queued. It skips the line if nothing stands in its way.
pub(super) fn place_or_wait(s: &mut Sender, sent: &SentBundle, id: CopyId, name: &str) -> Result<()> {
    let waiting = s.edges.address(s.directory, name);
    let is_dated = !matches!(sent.dates.basis, Basis::Undated(..));
    let is_stepped = await_step(s, sent, name);
    let may_be_replaced = sent.latest.is_some() && !s.edges.has_link();
    let is_next = is_dated
        && !is_stepped
        && !may_be_replaced
        && !s.lines.has(name)
        && !s.lines.awaits_members(sent.number);
    if let Some(grant) = waiting.meant_for.filter(|grant| is_next && !s.directory.is_held(*grant))
        && let Some(seq) = place(s, sent, id, true, grant)?
    {
        return copies::add(
            s,
            sent,
            id,
            &SentCopy {
                placed_on: s.tx.config.keeps_recipients_phones.then_some(grant),
                ..SentCopy::new(name, State::Queued, Stage::Placed { grant, seq, is_unanswered: false })
            },
        );
    }
    if waiting.meant_for.is_none() || !is_dated {
        s.lines.await_checkpoint(name);
    }
    s.lines.note_own(sent.number);
    s.lines.look_if_passable(name);
    copies::add(s, sent, id, &SentCopy::new(name, State::Queued, Stage::Waiting(waiting)))?;
    if sent.latest.is_some() && !is_stepped {
        s.lines.look_at_copy(name, sent.number);
    }
    Ok(())
}

/// For a new copy. Returns whether its bundle goes in [steps](super::stepping). If not, it waits for no other's steps.
pub(super) fn await_step(s: &mut Sender, sent: &SentBundle, name: &str) -> bool {
    let is_stepped = sent.recipients as usize > s.tx.config.copies_a_step.get();
    match is_stepped {
        true => s.lines.look_at_the_unparked(),
        false => _ = s.lines.hurry(name, s.passed()),
    }
    is_stepped
}

/// Places the first copy of each of these lines if it can go whole, and seals those together. Returns their edges.
pub(super) fn place_firsts(s: &mut Sender, names: &[String]) -> Result<Vec<GrantId>> {
    let (mut going, mut drafts, mut placed) = (Vec::new(), Vec::new(), Vec::new());
    for name in names {
        let rows = s.lines.read(s.tx, name, 0, 2)?;
        if let Some(&InLine { copy: id, .. }) = rows.first()
            && let Some(sent) = dated(s.tx, id.bundle)?
            && let copy @ SentCopy { state: State::Queued, stage: Stage::Waiting(waiting), .. } =
                copies::get(s, id)?
            && let Decision::Go(grant) = decide(s, &sent, id, &copy, &waiting)?
            && !may_be_left_out(s, &sent, grant)
            && let Some((header, recipient)) = next_header(s, &sent, id, grant)?
            && let Some(key) = sent.key_if(true)?
        {
            drafts.push((header, PayloadKey::from_bytes(key), recipient));
            going.push((sent, id, (rows.len() == 1).then_some(name)));
        }
    }
    let envelopes = s.tx.me.sealer.seal_all(&drafts, s.tx.config.seal_threads);
    for ((sent, id, emptied), envelope) in going.into_iter().zip(envelopes) {
        let Ok(envelope) = envelope else { continue };
        let Header { grant, place, .. } = *envelope.header();
        s.edges.append(s.tx, id, &envelope, false)?;
        note_placed(s, &sent, id, (grant, place.seq))?;
        emptied.into_iter().for_each(|name| s.lines.note_empty(name));
        placed.push(grant);
    }
    Ok(placed)
}

fn note_placed(s: &mut Sender, sent: &SentBundle, id: CopyId, (grant, seq): (GrantId, u64)) -> Result<()> {
    s.edges.raise_horizon(grant, sent.dates.latest_expiry());
    let is_own = s.lines.is_own(sent.number);
    let placed_on = s.tx.config.keeps_recipients_phones.then_some(grant);
    change(s, id, |it| {
        it.placed_on = placed_on;
        it.stage = Stage::Placed { grant, seq, is_unanswered: false };
        // The custodians have vouched for one that has ended otherwise.
        it.is_inherited |= it.state == State::Unknown || it.state == State::Queued && !is_own;
    })
}

/// Decides the copies for which anything has happened.
pub(crate) fn place_waiting(s: &mut Sender) -> Result<()> {
    let mut due = s.lines.take_due(s.passed(), s.tx.config.copies_a_step.get()).into_iter();
    due.try_for_each(|(name, pass)| decide_line(s, &name, pass, None))
}

/// For the custodians' answer about a line that has replaced copies.
pub(super) fn place_proven(s: &mut Sender, name: &str, grant: GrantId, is_number_unused: bool) -> Result<()> {
    let proof = Proof::new(s.tx, grant, is_number_unused)?;
    decide_line(s, &name_key(name), WHOLE, Some(proof))
}

fn decide_line(s: &mut Sender, name: &str, pass: Pass, proof: Option<Proof>) -> Result<()> {
    let passed = s.passed();
    let mut is_first = s.lines.read(s.tx, name, 0, 1)?.iter().all(|first| first.number >= pass.from);
    let (mut next, mut passable) = (pass.from, Vec::new());
    'line: while let rows @ [.., last] = &s.lines.read(s.tx, name, next, READ_AT_ONCE)?[..] {
        next = last.number + 1;
        for row in rows {
            if row.number > pass.through && !is_first {
                break 'line;
            } else if pass.skips_parked && row.parked_until > Some(passed) {
                s.lines.keep(name, row.number, true, row.parked_until);
                is_first = false;
            } else {
                match step(s, row, is_first.then_some(&passable), proof)? {
                    Step::Placed => note_overtaken(s, &mut passable)?,
                    Step::Ended => {}
                    Step::LetsPass if is_first => {
                        s.lines.note_passable(name);
                        passable.push(row.copy);
                    }
                    Step::LetsPass | Step::Stays => is_first = false,
                }
            }
        }
    }
    if is_first && !s.lines.is_passable(name) {
        s.lines.note_empty(name);
        Ok(())
    } else {
        fold_expired(s, name)
    }
}

fn note_overtaken(s: &mut Sender, passed: &mut Vec<CopyId>) -> Result<()> {
    passed.drain(..).try_for_each(|id| change(s, id, |it| it.is_overtaken = true))
}

/// Someone may never join, so one header stands for all that have expired at the head of their line, as at a relay.
fn fold_expired(s: &mut Sender, name: &str) -> Result<()> {
    let is_unjoined = |it: &GrantId| s.directory.peer(s.directory.edge(*it).recipient).keys.is_none();
    let Some(grant) = s.live_grant_to(name).filter(is_unjoined) else { return Ok(()) };
    while let [first, second] = &s.lines.read(s.tx, name, 0, 2)?[..]
        && let Some(expiry) = awaits_notice(s, first)?
        && awaits_notice(s, second)?.is_some()
        && s.edges.pass_over(grant, expiry)
    {
        settle(s, first.copy, |state| state)?;
    }
    Ok(())
}

/// With its latest expiry, if that has passed and only its header is left to wait for its recipient to join.
fn awaits_notice(s: &mut Sender, row: &InLine) -> Result<Option<Time>> {
    if row.parked_until.is_none() || copies::get(s, row.copy)?.state == State::Queued {
        return Ok(None);
    }
    Ok(Some(sent_bundle(s.tx, row.copy.bundle)?.dates.latest_expiry()).filter(|at| *at <= s.passed()))
}

fn may_pass(s: &mut Sender, passable: &[CopyId], grant: GrantId) -> Result<bool> {
    passable.iter().try_fold(true, |so_far, id| Ok(has_noted_passing(s, *id, grant)? && so_far))
}

/// `ahead` is `None` unless all that is ahead of it in its line lets it pass.
fn step(s: &mut Sender, row: &InLine, ahead: Option<&[CopyId]>, proof: Option<Proof>) -> Result<Step> {
    let InLine { copy: id, number, .. } = *row;
    // An expiry is signed for good, so it waits for authority time.
    let sent = match dated(s.tx, id.bundle)? {
        Some(sent) => sent,
        None if s.directory.is_revoked() => sent_bundle(s.tx, id.bundle)?,
        None if set_aside::put_if_too_old(s, id)? => return Ok(Step::Ended),
        None => {
            s.lines.await_checkpoint(&row.name);
            s.lines.keep(&row.name, number, false, None);
            return Ok(Step::Stays);
        }
    };
    let copy = copies::get(s, id)?;
    let Stage::Waiting(waiting) = copy.stage else { return s.lines.remove(s.tx, row).map(|()| Step::Ended) };
    let is_queued = copy.state == State::Queued;
    let cause = match decide(s, &sent, id, &copy, &waiting)? {
        // Even if it has expired. Say that a backup holds A and B without positions, and the phone has since sent both. If
        // the restored phone left A out, B could arrive ahead of the notice for A.
        Decision::Go(grant)
            if let Some(ahead) = ahead
                && may_pass(s, ahead, grant)?
                && let is_unsure = may_be_left_out(s, &sent, grant)
                && (!is_unsure || latest::proof_for(s, &copy.name, grant, proof)?.is_some())
                && let Some(seq) = place(s, &sent, id, is_queued, grant)? =>
        {
            if is_unsure {
                latest::note_unsure_count(s.tx, grant)?;
            }
            return note_placed(s, &sent, id, (grant, seq)).map(|()| Step::Placed);
        }
        Decision::GiveWay(grant) if let Some(proof) = latest::proof_for(s, &copy.name, grant, proof)? => {
            return latest::end(s, &sent, id, &waiting, proof).map(|()| Step::Ended);
        }
        Decision::GiveUp(_) if !is_queued => return settle(s, id, |state| state).map(|()| Step::Ended),
        Decision::GiveUp(word)
            if has_offered_mark_if_passed(s, &sent, id, &copy)
                && let Some(word) = last_word(s, &sent, id, &copy.name, &waiting, word)? =>
        {
            let has_returned = match s.live_grant_to(&copy.name) {
                Some(grant) if copy.is_overtaken && word == State::NotMember => {
                    !has_left(s.tx, grant, sent.mission)?
                }
                _ => false,
            };
            let word = if has_returned { State::InDoubt } else { word };
            return give_up(s, &sent, id, &copy.name, word).map(|()| Step::Ended);
        }
        Decision::End(word) if let Some(word) = last_word(s, &sent, id, &copy.name, &waiting, word)? => {
            change(s, id, |it| it.state = word)?;
            return step(s, row, ahead, proof);
        }
        Decision::Stay(cause) => cause,
        Decision::GiveUp(_) | Decision::End(State::NotMember) if s.lines.has_stale_members => {
            Cause::FreshRelay
        }
        _ => Cause::Other,
    };
    let expiry = Some(sent.dates.expires_at).filter(|at| is_queued && *at > s.passed());
    let parked_until = (cause == Cause::Join).then(|| {
        let earlier = waiting.parked_until.filter(|at| *at > s.passed());
        expiry.or(earlier).unwrap_or(s.passed() + VALIDITY_MAX)
    });
    if parked_until != waiting.parked_until {
        change(s, id, |it| it.waiting_mut().into_iter().for_each(|it| it.parked_until = parked_until))?;
    }
    if matches!(cause, Cause::Checkpoint | Cause::FreshRelay) {
        s.lines.await_checkpoint(&row.name);
    }
    s.lines.keep(&row.name, number, parked_until.is_some(), expiry);
    Ok(if cause == Cause::FreshRelay { Step::LetsPass } else { Step::Stays })
}

fn decide(
    s: &mut Sender,
    sent: &SentBundle,
    id: CopyId,
    copy: &SentCopy,
    waiting: &Waiting,
) -> Result<Decision> {
    use Decision::*;
    let (directory, dates) = (s.directory, &sent.dates);
    let (is_queued, has_expired) = (copy.state == State::Queued, dates.expires_at <= s.passed());
    let may_learn_more =
        s.lines.has_unaddressed_through(sent.number) && !has_expired && !directory.is_revoked();
    if may_learn_more && s.lines.awaits_members(sent.number) {
        return Ok(Stay(Cause::Other));
    } else if waiting.meant_for.is_some_and(|grant| directory.find_edge(grant).is_none()) {
        // Its ticket names a grant of which relays no longer tell, or a stale one has yet to hear.
        return Ok(if may_learn_more { Stay(Cause::Other) } else { GiveUp(State::Unknown) });
    }
    let is_newer_than_bundle = directory.checkpoint_time() > dates.queued_by && !directory.lags();
    let Some(grant) = s.live_grant_to(&copy.name) else {
        // A backup's original may have sent it under a grant that came after an older checkpoint.
        let is_current = is_newer_than_bundle
            && (directory.has_checkpoint_since_link()
                || directory.checkpoint_time() >= dates.latest_expiry());
        return Ok(match waiting.meant_for.or_else(|| s.edges.grant_to(directory, &copy.name)) {
            _ if !is_current && !directory.is_revoked() => Stay(Cause::Checkpoint),
            Some(dead) => GiveUp(s.edges.word_for_dead(directory, dead)),
            None => GiveUp(State::NoGrant),
        });
    };
    let (edge, mission) = (directory.edge(grant), sent.mission.filter(|_| is_queued));
    let has_left = has_left(s.tx, grant, mission)?;
    let has_joined = directory.peer(edge.recipient).keys.is_some();
    // The ticket's maker may have known of a joining or a revocation that this copy of the device has yet to hear of.
    let disputes_ticket = dates.basis == Basis::Ticket && (has_left || waiting.known_dead == Some(grant));
    let for_news = if has_left && s.lines.has_stale_members { Cause::FreshRelay } else { Cause::Checkpoint };
    // A recipient marks only a ticket's bundle as late. Any other, and any notice, would come out of its turn.
    let has_lost_turn = copy.is_overtaken && (dates.basis != Basis::Ticket || has_expired || !is_queued);
    Ok(match bar(s, sent, waiting, edge) {
        Some(word) => GiveUp(word),
        None if disputes_ticket && !is_newer_than_bundle => Stay(for_news),
        None if has_left && (directory.lags() || may_learn_more) => Stay(for_news),
        // That word has the custodians block it, which keeps a backup from sending it too.
        None if has_left || is_queued && waiting.is_left_behind || has_lost_turn && mission.is_some() => {
            let word = if waiting.was_submitted { State::Unknown } else { State::NotMember };
            if copy.is_overtaken { GiveUp(word) } else { End(word) }
        }
        None if is_queued && !waiting.was_submitted && is_too_old(s, sent) => GiveUp(State::Expired),
        None if has_lost_turn => GiveUp(State::Unknown),
        None if directory.is_held(grant) && is_queued && has_expired => End(State::Expired),
        None if directory.is_held(grant) => Stay(Cause::Other),
        None if !has_joined && is_queued && !has_expired => Stay(Cause::Join),
        None if !has_joined && has_expired && matches!(copy.state, State::Expired | State::Unknown) => {
            Stay(Cause::Join)
        }
        None if !has_joined => {
            match directory.lags() || is_queued && directory.checkpoint_time() < dates.expires_at {
                true => Stay(Cause::Checkpoint),
                false if is_queued => End(State::Expired),
                false => GiveUp(copy.state),
            }
        }
        None if !is_queued => Go(grant),
        None if copy.gives_way() => GiveWay(grant),
        // A copy that this store is taking back gets a fence on that grant.
        None if has_expired || copy.take_back.is_pending() => Go(grant),
        None if waiting.meant_for == Some(grant) && !may_be_left_out(s, sent, grant) => Go(grant),
        None => match was_given_up(s, sent, id, grant) {
            None => Stay(Cause::Other),
            // A mark stops the bundle, but whoever left it may have sent it first, or not have known whether a third copy had.
            Some(true) => GiveUp(State::Unknown),
            Some(false) => Go(grant),
        },
    })
}

/// Whether another copy of this device can have given the waiting bundle no position on that edge.
fn may_be_left_out(s: &Sender, sent: &SentBundle, grant: GrantId) -> bool {
    sent.latest.is_some()
        || may_have_been_too_old(s.tx, sent)
        || may_have_been_passed(s, sent, s.directory.edge(grant))
}

/// Whether another copy of this device can have let later mail pass the order. Under another edition of the grant, it may
/// have taken either end for a leaver.
fn may_have_been_passed(s: &Sender, sent: &SentBundle, edge: &Edge) -> bool {
    sent.mission.is_some()
        && sent.dates.basis != Basis::Ticket
        && (edge.number > sent.directory_through || s.lines.has_stale_members)
}

/// Whether the bundle is an order that the edge no longer takes.
pub(super) fn has_left(tx: &mut Transaction, grant: GrantId, mission: Option<MissionTag>) -> Result<bool> {
    mission.map_or(Ok(false), |mission| Ok(!takes_orders(tx, grant, mission)?))
}

/// Why a copy must not go on a live edge. What was queued before a revocation stays dead, so only
/// what certainly came after it goes: that was merely addressed by a directory that lagged.
fn bar(s: &Sender, sent: &SentBundle, waiting: &Waiting, edge: &Edge) -> Option<State> {
    if waiting.meant_for == Some(edge.grant) {
        return None;
    }
    let ended = waiting.meant_for.filter(|old| !s.edges.is_live(s.directory, *old));
    let is_newer = edge.follows.map_or(ended.is_none(), |(last, _)| {
        waiting.known_dead == Some(last) || follows_revocation(sent, edge)
    });
    let precedes_grant = sent.dates.queued_by < edge.not_before;
    if is_newer && !(ended.is_some() && precedes_grant) {
        return None;
    }
    Some(match ended.map_or(State::Withheld, |old| s.edges.word_for_dead(s.directory, old)) {
        State::Withheld if !precedes_grant => State::InDoubt,
        state => state,
    })
}

/// Stores the envelope, or only its header unless it `is_whole`, and returns its number. `None` if the recipient has no usable key.
fn place(
    s: &mut Sender,
    sent: &SentBundle,
    id: CopyId,
    is_whole: bool,
    grant: GrantId,
) -> Result<Option<u64>> {
    let Some((header, _)) = next_header(s, sent, id, grant)? else { return Ok(None) };
    let Some(envelope) = envelop(s.tx, s.directory, header, sent.key_if(is_whole)?) else { return Ok(None) };
    s.edges.append(s.tx, id, &envelope, false)?;
    Ok(Some(header.place.seq))
}

/// Whether every copy of this device would send the order ahead of later mail. One that has let any pass has left a mark.
fn has_kept_its_turn(s: &mut Sender, id: CopyId, grant: GrantId) -> Result<bool> {
    let is_meant = |it: SentCopy| matches!(it.stage, Stage::Waiting(it) if it.meant_for == Some(grant));
    Ok(copies::find(s, id)?.is_some_and(is_meant))
}

/// With the recipient's key, if it has one.
fn next_header(
    s: &mut Sender,
    sent: &SentBundle,
    id: CopyId,
    grant: GrantId,
) -> Result<Option<(Header, SealingPublicKey)>> {
    let recipient = s.directory.peer(s.directory.edge(grant).recipient);
    let Some((_, key)) = recipient.keys else { return Ok(None) };
    note_turn(s, sent, grant)?;
    let needs_word = may_come_unmarked(s.tx, sent, grant)?;
    let header = Header {
        version: sent.envelope_version(),
        sender_epoch: s.directory.key_epoch(),
        recipient_epoch: recipient.key_epoch,
        grant,
        expires_at: sent.dates.expires_at,
        horizon: s.edges.get(grant).horizon,
        body_bytes: sent.body_bytes,
        body_hash: sent.body_hash,
        mission: sent.mission,
        ..Header::default()
    }
    .with_urgency(sent.is_urgent)
    .queued_within(sign_in_turn(s.tx, sent, grant)?);
    let header = if needs_word { header.called_late() } else { header };
    let header = match header.may_outlast_expiry() {
        true => {
            let is_for_all_copies = sent.mission.is_none() || has_kept_its_turn(s, id, grant)?;
            header.keeping_its_turn(is_for_all_copies && sent.latest.is_none())
        }
        false => header,
    };
    Ok(Some((s.edges.position(s.tx, header)?, SealingPublicKey(key))))
}
