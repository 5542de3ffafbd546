//! Makes a new bundle of one that is [set aside](super::set_aside).
//!
//! The payload and the files are sealed anew. Relays may have blocked the old ids, and a recipient may have had a notice
//! for them.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use postern_names::name_key;
use postern_seal::PayloadKey;
use postern_wire::limits::VALIDITY_MAX;
use postern_wire::{BundleId, ENVELOPE_VERSION};

use super::bundles::{copies_of, save, sent_bundle};
use super::files::staging;
use super::queue::{audience_of, floor_to_inherit, follows_revocation};
use super::{Sender, copies, set_aside};
use crate::files::listing::{self, Listed};
use crate::records::{self, Basis, CopyId, Joiners, SentBundle, SentCopy, SentFile, SetAside};
use crate::transaction::Transaction;
use crate::{Attachment, Draft, Error, Expiry, FileInfo, Recipients, Resend, Result, Sent, State, Unsent};

const NOT_MISSED: Error =
    Error::BadInput("a name is none of its recipients', or that recipient has it or may yet get it");
const NOT_REACHED: Error = Error::BadInput(
    "this device knows of no way to a recipient in that order's mission, so the order stays unsent for now",
);

/// Of one bundle or of all, oldest first.
pub(crate) fn unsent(s: &mut Sender, id: Option<BundleId>) -> Result<Vec<Unsent>> {
    let rows = match id.map(|id| s.tx.records.find(&records::sent_bundles().id(&id.0))).transpose()? {
        None => s.tx.records.all(&records::set_aside())?,
        Some(None) => Vec::new(),
        Some(Some(sent)) => set_aside::rows_of(s.tx, &sent)?,
    };
    let mut unsent = Vec::new();
    for SetAside { copy: id, .. } in rows {
        let (sent, copy) = (sent_bundle(s.tx, id.bundle)?, copies::get(s, id)?);
        if !copy.is_open() {
            unsent.push(Unsent {
                id: id.bundle,
                is_revoked: is_revoked(s, &sent, &copy),
                is_undated: matches!(sent.dates.basis, Basis::Undated(..)),
                files: if sent.files > 0 { kept_files(s.tx, id.bundle)?.len() as u16 } else { 0 },
                state: copy.state,
                to: copy.name,
            });
        }
    }
    Ok(unsent)
}

/// Whether a revocation has ended the copy, or would have if nothing else had come first.
fn is_revoked(s: &Sender, sent: &SentBundle, copy: &SentCopy) -> bool {
    let has_lost_its_edge = s.edges.grant_to(s.directory, &copy.name).is_some_and(|grant| {
        let edge = s.directory.edge(grant);
        let was_known = (1..=sent.directory_through).contains(&edge.number);
        !s.edges.is_live(s.directory, grant)
            || edge.follows.is_some() && !was_known && !follows_revocation(sent, edge)
    });
    has_lost_its_edge || matches!(copy.state, State::Withheld | State::RecipientReplaced | State::NotMember)
}

enum Plan {
    Send(Box<SentBundle>, Vec<(CopyId, String)>),
    /// An earlier call has made this bundle.
    Repeat(Sent),
}

