//! Takes sent copies back. A request is stored until a custodian has answered it, or the copy cannot come any more.
//!
//! The custodians block a bundle by its id. So the request goes at once, whatever this device knows of the copy: relays
//! may hold one whose acceptance it never heard of, a backup's original may have sent one that has no position here, and
//! a closed edge accepts nothing. A copy that is not accepted yet fills its position with its header alone.

use std::collections::BTreeSet;

use postern_names::name_key;
use postern_wire::pb::{self, Reason};
use postern_wire::{BundleId, GrantId};

use super::asker::{Question, Wording};
use super::marks::{needs_mark, set_joiners};
use super::vouching::question;
use crate::outbox::bundles::{copies_of, sent_bundle};
use crate::outbox::copies::{self, change};
use crate::outbox::{Sender, files};
use crate::records::{Basis, CopyId, Joiners, SentBundle, SentCopy, Stage, Subject, TakeBack};
use crate::{Cancellation, Cancelled, Error, Result, State};

/// From so many on, a refusal may be that of a repeat, for good.
const REQUESTS_COUNTED: u8 = 2;

/// For the recipients in `to`, or for all if it is empty.
fn chosen(s: &mut Sender, bundle: BundleId, to: &[String]) -> Result<(Vec<(CopyId, SentCopy)>, SentBundle)> {
    let (all, wanted) = (copies_of(s.tx, bundle)?, BTreeSet::from_iter(to.iter().map(|name| name_key(name))));
    if all.is_empty() {
        return Err(Error::NO_SUCH_BUNDLE);
    } else if !wanted.is_subset(&all.iter().map(|it| name_key(&it.name)).collect()) {
        return Err(Error::BadInput("the bundle was not sent to that name"));
    }
    let copies = (0..).map(|index| CopyId { bundle, index }).zip(all);
    let copies = copies.filter(|(_, it)| to.is_empty() || wanted.contains(&name_key(&it.name)));
    Ok((copies.collect(), sent_bundle(s.tx, bundle)?))
}

/// Whether a relay could yet hand the copy over, unless it is blocked.
fn may_come(s: &Sender, sent: &SentBundle, copy: &SentCopy) -> bool {
    // An edge that has ended counts: that may not be committed, and an operator can release what a revoked device has sent.
    // So does one that is yet to be fetched again, as after the rescue of a damaged store.
    let may_be_unknown = s.directory.through() == 0 || s.directory.lags();
    let has_way =
        || s.directory.is_revoked() || may_be_unknown || s.edges.grant_to(s.directory, &copy.name).is_some();
    copy.is_open()
        || matches!(copy.state, State::Unknown | State::InDoubt)
            && has_way()
            && sent.dates.latest_expiry() > s.passed()
}

pub(crate) fn cancel(s: &mut Sender, bundle: BundleId, to: &[String]) -> Result<()> {
    let (copies, sent) = chosen(s, bundle, to)?;
    for (id, copy) in copies {
        if !s.directory.is_revoked() && !copy.take_back.is_pending() && may_come(s, &sent, &copy) {
            change(s, id, |it| it.take_back = TakeBack::Asked)?;
        }
        files::follow_request(s, &sent, id)?;
    }
    if to.is_empty() && sent.joiners == Joiners::Welcome {
        let needs_mark = !s.directory.is_revoked() && sent.dates.latest_expiry() > s.passed();
        set_joiners(s, sent, if needs_mark { Joiners::Marking } else { Joiners::Barred })?;
    }
    Ok(())
}

/// For a copy that is stored, though another copy of this device has taken it back. It is not *accepted*, since it will
/// not come. Of a cancelled one, this store asks in its own turn, to learn whether it had come before.
pub(crate) fn adopt_fence(s: &mut Sender, id: CopyId, is_cancelled: bool) -> Result<()> {
    let copy = copies::get(s, id)?;
    if copy.state != State::Queued || copy.take_back.is_pending() {
        return Ok(());
    }
    change(s, id, |it| it.state = State::Unknown)?;
    if is_cancelled { cancel(s, id.bundle, &[copy.name]) } else { Ok(()) }
}

pub(crate) fn cancellations(s: &mut Sender, bundle: BundleId, to: &[String]) -> Result<Vec<Cancellation>> {
    let (copies, sent) = chosen(s, bundle, to)?;
    // Those who join later have no answer of their own, and the caller must stay until their mark is kept.
    let may_reach_joiners = to.is_empty() && sent.joiners == Joiners::Marking;
    let is_signed_for = |copy: &SentCopy| matches!(copy.state, State::Delivered | State::Unopenable);
    let are_all_signed_for = copies.iter().all(|(_, copy)| is_signed_for(copy));
    let answer = |copy: &SentCopy| match copy.take_back {
        _ if is_signed_for(copy) && !(may_reach_joiners && are_all_signed_for) => Cancelled::TooLate,
        request if may_reach_joiners && (are_all_signed_for || !matches!(request, TakeBack::Refused(_))) => {
            Cancelled::Pending
        }
        _ if copy.state == State::Cancelled => Cancelled::Yes,
        _ if !may_come(s, &sent, copy) => Cancelled::Maybe,
        TakeBack::Blocked => Cancelled::Maybe,
        // A revoked device can ask nobody whether its request got through.
        request if s.directory.is_revoked() && request.is_pending() => Cancelled::Unknown,
        _ if s.directory.is_revoked() => Cancelled::Barred,
        TakeBack::Asked | TakeBack::Marking | TakeBack::Marked => Cancelled::Pending,
        TakeBack::Refused(answer) => answer,
        TakeBack::No => Cancelled::Maybe,
    };
    let with_files = |(id, copy): (CopyId, SentCopy)| {
        let is_pending = s.files.is_cancelling(&sent, id, copy.take_back);
        Cancellation { answer: if is_pending { Cancelled::Pending } else { answer(&copy) }, to: copy.name }
    };
    Ok(copies.into_iter().map(with_files).collect())
}

