//! When a file's copy starts, and what stops it.

use std::collections::BTreeSet;

use postern_wire::GrantId;
use postern_wire::limits::FILE_RECIPIENTS_MAX;

use super::{abandon, add, change, end};
use crate::outbox::edges::entry_key;
use crate::outbox::{Sender, copies};
use crate::records::{Caveat, CopyId, Course, FileCopyId, Passage, SentBundle, SentCopy, Stage, TakeBack};
use crate::{FileState, Result, State};

/// What the state of a bundle's copy means for its files.
enum Cue {
    /// That includes a bundle that is held, or whose recipient has left its mission: the gate may yet let it pass.
    Go,
    /// A fence is for good, so none is asked for while the bundle's own cancellation can still be refused.
    Pause,
    Stop(FileState),
    End(FileState),
}

impl Cue {
    /// `is_asked` if the application wants the copy taken back, and has not had its answer.
    fn of(copy: &SentCopy, is_asked: bool) -> Self {
        let claimed = if let Stage::Claimed { word, .. } = copy.stage { word_for_missed(word) } else { None };
        match (word_for_missed(copy.state), copy.take_back) {
            (Some(FileState::Cancelled), _) => Self::Stop(FileState::Cancelled),
            (Some(word), _) => Self::End(word),
            (None, request) if request.is_pending() => Self::Pause,
            (None, request) if request.may_have_blocked() => Self::Stop(FileState::Cancelled),
            // It is too late for the bundle, and the request passes to its files.
            (None, request) if is_asked && (request == TakeBack::No || !copy.is_open()) => {
                Self::Stop(FileState::Cancelled)
            }
            (None, _) => claimed.map_or(Self::Go, Self::Stop),
        }
    }
}

pub(super) fn files_of(sent: &SentBundle, copy: CopyId) -> impl Iterator<Item = FileCopyId> {
    (0..sent.files).map(move |file| FileCopyId { number: sent.number, file, copy })
}

/// For each change of a bundle's copy, from its first record on.
pub(in crate::outbox) fn follow_bundle(
    s: &mut Sender,
    sent: &SentBundle,
    copy_id: CopyId,
    [before, copy]: [&SentCopy; 2],
) -> Result<()> {
    let position = [before, copy].into_iter().find_map(|it| match it.stage {
        Stage::Placed { grant, seq, .. } => Some((grant, seq)),
        _ => None,
    });
    for id in files_of(sent, copy_id) {
        if !s.files.open.contains(&id) && s.tx.records.find(&id.key())?.is_none() {
            add(s, id, &copy.name)?;
        }
        // Until its acceptance is final, a bundle can move to another run.
        let is_confirmed = before.state == State::Queued && copy.state == State::Accepted;
        let has_gone = copy.state != State::Queued || copy.caveat == Some(Caveat::Unconfirmed);
        if has_gone && s.files.open.get(&id).is_some_and(|it| it.passage.is_none() || is_confirmed) {
            match (word_for_missed(copy.state), position) {
                (None, Some(position)) => start(s, sent, id, position)?,
                (word, _) => end(s, id, word.unwrap_or(FileState::Unknown))?,
            }
        }
        if is_passed_over(s, sent, [before, copy])
            && s.files.open.get(&id).is_some_and(|it| it.course == Course::Going)
        {
            abandon(s, id)?;
        }
        steer(s, id, Cue::of(copy, before.take_back.is_pending() && copy.take_back == TakeBack::No))?;
    }
    Ok(())
}

/// Relays may have all of an order that its sender has given up for a leaving, so its files go on. They end with a
/// receipt that shows no delivery, and with no fence, since the recipient may have read another copy of the order.
fn is_passed_over(s: &Sender, sent: &SentBundle, [before, copy]: [&SentCopy; 2]) -> bool {
    let was_given_up =
        sent.mission.is_some() && before.state == State::Unknown && s.passed() < sent.dates.expires_at;
    let is_signed_for = s.tx.config.track_delivery
        && matches!((&before.stage, &copy.stage), (Stage::Placed { .. }, Stage::Settled));
    was_given_up && is_signed_for && copy.state == State::Unknown
}