fn plan(s: &mut Sender, bundle: BundleId, terms: Resend) -> Result<Plan> {
    if s.directory.is_revoked() {
        return Err(Error::Revoked);
    }
    let sent = s.tx.records.find(&records::sent_bundles().id(&bundle.0))?.ok_or(Error::NO_SUCH_BUNDLE)?;
    let kept = BTreeSet::from_iter(set_aside::rows_of(s.tx, &sent)?.into_iter().map(|it| it.copy));
    let mut unmet = BTreeSet::from_iter(terms.to.iter().map(|it| name_key(it).into_owned()));
    let (is_for_all, mut chosen, mut earlier, mut has_revoked) = (unmet.is_empty(), Vec::new(), None, false);
    for (index, copy) in (0..).zip(copies_of(s.tx, bundle)?) {
        let id = CopyId { bundle, index };
        if !is_for_all && !unmet.remove(&*name_key(&copy.name)) {
            continue;
        } else if let Some(resent) = s.tx.records.find(&records::resent().id(&bundle.0).number(index))? {
            earlier = earlier.max(Some(resent));
        } else if is_for_all && (copy.is_open() || !kept.contains(&id)) {
            continue;
        } else if copy.is_open() || copy.state == State::Delivered {
            return Err(NOT_MISSED);
        } else if !terms.despite_revocation && is_revoked(s, &sent, &copy) {
            has_revoked = true;
        } else {
            chosen.push((id, copy.name));
        }
    }
    let has_unreached = !is_whole(&sent, terms, chosen.len()) && keep_only_members(s, &sent, &mut chosen)?;
    if !unmet.is_empty() {
        Err(NOT_MISSED)
    } else if has_revoked && (!is_for_all || chosen.is_empty() && earlier.is_none()) {
        Err(Error::ENDED_BY_REVOCATION)
    } else if has_unreached && (!is_for_all || chosen.is_empty() && earlier.is_none()) {
        Err(NOT_REACHED)
    } else if !chosen.is_empty() && !kept.is_empty() {
        Ok(Plan::Send(Box::new(sent), chosen))
    } else {
        let (_, id) = earlier.filter(|_| chosen.is_empty()).ok_or(Error::NOT_KEPT)?;
        super::sent(s.tx, id)?.map(Plan::Repeat).ok_or(Error::NOT_KEPT)
    }
}

/// Whether an order goes to its mission as that is now, and not to some of its members.
fn is_whole(sent: &SentBundle, terms: Resend, chosen: usize) -> bool {
    terms.to.is_empty() && chosen == sent.recipients as usize && sent.joiners == Joiners::Welcome
}

/// Drops those whom a new order would leave out, so that they keep their rows. Returns whether there were any.
fn keep_only_members(s: &mut Sender, sent: &SentBundle, chosen: &mut Vec<(CopyId, String)>) -> Result<bool> {
    let Some(mission) = mission_of(s.tx, sent)?.filter(|_| !chosen.is_empty()) else { return Ok(false) };
    let members = match audience_of(s, &mission) {
        Err(Error::BadInput(_)) => Vec::new(),
        audience => audience?.1,
    };
    let (members, count) = (BTreeSet::from_iter(members.iter().map(|it| name_key(it))), chosen.len());
    chosen.retain(|(_, name)| members.contains(&*name_key(name)));
    Ok(chosen.len() < count)
}

fn mission_of(tx: &mut Transaction, sent: &SentBundle) -> Result<Option<String>> {
    sent.mission.map(|tag| tx.records.get(&records::mission_names().id(&tag.0))).transpose()
}

/// All of an unsent bundle's, but for those that a [rescue](crate::rescue) has found damaged.
fn kept_files(tx: &mut Transaction, id: BundleId) -> Result<Vec<SentFile>> {
    Ok(tx
        .records
        .all(&records::sent_files().id(&id.0))?
        .into_iter()
        .filter(|it| it.staging.is_some())
        .collect())
}

/// The files that have to be attached anew. It fails where [`resend`] would, so that none is copied in vain.
pub(crate) fn files_to_resend(s: &mut Sender, id: BundleId, terms: Resend) -> Result<Vec<FileInfo>> {
    let Plan::Send(sent, _) = plan(s, id, terms)? else { return Ok(Vec::new()) };
    set_aside::note_resending(s.tx, &sent)?;
    file_infos(s.tx, id)
}

fn file_infos(tx: &mut Transaction, id: BundleId) -> Result<Vec<FileInfo>> {
    Ok(kept_files(tx, id)?.into_iter().map(|it| it.listed.info).collect())
}

/// Both count from 0. `None` past the file's last piece.
pub(crate) fn read_piece(tx: &mut Transaction, id: BundleId, file: u16, index: u32) -> Result<Option<Bytes>> {
    let file = kept_files(tx, id)?.into_iter().nth(file.into()).ok_or(Error::NOT_KEPT)?;
    if index >= file.listed.info.pieces() {
        return Ok(None);
    }
    let staging = file.staging.ok_or(Error::NOT_KEPT)?;
    let piece = tx.records.get(&records::sealed_pieces().number(staging).number(index + 1))?;
    open(&PayloadKey::from_bytes(piece.key), ENVELOPE_VERSION, &piece.body).map(Some)
}