/// The edge to block it on, and whether no copy of this device can have sent it to another phone of that name.
fn target(s: &Sender, copy: &SentCopy) -> Option<(GrantId, bool)> {
    let (directory, latest) = (s.directory, s.edges.grant_to(s.directory, &copy.name)?);
    let is_to_same_phone = |it: &GrantId| {
        directory.find_edge(*it).is_some_and(|it| it.recipient == directory.edge(latest).recipient)
    };
    Some(match copy.stage {
        Stage::Placed { grant, .. } => (grant, true),
        Stage::Waiting(waiting) if waiting.meant_for.as_ref().is_some_and(is_to_same_phone) => (latest, true),
        _ => (latest, directory.grants_to(&copy.name).iter().all(is_to_same_phone)),
    })
}

pub(super) fn word(s: &mut Sender, Subject { copy: id, .. }: Subject) -> Result<Wording> {
    let Some(copy) = copies::find(s, id)?.filter(|it| it.take_back.is_pending()) else {
        return Ok(Wording::Moot);
    };
    let sent = sent_bundle(s.tx, id.bundle)?;
    // An order's body goes with its last copy, and joiners may still need it. A ticket's grants may be yet to come.
    if s.lines.is_unaddressed(sent.number)
        && (sent.joiners == Joiners::Welcome || sent.dates.basis == Basis::Ticket)
    {
        return Ok(Wording::Postpone);
    } else if !may_come(s, &sent, &copy) {
        return change(s, id, |it| it.take_back = TakeBack::No).map(|()| Wording::Moot);
    }
    let Some((grant, _)) = target(s, &copy) else { return Ok(Wording::Postpone) };
    let seq = if let Stage::Placed { seq, .. } = copy.stage { Some(seq) } else { None };
    let (asked, expires_at) = (question(s, &sent, &copy, grant, seq)?, sent.dates.latest_expiry().0);
    if copy.requests_out < REQUESTS_COUNTED {
        change(s, id, |it| it.requests_out += 1)?;
    }
    Ok(Wording::Ask(Question::Fate(pb::Cancel {
        take_back: true,
        is_cancellation: true,
        expires_at,
        ..asked
    })))
}

/// Returns false if it is to be asked again.
pub(super) fn take_answer(
    s: &mut Sender,
    Subject { copy: id, number, .. }: Subject,
    asked: &pb::Cancel,
    answer: &pb::CancelAnswer,
) -> Result<bool> {
    let Some(copy) = copies::find(s, id)? else { return Ok(false) };
    let (sent, is_over_limit) = (sent_bundle(s.tx, id.bundle)?, answer.refusal() == Reason::QuotaExceeded);
    // A refusal would say that the bundle still goes. A header makes room for its fence, once it is stored.
    if is_over_limit && copy.has_left_bare {
        return Ok(false);
    } else if answer.refusal != 0 {
        let requests_out = if copy.requests_out < REQUESTS_COUNTED { 0 } else { copy.requests_out };
        let refusal = TakeBack::Refused(match requests_out {
            _ if is_over_limit => Cancelled::OverLimit,
            0 => Cancelled::Barred,
            // This custodian may not have heard of the block that an earlier request has made.
            _ => Cancelled::Unknown,
        });
        return change(s, id, |it| (it.take_back, it.requests_out) = (refusal, requests_out)).map(|()| true);
    } else if sent.joiners == Joiners::Marking || matches!(copy.stage, Stage::GivingUp(_)) {
        return Ok(false);
    } else if sent.joiners != Joiners::Barred
        && copy.take_back == TakeBack::Asked
        && needs_mark(s, &sent, &copy.name)
    {
        // A backup could send it under a later grant, which has no fence. An order's own mark covers every member.
        return change(s, id, |it| it.take_back = TakeBack::Marking).map(|()| true);
    }
    // An answer says nothing of a later grant.
    let Some((_, has_one_phone)) =
        target(s, &copy).filter(|it| asked.grant == it.0.0[..] && !s.directory.lags())
    else {
        return Ok(false);
    };
    let is_sure = answer.never_handed && has_one_phone && !copy.is_unvouchable;
    let state = match copy.state {
        _ if is_sure && (copy.is_open() || copy.state == State::Unknown) => State::Cancelled,
        State::Queued => State::Unknown,
        // A receipt may still tell.
        state => state,
    };
    s.lines.look_at_copy(&copy.name, number);
    change(s, id, |it| (it.state, it.take_back) = (state, TakeBack::Blocked)).map(|()| true)
}
