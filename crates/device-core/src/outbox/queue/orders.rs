//! Fixes the recipients of an order, which is a bundle for a mission.
//!
//! A phone that has been offline does not know who is in the mission. So an order is queued with a copy for each
//! member that the phone knows of, but no copy gets a position yet. Once a relay has answered a greeting that was sent
//! after the queueing, the directory is current. Those who have joined then get a copy too, and the copies of those who
//! have left end as [`State::NotMember`]. Until then nothing that was queued later gets a position either, for any of
//! its recipients may turn out to be a member. For example, hq queues an order for ridge and then a correction for cy
//! alone. If cy has joined ridge meanwhile, she must get the order first.

use std::collections::BTreeSet;

use postern_names::name_key;
use postern_wire::{GrantId, MissionTag};

use crate::directory::{Directory, audience, find_mission};
use crate::outbox::bundles::{copies_of, save, sent_bundle};
use crate::outbox::{Sender, copies, place_waiting};
use crate::records::{self, CopyId, Joiners, Reach, SentBundle, SentCopy, Stage, Waiting};
use crate::{Error, Result, State};

/// The clock alone does not tell: a grant may have been renewed while the device was away.
pub(crate) fn has_lapsed(directory: &Directory, reach: &Reach) -> bool {
    !directory.lags() && reach.not_after <= directory.checkpoint_time()
}

pub(super) fn audience_of(s: &mut Sender, mission: &str) -> Result<(MissionTag, Vec<String>)> {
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
    if !s.lines.awaits_members(through) {
        return Ok(());
    }
    let last = records::unaddressed().number(through);
    for (number, bundle) in s.tx.records.between(&records::unaddressed(), &last, usize::MAX)? {
        let sent = sent_bundle(s.tx, bundle)?;
        if let Some(mission) = sent.mission
            && sent.joiners == Joiners::Welcome
            && sent.dates.expires_at > s.passed()
        {
            add_joiners(s, sent, mission)?;
        }
        s.lines.stop_addressing(s.tx, number)?;
    }
    s.questions.wake();
    place_waiting(s)
}

fn add_joiners(s: &mut Sender, mut sent: SentBundle, mission: MissionTag) -> Result<()> {
    let (known, members) = (copies_of(s.tx, sent.id())?, members(s, mission)?);
    if known.iter().map(|copy| &copy.name).eq(members.iter().map(|(name, _)| name)) {
        return Ok(());
    }
    let known =
        BTreeSet::from_iter(known.iter().filter_map(|copy| s.edges.grant_to(s.directory, &copy.name)));
    let joiners = members.into_iter().filter(|(_, grant)| !known.contains(grant));
    for (index, (name, _)) in (sent.recipients..u32::MAX).zip(joiners) {
        (sent.recipients, sent.queued, sent.unsettled) = (index + 1, sent.queued + 1, sent.unsettled + 1);
        // It was not queued for this grant, so it goes only if it followed the edge's last revocation.
        let copy = SentCopy::new(name, State::Queued, Stage::Waiting(Waiting::default()));
        copies::add(s, &sent, CopyId { bundle: sent.id(), index }, &copy)?;
    }
    save(s.tx, &sent)
}
