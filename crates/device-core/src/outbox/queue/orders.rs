//! Fixes the recipients of an order, which is a bundle for a mission.
//!
//! A phone that has been offline does not know who is in the mission. So an order is queued with a copy for each
//! member that the phone knows of, but no copy gets a position yet. Once a relay has answered a greeting that was sent
//! after the queueing, the directory is current. Those who have joined then get a copy too, and the copies of those who
//! have left end as [`State::NotMember`]. Until then nothing that was queued later gets a position either, for any of
//! its recipients may turn out to be a member. For example, hq queues an order for ridge and then a correction for cy
//! alone. If cy has joined ridge meanwhile, she must get the order first.
//!
//! While the authority is out, no relay has a current directory. The copies then go to the members that are known, and
//! later mail follows. The order keeps its body and stays open for joiners until a fresh relay has answered.

use std::collections::BTreeSet;

use postern_names::name_key;
use postern_wire::{BundleId, GrantId, MissionTag};

use crate::directory::{Directory, audience, find_mission};
use crate::outbox::bundles::{copies_of, save, sent_bundle};
use crate::outbox::{Sender, copies, files, place_waiting};
use crate::records::{self, Basis, CopyId, Joiners, Reach, SentBundle, SentCopy, Stage, TakeBack, Waiting};
use crate::{Error, Result, State};

/// The clock alone does not tell: a grant may have been renewed while the device was away.
pub(crate) fn has_lapsed(directory: &Directory, reach: &Reach) -> bool {
    !directory.lags() && reach.not_after <= directory.checkpoint_time()
}

pub(crate) fn audience_of(s: &mut Sender, mission: &str) -> Result<(MissionTag, Vec<String>)> {
    const NOBODY: Error = Error::BadInput("this device knows of nobody in that mission whom it may reach");
    let mission = find_mission(s.tx, mission)?.ok_or(NOBODY)?;
    let mut names = Vec::from_iter(members(s, mission)?.into_iter().map(|(name, _)| name.to_owned()));
    // A crowd stays in the order in which the store has its edges.
    if names.len() <= s.tx.config.copies_a_step.get() {
        sort(&mut names);
    }
    if names.is_empty() { Err(NOBODY) } else { Ok((mission, names)) }
}

pub(crate) fn missions(s: &mut Sender) -> Result<Vec<(String, Vec<String>)>> {
    let mut missions = Vec::new();
    for name in s.tx.records.all(&records::mission_names())? {
        let mission = s.tx.me.names.mission_tag(&name);
        let members = members(s, mission)?;
        if is_own(s, mission, &members)? {
            let mut members = Vec::from_iter(members.into_iter().map(|(member, _)| member.to_owned()));
            sort(&mut members);
            missions.push((name, members));
        }
    }
    Ok(missions)
}

