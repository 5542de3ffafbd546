//! Asks the gateway who a bundle's recipients are, and which copies relays have accepted. No event tells either.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use anyhow::Result;
use postern_wire::{BundleId, Time};
use serde::Deserialize;

use super::sending;
use crate::Desk;
use crate::fact::{CopyState, Fact, PartId};
use crate::peer::Refusal;

/// A bundle is asked about after a quarter of the time for which it has not changed, within these bounds.
const PAUSE_MIN: Duration = Duration::from_millis(200);
const PAUSE_MAX: Duration = Duration::from_secs(60);
/// A long list takes at most this part of the gateway's time.
const PAUSE_FACTOR: u32 = 10;
/// Then the new orders are looked for.
const BUNDLES_A_STEP: usize = 20;

#[derive(Default)]
pub(super) struct Follower(HashMap<BundleId, Followed>);

struct Followed {
    /// As the gateway last counted them.
    counts: Option<Counts>,
    changed_at: Instant,
    /// It has been sent again from its ticket.
    is_repeated: bool,
    /// `None` once nothing is left that an event would not tell.
    due_at: Option<Instant>,
}

#[derive(PartialEq, Deserialize)]
struct Counts {
    state: String,
    states: BTreeMap<String, u64>,
}

#[derive(Deserialize)]
struct Page {
    recipients: Vec<Recipient>,
    next: Option<u64>,
}

#[derive(Deserialize)]
struct Recipient {
    to: String,
    state: CopyState,
}

pub(super) fn step(desk: &Desk, Follower(followed): &mut Follower) -> Result<()> {
    let (seen, now, mut due) = (desk.gateway.sent.count(), Instant::now(), Vec::new());
    let book = desk.history.book();
    let mut current = HashMap::new();
    for (part, id) in book.open_bundles() {
        let fresh = Followed { counts: None, changed_at: now, is_repeated: false, due_at: Some(now) };
        let state = current.entry(id).or_insert(followed.remove(&id).unwrap_or(fresh));
        due.extend(state.due_at.filter(|at| *at <= now).map(|_| (state.counts.is_some(), part, id)));
    }
    drop(book);
    *followed = current;
    due.sort_by_key(|(is_known, ..)| *is_known);
    for (_, part, id) in due.into_iter().take(BUNDLES_A_STEP) {
        follow(desk, part, id, followed.get_mut(&id).expect("it has just been entered"))?;
    }
    // However many bundles are open, the gateway gets few questions, and a new order is still looked at at once.
    desk.gateway.sent.wait(seen, PAUSE_MIN);
    Ok(())
}

fn follow(desk: &Desk, part: PartId, id: BundleId, followed: &mut Followed) -> Result<()> {
    let began = Instant::now();
    let counts: Counts = match desk.gateway.peer.get(&format!("/v1/bundles/{id}"), &[]) {
        Err(error) if Refusal::with(&error, &[404]).is_some() => {
            return follow_unknown(desk, part, id, followed);
        }
        counts => counts?,
    };
    if followed.counts.as_ref() != Some(&counts) {
        let list = list(desk, id)?;
        let changes = desk.history.book().changes(id, list);
        // A mission's recipients are fixed only when its order leaves the gateway.
        record(desk, id, changes, !counts.states.is_empty() || counts.state != "queued")?;
        (followed.counts, followed.changed_at) = (Some(counts), began);
    }
    let pause = (followed.changed_at.elapsed() / 4).max(PAUSE_FACTOR * began.elapsed());
    followed.due_at = Some(Instant::now() + pause.clamp(PAUSE_MIN, PAUSE_MAX));
    Ok(())
}

/// The gateway has forgotten the bundle, or is a standby that has yet to send it.
fn follow_unknown(desk: &Desk, id: PartId, bundle: BundleId, followed: &mut Followed) -> Result<()> {
    let may_repeat = |now: Time| {
        let book = desk.history.book();
        book.part(id).is_some_and(|(sent, part)| {
            part.ticket.is_some() && sent.taken_back.is_none() && now < part.expires_at
        })
    };
    if !followed.is_repeated && may_repeat(desk.clock.now()) {
        sending::submit(desk, &[id])?;
        followed.is_repeated = true;
        return Ok(());
    }
    let open = desk.history.book().copies_in(bundle, CopyState::is_open);
    record(
        desk,
        bundle,
        BTreeMap::from_iter((!open.is_empty()).then_some((CopyState::Unknown, open))),
        true,
    )?;
    followed.due_at = None;
    Ok(())
}

fn list(desk: &Desk, id: BundleId) -> Result<Vec<(String, CopyState)>> {
    let (path, mut all, mut from) = (format!("/v1/bundles/{id}/recipients"), Vec::new(), Some(0));
    while let Some(first) = from {
        let Page { recipients, next } = desk.gateway.peer.get(&path, &[("from", &first.to_string())])?;
        all.extend(recipients.into_iter().map(|it| (it.to, it.state)));
        from = next;
    }
    Ok(all)
}

fn record(
    desk: &Desk,
    id: BundleId,
    changes: BTreeMap<CopyState, Vec<String>>,
    is_whole: bool,
) -> Result<()> {
    let states = (!changes.is_empty()).then_some(Fact::States(id, changes));
    let listed = (is_whole && !desk.history.book().is_listed(id)).then_some(Fact::Listed(id));
    desk.history.writer().add(desk.clock.now(), states.into_iter().chain(listed).collect()).map(drop)
}