/// For a request to cancel, once the bundle's copy has taken it up or left it.
pub(in crate::outbox) fn follow_request(s: &mut Sender, sent: &SentBundle, copy_id: CopyId) -> Result<()> {
    files_of(sent, copy_id).try_for_each(|id| {
        let copy = copies::get(s, copy_id)?;
        steer(s, id, Cue::of(&copy, true))
    })
}

fn steer(s: &mut Sender, id: FileCopyId, cue: Cue) -> Result<()> {
    s.files.open.set_paused(id, matches!(cue, Cue::Pause));
    let Some(file) = s.files.open.get(&id) else { return Ok(()) };
    let has_started = file.passage.is_some();
    match cue {
        // The request goes on, since its fence frees the pieces.
        Cue::End(_) if has_started && file.course == Course::Stopping(FileState::Cancelled) => Ok(()),
        Cue::End(word) => end(s, id, word),
        Cue::Stop(word) => stop(s, id, word),
        // One that is stopping may be fenced already.
        Cue::Go | Cue::Pause if has_started => Ok(()),
        Cue::Go | Cue::Pause => change(s, id, |it| it.course = Course::Going),
    }
}

/// A recipient that never reads the bundle never asks for its files.
pub(super) fn word_for_missed(bundle: State) -> Option<FileState> {
    match bundle {
        State::Expired => Some(FileState::Expired),
        State::Withheld | State::RecipientReplaced => Some(FileState::Withheld),
        State::Cancelled => Some(FileState::Cancelled),
        State::NotMember => Some(FileState::NotMember),
        State::Unopenable | State::NoGrant | State::InDoubt | State::Superseded => Some(FileState::Unsent),
        State::Queued | State::Accepted | State::Held | State::Delivered | State::Unknown => None,
    }
}

fn start(s: &mut Sender, sent: &SentBundle, id: FileCopyId, (grant, seq): (GrantId, u64)) -> Result<()> {
    if !sent.lists_files {
        return end(s, id, FileState::Unsupported);
    }
    let passage = Passage {
        grant,
        run: s.tx.records.get(&entry_key(grant, seq))?.run,
        seq,
        mission: sent.mission,
        queued_after: sent.dates.signed_at,
        expires_at: sent.dates.expires_at,
        earliest_signed: sent.dates.earliest_signed(),
        latest_expiry: sent.dates.latest_expiry(),
    };
    change(s, id, |it| it.passage = Some(passage))?;
    // Only those who have joined an order's mission can be so many. They get its text.
    if id.copy.index as usize >= FILE_RECIPIENTS_MAX {
        stop(s, id, FileState::OverLimit)?;
    }
    follow_edge(s, id, passage)
}

/// The first reason to stop is the one that counts.
pub(super) fn stop(s: &mut Sender, id: FileCopyId, word: FileState) -> Result<()> {
    change(s, id, |it| {
        it.course = if it.course == Course::Going { Course::Stopping(word) } else { it.course }
    })
}

/// The directory has moved on, with news of these edges.
pub(in crate::outbox) fn follow_edges(s: &mut Sender, grants: &BTreeSet<GrantId>) -> Result<()> {
    let on_edges = grants.iter().flat_map(|grant| s.files.open.on_edge(*grant));
    let mut copies = Vec::from_iter(on_edges.map(|(copy, passage)| (copy.id, passage)));
    copies.sort_unstable_by_key(|(id, _)| *id);
    copies.into_iter().try_for_each(|(id, passage)| follow_edge(s, id, passage))
}

pub(super) fn follow_edge(s: &mut Sender, id: FileCopyId, Passage { grant, .. }: Passage) -> Result<()> {
    if s.directory.is_revoked() {
        // No relay tells a revoked device anything more.
        end(s, id, FileState::Unknown)
    } else if s.directory.has_ended(grant) {
        stop(s, id, FileState::Withheld)
    } else {
        Ok(())
    }
}

pub(crate) fn follow_time(s: &mut Sender) -> Result<()> {
    let expired = s.files.open.by_expiry().take_while(|(_, passage)| passage.expires_at <= s.passed());
    for (id, course) in Vec::from_iter(expired.map(|(copy, _)| (copy.id, copy.course))) {
        match course {
            Course::Blocked => change(s, id, |it| it.course = Course::Stopping(FileState::Unknown))?,
            Course::Going => stop(s, id, FileState::Expired)?,
            Course::Stopping(_) | Course::Ended(..) => {}
        }
    }
    Ok(())
}