/// A grant names all of its recipient's missions, such as a lead's other ones.
fn is_own(s: &mut Sender, mission: MissionTag, members: &[(&str, GrantId)]) -> Result<bool> {
    for (_, grant) in members {
        if !s
            .tx
            .records
            .get(&records::reach().id(&grant.0))?
            .outside_of
            .unwrap_or_default()
            .contains(&mission)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn sort(names: &mut [String]) {
    names.sort_by_cached_key(|name| name_key(name).into_owned());
}

/// Those whom an order would reach now, in the order of their grants.
fn members<'a>(s: &mut Sender<'a>, mission: MissionTag) -> Result<Vec<(&'a str, GrantId)>> {
    let mut members = Vec::new();
    for grant in audience(s.tx, mission)?.into_iter().filter(|grant| !s.directory.is_held(*grant)) {
        if let Some(name) = s.directory.recipient_of(grant)
            && s.live_grant_to(name) == Some(grant)
            && !has_lapsed(s.directory, &s.tx.records.get(&records::reach().id(&grant.0))?)
        {
            members.push((name, grant));
        }
    }
    Ok(members)
}

/// The directory is newer than every bundle up to this number.
pub(crate) fn address_orders(s: &mut Sender, through: u64) -> Result<()> {
    if !s.lines.has_unaddressed_through(through) {
        return Ok(());
    }
    for (_, bundle) in unaddressed(s, [0, through])? {
        add_joiners(s, bundle)?;
        let sent = sent_bundle(s.tx, bundle)?;
        close_to_joiners(s, &sent)?;
        if sent.queued == 0 {
            copies::let_go(s, sent)?;
        }
    }
    s.questions.wake();
    place_waiting(s)
}

/// Only a stale relay has answered for the bundles up to this number. They hold nothing back while it serves.
pub(crate) fn let_orders_pass(s: &mut Sender, through: u64) -> Result<()> {
    let former = s.lines.let_pass_through(through);
    if former >= through {
        return Ok(());
    }
    unaddressed(s, [former + 1, through])?.into_iter().try_for_each(|(_, bundle)| add_joiners(s, bundle))?;
    place_waiting(s)
}

fn unaddressed(s: &mut Sender, numbers: [u64; 2]) -> Result<Vec<(u64, BundleId)>> {
    let [first, last] = numbers.map(|it| records::unaddressed().number(it));
    s.tx.records.between(&first, &last, usize::MAX)
}

/// Whether the bundle may yet get more copies.
pub(crate) fn awaits_joiners(s: &Sender, sent: &SentBundle) -> bool {
    sent.joiners == Joiners::Welcome
        && s.lines.is_unaddressed(sent.number)
        && sent.dates.expires_at > s.passed()
        && !s.directory.is_revoked()
}

pub(crate) fn close_to_joiners(s: &mut Sender, sent: &SentBundle) -> Result<()> {
    s.lines.stop_addressing(s.tx, sent.number)?;
    files::erase_unneeded(s, sent)
}

/// For each copy that gets a position.
pub(crate) fn note_turn(s: &mut Sender, sent: &SentBundle, grant: GrantId) -> Result<()> {
    // An expired one waits for no order, and only its header goes.
    if !s.lines.has_unaddressed_through(sent.number)
        || sent.dates.expires_at <= s.passed()
        || is_overtaken(s, sent, grant)?
    {
        return Ok(());
    }
    s.tx.records.put(&records::placed_in_outage().id(&grant.0), &sent.number)
}

fn is_overtaken(s: &mut Sender, sent: &SentBundle, grant: GrantId) -> Result<bool> {
    Ok(s.tx.records.find(&records::placed_in_outage().id(&grant.0))? > Some(sent.number))
}

/// Whether the edge began, or its recipient came into the mission, surely after the ticket was made. No relay's staleness
/// has then hidden it. A standby may send the ticket hours later.
fn follows_ticket(
    s: &mut Sender,
    SentBundle { dates, mission, .. }: &SentBundle,
    grant: GrantId,
) -> Result<bool> {
    if dates.basis != Basis::Ticket || dates.era != Some(s.tx.clock.era()) {
        return Ok(false);
    }
    let (edge, arrivals) =
        (s.directory.edge(grant), s.tx.records.get(&records::reach().id(&grant.0))?.arrivals);
    let began = edge.follows.is_none().then_some(edge.not_before);
    let arrived = arrivals.into_iter().find(|(it, _)| Some(*it) == *mission).map(|(_, at)| at);
    Ok(Some(dates.queued_by) < began.max(arrived))
}

fn add_joiners(s: &mut Sender, bundle: BundleId) -> Result<()> {
    let mut sent = sent_bundle(s.tx, bundle)?;
    // The primary may have given them theirs, which a standby has to take back too.
    let is_recalled =
        sent.dates.basis == Basis::Ticket && matches!(sent.joiners, Joiners::Marking | Joiners::Barred);
    let Some(mission) = sent.mission.filter(|_| is_recalled || awaits_joiners(s, &sent)) else {
        return Ok(());
    };
    let (known, members) = (copies_of(s.tx, sent.id())?, members(s, mission)?);
    if known.iter().map(|copy| &copy.name).eq(members.iter().map(|(name, _)| name)) {
        return Ok(());
    }
    let known =
        BTreeSet::from_iter(known.iter().filter_map(|copy| s.edges.grant_to(s.directory, &copy.name)));
    for (name, grant) in members.into_iter().filter(|(_, grant)| !known.contains(grant)) {
        if follows_ticket(s, &sent, grant)? {
            continue;
        }
        let index = sent.recipients;
        (sent.recipients, sent.queued, sent.unsettled) = (index + 1, sent.queued + 1, sent.unsettled + 1);
        // It would pass for its sender's last word, since a recipient marks only a ticket's bundle as late.
        let is_overtaken = sent.dates.basis != Basis::Ticket && is_overtaken(s, &sent, grant)?;
        // It was not queued for this grant, so it goes only if it followed the edge's last revocation.
        let stage = Stage::Waiting(Waiting::default());
        let take_back = if is_recalled { TakeBack::Asked } else { TakeBack::No };
        let copy = SentCopy { take_back, is_overtaken, ..SentCopy::new(name, State::Queued, stage) };
        copies::add(s, &sent, CopyId { bundle: sent.id(), index }, &copy)?;
    }
    save(s.tx, &sent)
}
