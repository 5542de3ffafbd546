//! Seals a new bundle and stores it.

mod dating;
mod keys;
mod orders;
mod regrants;
mod tickets;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
pub(crate) use dating::follow_correction;
use dating::time_left;
pub(super) use dating::{
    dated, earliest_date, is_too_old, may_be_too_old, may_come_unmarked, may_have_been_too_old, sign_in_turn,
};
pub(crate) use orders::{address_orders, let_orders_pass, missions};
pub(super) use orders::{audience_of, awaits_joiners, close_to_joiners, has_lapsed, note_turn};
use postern_names::name_key;
use postern_seal::PayloadKey;
use postern_wire::limits::{
    CHUNK_BYTES, FILE_RECIPIENTS_MAX, PAYLOAD_BYTES_MAX, RECIPIENTS_MAX, VALIDITY_MAX,
};
use postern_wire::{Hash, MissionTag};
pub(super) use regrants::{
    floor_to_inherit, follows_revocation, may_follow_revocation, may_have_been_carried,
};
pub use tickets::Ticket;
pub(crate) use tickets::{prepare, queue_prepared};

use super::Sender;
use super::bundles::save;
use super::files::staging;
use super::placing::place_or_wait;
use crate::files::listing;
use crate::records::{self, Basis, CopyId, Dates, Intent, Joiners, SentBundle};
use crate::{Attachment, Draft, Error, Expiry, Reason, Recipients, Result, Sent};

/// The records that each recipient's copy takes.
pub(super) const COPY_BYTES: usize = 1_024;
const NO_REPEATS_FOR_SOME: Error =
    Error::BadInput("an order for some members takes no idempotency key and no ticket");

pub(crate) fn queue(
    s: &mut Sender,
    Draft { to, payload, expiry, idempotency_key: key, files, urgent, latest }: Draft,
) -> Result<Sent> {
    let (valid_for, deadline, basis) = match expiry {
        Expiry::After(valid_for) => (valid_for, None, Basis::Validity),
        Expiry::At(deadline) => {
            let ends_at = deadline + s.tx.clock.utc_offset();
            (ends_at - s.tx.clock.counted(s.tx.now), Some(deadline), Basis::Deadline)
        }
    };
    key.map_or(Ok(()), keys::check)?;
    let latest = latest.map(|key| super::latest::blind(s.tx, key)).transpose()?;
    if key.is_some() && matches!(to, Recipients::Members(..)) {
        return Err(NO_REPEATS_FOR_SOME);
    }
    // A refusal says that nothing is queued, so no other check may come before the look for a first bundle.
    let (keys, intent) = key.map(|key| keys::describe(s.tx, key, to, (payload, files), valid_for)).unzip();
    if let Some((keys, intent)) = keys.as_ref().zip(intent.as_ref())
        && let Some(first) = keys::find_first(s.tx, keys, (intent, deadline), to, payload, urgent)?
    {
        return files.iter().try_for_each(|it| staging::discard(s.tx, it.staging)).map(|()| first);
    }
    if let Expiry::At(deadline) = expiry {
        time_left(s.tx, deadline)?;
    }
    check(s, to, payload, valid_for)?;
    Attachment::check_count(files.len())?;
    if key.is_some() && s.tx.settings.failover {
        return Err(Error::NEEDS_TICKET);
    } else if files.iter().any(Attachment::is_only_described) {
        return Err(Error::NOT_ATTACHED);
    }
    let (mission, names) = recipients(s, to)?;
    if !files.is_empty() && names.len() > FILE_RECIPIENTS_MAX {
        return Err(Error::BadInput("a bundle with files has 1,000 recipients at most"));
    }
    let (key, body) = match !files.is_empty() {
        true => listing::seal(payload, files.iter().map(|it| &it.listed), &mut s.tx.entropy)?,
        false => PayloadKey::seal(payload, &mut s.tx.entropy),
    };
    let dates = dating::date(s.tx, valid_for, basis)?;
    let mut sent = store(s, (&key, &body), dates, (mission, names.len()), keys.zip(intent), urgent)?;
    if !files.is_empty() {
        (sent.files, sent.lists_files) = (files.len() as u16, true);
        staging::give_to(s.tx, sent.id(), files)?;
        save(s.tx, &sent)?;
    }
    if matches!(to, Recipients::Members(..)) {
        sent.joiners = Joiners::None;
        save(s.tx, &sent)?;
    }
    if deadline.is_some() && sent.intent.is_some() {
        sent.deadline = deadline;
        save(s.tx, &sent)?;
    }
    if latest.is_some() {
        sent.latest = latest;
        save(s.tx, &sent)?;
    }
    if mission.is_some() {
        s.lines.await_directory(s.tx, &sent)?;
    }
    for (index, name) in (0..).zip(names) {
        place_or_wait(s, &sent, CopyId { bundle: sent.id(), index }, &name)?;
    }
    Ok(sent.summary())
}

