//! When a file's copy starts, and what stops it.

use postern_wire::{FILES_VERSION, GrantId};

use super::{add, change, end};
use crate::outbox::Sender;
use crate::outbox::edges::entry_key;
use crate::outbox::placing::has_left;
use crate::records::{CopyId, Course, FileCopy, FileCopyId, Passage, SentBundle, SentCopy, Stage};
use crate::{FileState, Result, State};

/// For each change of a bundle's copy, from its first record on.
pub(in crate::outbox) fn follow_bundle(
    s: &mut Sender,
    sent: &SentBundle,
    copy_id: CopyId,
    [before, copy]: [&SentCopy; 2],
) -> Result<()> {
    for id in (0..sent.files).map(|file| FileCopyId { number: sent.number, file, copy: copy_id }) {
        if !s.files.open.contains_key(&id) && s.tx.records.find(&id.key())?.is_none() {
            let (listed, name) = (s.tx.records.get(&id.file_key())?.listed, copy.name.clone());
            let (file, pieces, course) = (listed.id, listed.info.pieces(), Course::Going);
            add(s, FileCopy { id, name, file, pieces, passage: None, accepted: 0, received: 0, course })?;
        }
        let Some(&FileCopy { passage, course, .. }) = s.files.open.get(&id) else { continue };
        let position = [before, copy].into_iter().find_map(|it| match it.stage {
            Stage::Placed { grant, seq, .. } => Some((grant, seq)),
            _ => None,
        });
        match (word_for_missed(copy.state), passage, position) {
            // The request goes on, since its fence frees the pieces.
            (Some(_), Some(_), _) if course == Course::Stopping(FileState::Cancelled) => {}
            (Some(word), ..) => end(s, id, word)?,
            (None, None, _) if copy.state == State::Queued => {}
            (None, None, Some(position)) => start(s, sent, id, position)?,
            (None, None, None) => end(s, id, FileState::Unknown)?,
            (None, Some(_), _) => {}
        }
        if let Stage::Claimed { word, .. } = copy.stage {
            word_for_missed(word).map_or(Ok(()), |word| stop(s, id, word))?;
        }
    }
    Ok(())
}

/// A recipient that never reads the bundle never asks for its files.
pub(super) fn word_for_missed(bundle: State) -> Option<FileState> {
    match bundle {
        State::Expired => Some(FileState::Expired),
        State::Withheld | State::RecipientReplaced => Some(FileState::Withheld),
        State::Cancelled => Some(FileState::Cancelled),
        State::NotMember => Some(FileState::NotMember),
        State::Unopenable | State::NoGrant | State::InDoubt => Some(FileState::Unsent),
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
    follow_edge(s, id, passage)
}

pub(in crate::outbox) fn cancel(s: &mut Sender, sent: &SentBundle, copy: CopyId) -> Result<()> {
    let mut ids = (0..sent.files).map(|file| FileCopyId { number: sent.number, file, copy });
    ids.try_for_each(|id| stop(s, id, FileState::Cancelled))
}

/// The first reason to stop is the one that counts.
pub(super) fn stop(s: &mut Sender, id: FileCopyId, word: FileState) -> Result<()> {
    change(s, id, |it| {
        it.course = if it.course == Course::Going { Course::Stopping(word) } else { it.course }
    })
}

/// The directory has moved on.
pub(in crate::outbox) fn follow_edges(s: &mut Sender) -> Result<()> {
    let copies = Vec::from_iter(s.files.under_way().map(|(copy, passage)| (copy.id, passage)));
    copies.into_iter().try_for_each(|(id, passage)| follow_edge(s, id, passage))
}

fn follow_edge(s: &mut Sender, id: FileCopyId, Passage { grant, mission, .. }: Passage) -> Result<()> {
    if s.directory.is_revoked() {
        // No relay tells a revoked device anything more.
        end(s, id, FileState::Unknown)
    } else if s.directory.has_ended(grant) {
        stop(s, id, FileState::Withheld)
    } else if !s.directory.lags() && has_left(s.tx, grant, mission)? {
        stop(s, id, FileState::NotMember)
    } else {
        Ok(())
    }
}

/// For a link that has brought the directory. A recipient that is updated later still reads the list, so a fence tells it.
pub(crate) fn follow_cards(s: &mut Sender) -> Result<()> {
    let is_too_old =
        |it: &Passage| !s.directory.lags() && s.directory.version_read_on(it.grant) < FILES_VERSION;
    let copies = s.files.under_way().filter(|(copy, passage)| copy.is_uploading() && is_too_old(passage));
    Vec::from_iter(copies.map(|(copy, _)| copy.id))
        .into_iter()
        .try_for_each(|id| stop(s, id, FileState::Unsupported))
}

pub(crate) fn follow_time(s: &mut Sender) -> Result<()> {
    let expired = s.files.under_way().filter(|(_, passage)| passage.expires_at <= s.passed());
    for (id, course) in Vec::from_iter(expired.map(|(copy, _)| (copy.id, copy.course))) {
        match course {
            Course::Blocked => change(s, id, |it| it.course = Course::Stopping(FileState::Unknown))?,
            Course::Going => stop(s, id, FileState::Expired)?,
            Course::Stopping(_) | Course::Ended(..) => {}
        }
    }
    Ok(())
}