fn open(key: &PayloadKey, version: u8, body: &[u8]) -> Result<Bytes> {
    key.open(version, body).map(|(_, text)| text).map_err(|_| Error::damaged("a part of that bundle is lost"))
}

pub(crate) fn resend(s: &mut Sender, id: BundleId, terms: Resend, files: &[Attachment]) -> Result<Sent> {
    let (old, chosen) = match plan(s, id, terms)? {
        Plan::Send(old, chosen) => (*old, chosen),
        Plan::Repeat(sent) => {
            return files.iter().try_for_each(|it| staging::discard(s.tx, it.staging)).map(|()| sent);
        }
    };
    if !files.iter().map(Attachment::info).eq(&file_infos(s.tx, id)?) {
        return Err(Error::BadInput("those are not the bundle's files"));
    }
    let key = PayloadKey::from_bytes(old.key.ok_or(Error::NOT_KEPT)?);
    let body = s.tx.records.all(&records::bodies().id(&id.0))?.concat();
    let (payload, listed) = listing::split(&key, open(&key, old.envelope_version(), &body)?);
    let files = &with_lost_ones(s.tx, id, listed, files)?;
    let mission = mission_of(s.tx, &old)?;
    let (copies, names): (Vec<_>, Vec<_>) = chosen.into_iter().unzip();
    let to = match &mission {
        Some(mission) if is_whole(&old, terms, names.len()) => Recipients::Mission(mission),
        Some(mission) => Recipients::Members(mission, &names),
        None => Recipients::Names(&names),
    };
    let expiry = terms.expiry.unwrap_or_else(|| former_expiry(s.tx, &old));
    let sent = super::queue(s, Draft { files, urgent: old.is_urgent, ..Draft::new(to, &payload, expiry) })?;
    if !terms.despite_revocation {
        // This device may have yet to hear of a revocation between the two.
        let (new, floor) = (sent_bundle(s.tx, sent.id)?, floor_to_inherit(&old, s.tx.clock.era()));
        save(s.tx, &SentBundle { floor: Some(floor), ..new })?;
    }
    for copy in copies {
        set_aside::remove(s.tx, old.number, copy)?;
        s.tx.records.put(&records::resent().id(&id.0).number(copy.index), &(sent.number, sent.id))?;
    }
    let old = sent_bundle(s.tx, id)?;
    copies::let_go_of_set_aside(s, old).map(|()| sent)
}

/// Puts those among the files that the bundle has `listed`, and of which a rescue has left nothing whole.
fn with_lost_ones(
    tx: &mut Transaction,
    id: BundleId,
    listed: Vec<Listed>,
    kept: &[Attachment],
) -> Result<Vec<Attachment>> {
    let (kept_ids, mut all) =
        (Vec::from_iter(kept_files(tx, id)?.iter().map(|it| it.listed.id)), kept.to_vec());
    for (index, Listed { info, .. }) in
        listed.into_iter().enumerate().filter(|(_, it)| !kept_ids.contains(&it.id))
    {
        all.insert(index.min(all.len()), Attachment::lost(info, BundleId(tx.entropy.bytes())));
    }
    Ok(all)
}

/// A validity counts anew, and a deadline stays.
fn former_expiry(tx: &Transaction, SentBundle { dates, .. }: &SentBundle) -> Expiry {
    let valid_for = match dates.basis {
        Basis::Deadline | Basis::Ticket => return Expiry::At(dates.expires_at.before(tx.clock.utc_offset())),
        Basis::Undated(_, valid_for) => valid_for,
        // The earliest dates of a bundle that was queued undated may be rounded or further apart, but not its latest.
        Basis::Validity => match dates.other_expiry {
            Some(latest) => (latest - dates.queued_by).min(dates.expires_at - dates.queued_after),
            None => dates.expires_at - dates.signed_at,
        },
    };
    Expiry::After(valid_for.clamp(Duration::from_millis(1), VALIDITY_MAX))
}