fn check(s: &Sender, to: Recipients, payload: &[u8], valid_for: Duration) -> Result<()> {
    let has_no_name = |names: &[String]| names.is_empty() || names.iter().any(String::is_empty);
    Err(if payload.len() > PAYLOAD_BYTES_MAX {
        Error::Limit(Reason::PayloadTooLarge)
    } else if valid_for > VALIDITY_MAX {
        Error::Limit(Reason::ValidityTooLong)
    } else if valid_for.as_millis() == 0 {
        Error::BadInput("a bundle must be valid for at least a millisecond")
    } else if matches!(to, Recipients::Names(names) if has_no_name(names)) {
        Error::BadInput("a bundle needs a recipient's name")
    } else if !s.directory.has_joined() {
        Error::NotJoined
    } else if s.directory.is_revoked() {
        Error::Revoked
    } else {
        return Ok(());
    })
}

/// In the order given, and each device once, however it is spelled.
fn recipients<'a>(s: &mut Sender, to: Recipients<'a>) -> Result<(Option<MissionTag>, Vec<Cow<'a, str>>)> {
    let mut seen = BTreeSet::new();
    let (mission, names) = match to {
        Recipients::Mission(name) => {
            let (mission, members) = orders::audience_of(s, name)?;
            (Some(mission), Vec::from_iter(members.into_iter().map(Cow::from)))
        }
        Recipients::Members(name, names) => {
            let (mission, members) = orders::audience_of(s, name)?;
            let wanted = BTreeSet::from_iter(names.iter().map(|it| name_key(it)));
            let chosen = members.into_iter().filter(|it| wanted.contains(&*name_key(it)));
            (Some(mission), chosen.map(Cow::from).collect())
        }
        Recipients::Names(names) => {
            let is_first = |name: &&'a String| {
                seen.insert(s.directory.grants_to(name).first().ok_or_else(|| name_key(name)))
            };
            (None, names.iter().filter(is_first).map(Cow::from).collect())
        }
    };
    if names.len() > RECIPIENTS_MAX {
        Err(Error::Limit(Reason::TooManyRecipients))
    } else if names.is_empty() {
        Err(Error::BadInput("this device knows of no such member of that mission"))
    } else {
        Ok((mission, names))
    }
}

/// All but its copies.
fn store(
    s: &mut Sender,
    (key, body): (&PayloadKey, &Bytes),
    dates: Dates,
    (mission, recipients): (Option<MissionTag>, usize),
    keyed: Option<(Vec<Hash>, Intent)>,
    is_urgent: bool,
) -> Result<SentBundle> {
    if s.tx.records.0.room()? < (body.len() + recipients * COPY_BYTES) as u64 {
        return Err(Error::DiskFull);
    }
    s.tx.counters.sent += 1;
    let ((keys, intent), recipients) = (keyed.unzip(), recipients as u32);
    let sent = SentBundle {
        number: s.tx.counters.sent,
        joiners: if mission.is_some() && dates.basis != Basis::Ticket {
            Joiners::Welcome
        } else {
            Joiners::None
        },
        floor: regrants::floor_of(&dates),
        turn: dating::turn_of(s.tx, &dates),
        least_expiry: None,
        directory_through: s.directory.through(),
        dates,
        body_bytes: body.len() as u32,
        body_hash: Hash::of(&[body]),
        key: Some(*key.as_bytes()),
        commits_to_key: true,
        recipients,
        queued: recipients,
        unsettled: recipients,
        mission,
        keys: keys.unwrap_or_default(),
        intent,
        deadline: None,
        files: 0,
        lists_files: false,
        is_urgent,
        latest: None,
    };
    s.tx.records.file_under(sent.id(), sent.number)?;
    save(s.tx, &sent)?;
    for (index, chunk) in (0u32..).zip(body.chunks(CHUNK_BYTES)) {
        s.tx.records.put(&records::bodies().id(&sent.id().0).number(index), &body.slice_ref(chunk))?;
    }
    sent.keys
        .iter()
        .try_for_each(|hash| s.tx.records.put(&records::idempotency().id(&hash.0), &sent.id()))?;
    Ok(sent)
}
