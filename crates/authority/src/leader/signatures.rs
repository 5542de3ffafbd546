//! Cards and grants in their signed form. Signing is deterministic and takes 7 µs, so the log holds no
//! signatures, and the leader makes each one when a relay needs it.
//!
//! A paper's custodians need it at about the same time, so only the latest are kept, and only while relays are behind.
//! A relay is sent each number once, so whatever must reach relays comes with a new one.

use std::time::Duration;

use bytes::Bytes;
use postern_admin::limits::NAME_BYTES_MAX;
use postern_wire::{DeviceId, GrantId, IdMap, Message, MissionTag, Time, pb};

use crate::helpers::Helpers;
use crate::state::{DeviceIndex, Grant, GrantIndex, Issue, Item, LONG_LIST, MissionIndex, Revocation, State};

/// A sender gives up what it may have queued before a revocation. An edge opens again this long after that,
/// so that one whose sense of time is no further behind gives up nothing that it sent after the opening.
pub(crate) const REOPENING_GAP: Duration = Duration::from_secs(1);

/// Papers are kept in pages of neighbouring numbers, and made in buffers of as many. One by one, sending a kept paper
/// would miss the processor's cache five times.
const PAGE: usize = 32;
/// About 100 MB. A relay that falls further behind its fellows has its papers signed again.
const PAGES_MAX: u64 = 8_192;
/// What sending a paper costs the leader's thread, in microseconds or so, and what waiting for its signature adds.
const SENDING_COST: usize = 1;
const SIGNING_COST: usize = 3;
const SIGNING_COST_ON_ONE_CORE: usize = 10;
/// A long paper costs more, which also keeps a feed's frame to a few megabytes.
const BYTES_A_COST: usize = 512;

struct Kept {
    number: u64,
    item: Item,
    signed: pb::Signed,
}

fn page_and_slot(number: u64) -> (u64, usize) {
    (number / PAGE as u64 % PAGES_MAX, number as usize % PAGE)
}

#[derive(Default)]
pub(super) struct Signatures {
    kept: IdMap<u64, Box<[Option<Kept>; PAGE]>>,
    queued: Vec<(Item, Option<pb::Signed>)>,
    mark: (u64, pb::Signed),
    /// The work done or queued since it was last set to 0.
    pub cost: usize,
}

impl Signatures {
    /// Of the directory's present number.
    pub(super) fn mark(&mut self, state: &State) -> pb::Signed {
        let number = state.directory.number();
        if (self.mark.0, self.mark.1.signer) != (number, state.keys.epoch()) {
            self.mark = (number, state.keys.sign(&pb::Mark { number }));
        }
        self.mark.1.clone()
    }

    pub(super) fn queue(&mut self, state: &State, item: Item) {
        let wanted @ (number, ..) = (state.directory.number_of(item), item, state.keys.epoch());
        let (page, slot) = page_and_slot(number);
        let kept = self.kept.get(&page).and_then(|page| page[slot].as_ref());
        let signed =
            kept.filter(|it| (it.number, it.item, it.signed.signer) == wanted).map(|it| it.signed.clone());
        self.cost += match &signed {
            Some(signed) => SENDING_COST + signed.payload.len() / BYTES_A_COST,
            None => SENDING_COST + SIGNING_COST + likely_bytes(state, item) / BYTES_A_COST,
        };
        self.queued.push((item, signed));
    }

    /// The queued papers, in order.
    pub(super) fn take(&mut self, state: &State) -> pb::Directory {
        let unsigned = Vec::from_iter(self.queued.iter().filter(|it| it.1.is_none()).map(|it| it.0));
        let helpers = Helpers::for_cost(unsigned.len() * SIGNING_COST_ON_ONE_CORE);
        let mut fresh = helpers
            .map_chunks(&unsigned, PAGE, |items| sign_into_one_buffer(state, items))
            .into_iter()
            .flatten();
        let mut directory = pb::Directory::default();
        for (item, signed) in std::mem::take(&mut self.queued) {
            let papers = if let Item::Grant(_) = item { &mut directory.grants } else { &mut directory.cards };
            papers.extend(signed.or_else(|| fresh.next()?.inspect(|it| self.keep(state, item, it))));
        }
        directory
    }

    pub(super) fn forget_all(&mut self) {
        self.kept = IdMap::default();
    }

    fn keep(&mut self, state: &State, item: Item, signed: &pb::Signed) {
        let number = state.directory.number_of(item);
        let (page, slot) = page_and_slot(number);
        self.kept.entry(page).or_default()[slot] = Some(Kept { number, item, signed: signed.clone() });
    }
}

/// Of the part that has no fixed length.
fn likely_bytes(state: &State, item: Item) -> usize {
    let directory = &state.directory;
    let names = |device| directory.missions().memberships(device).len() * NAME_BYTES_MAX;
    match item {
        Item::Card(device) => names(device),
        Item::Grant(index) => {
            names(directory.grants()[index].sender).min(names(directory.grants()[index].recipient))
        }
        Item::Keyless(id) => directory.keyless_card(id).map_or(0, |card| card.dossier.0.encoded_len()),
    }
}

fn sign_into_one_buffer(state: &State, items: &[Item]) -> Vec<Option<pb::Signed>> {
    let mut papers = Vec::from_iter(items.iter().map(|item| sign(state, *item)));
    let parts = Vec::from_iter(papers.iter().flatten().flat_map(|it| [&it.payload[..], &it.signature]));
    let mut buffer = Bytes::from(parts.concat());
    for part in papers.iter_mut().flatten().flat_map(|it| [&mut it.payload, &mut it.signature]) {
        *part = buffer.split_to(part.len());
    }
    papers
}

fn sign(state: &State, item: Item) -> Option<pb::Signed> {
    Some(match item {
        Item::Card(device) => signed_card(state, device),
        Item::Grant(index) => state.keys.sign(&grant(state, index)),
        Item::Keyless(id) => state.keys.sign(&keyless_card(state, id)?),
    })
}

pub(super) fn signed_card(state: &State, index: DeviceIndex) -> pb::Signed {
    state.keys.sign(&card(state, index))
}

/// For a revoked device itself, before the card that says so has a number of its own.
pub(super) fn farewell_card(state: &State, index: DeviceIndex) -> pb::Signed {
    let standing = state.directory.devices()[index].next_standing().into();
    state.keys.sign(&pb::DeviceCard { standing, ..card(state, index) })
}

fn card(state: &State, index: DeviceIndex) -> pb::DeviceCard {
    let device = &state.directory.devices()[index];
    let mut card = pb::DeviceCard {
        number: device.number,
        device: device.id.to_bytes(),
        partition: device.partition,
        sealed_name: state.keys.names.seal(device.id, &device.name),
        standing: device.standing.into(),
        zone: device.zone.to_string(),
        sealed_dossier: state
            .keys
            .dossiers
            .seal_dossier(device.id, &state.directory.dossier(index, &state.operators)),
        revision: state.directory.revision(index),
        reads: state.directory.stated_version(index),
        ..Default::default()
    };
    if let Some(keys) = device.keys {
        (card.signing_key, card.sealing_key) = (keys.signing.to_bytes(), keys.sealing.to_vec().into());
        (card.suite, card.key_epoch) = (keys.suite, keys.epoch);
    }
    card
}

fn keyless_card(state: &State, id: [u8; 16]) -> Option<pb::DeviceCard> {
    let (card, subject) = (state.directory.keyless_card(id)?, DeviceId(id));
    Some(pb::DeviceCard {
        number: card.number,
        device: subject.to_bytes(),
        partition: card.partition(id, state.directory.partitions()),
        sealed_dossier: state.keys.dossiers.seal_dossier(subject, &card.dossier.0),
        revision: card.revision,
        ..Default::default()
    })
}

/// Releases before 0.5.0 noted no later time for one that they logged while the time was unknown. But it came before
/// its commit, and before the edge was opened again.
fn issued_by(state: &State, revocation: &Revocation, reopened_at: Time) -> Time {
    let latest = reopened_at.before(REOPENING_GAP).min(revocation.committed_at.unwrap_or(reopened_at));
    state.logged_by(revocation).max(latest)
}

/// If the edge may have taken an outsider's orders for the mission before that was filled.
fn end_of_outside_orders(state: &State, grant: &Grant, mission: MissionIndex) -> Option<pb::Joining> {
    state.directory.end_of_outside_orders(grant, mission, state.author_of_fill(mission)?.at)
}

fn grant(state: &State, index: GrantIndex) -> pb::Grant {
    let (grant, devices) = (&state.directory.grants()[index], state.directory.devices());
    let (sender, recipient) = (&devices[grant.sender], &devices[grant.recipient]);
    let follows = state.directory.predecessor(index);
    let revocation = follows.map_or(0, |(revocation, _)| revocation);
    let (missions, leavings) = (state.directory.missions(), state.directory.leavings());
    let is_live = !state.directory.edges().is_dead(grant);
    let named = if is_live { leavings.named_missions(grant) } else { Vec::new() };
    let names = || named.iter().map(|it| missions[*it].name.to_string()).collect();
    let sealed_missions =
        if is_live { state.keys.names.seal_missions(recipient.id, names()) } else { Bytes::new() };
    let tags = named.iter().map(|it| missions.tag(*it)).filter(|tag| !leavings.is_out_of(grant.sender, *tag));
    let (tags, is_held) = (Vec::from_iter(tags.map(|tag| tag.0)), state.directory.edges().is_held(grant));
    // On any grant but a lead's, the recipient counts as outside a filled mission.
    let in_all =
        missions.ordinary(grant.recipient).chain(named.iter().copied().filter(|it| missions.is_filled(*it)));
    let listing = match missions.memberships(grant.recipient).len() {
        count if count > LONG_LIST => pb::Listing::Shared,
        _ if in_all.count() == tags.len() && is_live && !is_held => pb::Listing::All,
        _ if is_live && !is_held => pb::Listing::Some,
        _ => pb::Listing::Unsaid,
    };
    let earlier_phones =
        state.directory.edges().earlier_phones_grant(index).map(GrantId::to_bytes).unwrap_or_default();
    let after_revocation = state.directory.holds().limits.last_number(grant.id);
    let unnamed = Vec::from_iter(missions.filled().filter(|it| is_live && !named.contains(it)));
    let closed =
        Vec::from_iter(unnamed.iter().filter_map(|it| Some((it, end_of_outside_orders(state, grant, *it)?))));
    let outside_of = (named.iter().filter(|it| leavings.was_never_in(grant.sender, **it)))
        .chain(closed.iter().map(|it| it.0).filter(|it| !leavings.is_or_was_in(grant.sender, **it)));
    let outside_of = Bytes::from_iter(outside_of.flat_map(|it| missions.tag(*it).0));
    let is_from_outsider = leavings.is_from_outsider(grant);
    let joined = tags.iter().filter_map(|tag| state.directory.joining(grant, MissionTag(*tag)));
    let joined = Vec::from_iter(joined.chain(closed.into_iter().map(|it| it.1)));
    let arrived =
        Vec::from_iter(tags.iter().filter_map(|tag| state.directory.arrival(grant, MissionTag(*tag))));
    let latest =
        grant.is_dormant().then(|| state.directory.edges().latest_grant(grant.sender, grant.recipient));
    let dormant_until = latest.flatten().map(|it| state.directory.grants()[it].not_after.0);
    let issue = |it: &Issue| pb::Issue { issuer: state.operators.id(it.by).to_bytes(), at: it.at.0 };
    let earlier_issues = Vec::from_iter(state.directory.earlier_issues(index).iter().map(issue));
    let explicit_origin = state.directory.later_explicit_origin(index).as_ref().map(issue);
    let extensions = Vec::from_iter(state.directory.extensions(index).iter().map(|it| pb::Extension {
        issuer: state.operators.id(it.issue.by).to_bytes(),
        at: it.issue.at.0,
        earlier_end: it.earlier_end.0,
    }));
    let first = state.directory.edges().first_grant(index).map(|it| pb::FirstGrant {
        recipient: devices[it.recipient].id.to_bytes(),
        not_before: it.not_before.0,
    });
    let is_shared = |it| [grant.sender, grant.recipient].iter().all(|end| leavings.is_or_was_in(*end, it));
    let not_led =
        missions.filled().filter(|it| is_live && !tags.contains(&missions.tag(*it).0) && is_shared(*it));
    let follows_at =
        state.revocations.get(revocation).map_or(Time(0), |it| issued_by(state, it, grant.not_before));
    let (stepped_before, stepped) = follows
        .map(|_| (state.steps.sum_forward_by(follows_at), state.steps.sum_forward()))
        .unwrap_or_default();
    pb::Grant {
        not_led: not_led.flat_map(|it| missions.tag(it).0).collect(),
        explicit_until: state
            .directory
            .grants()
            .is_by_rule(index)
            .then(|| state.directory.grants().explicit_until(index).0),
        sealed_missions,
        earlier_phones,
        listing: listing.into(),
        number: grant.number,
        grant: grant.id.to_bytes(),
        sender: sender.id.to_bytes(),
        recipient: recipient.id.to_bytes(),
        sender_partition: sender.partition,
        recipient_partition: recipient.partition,
        not_before: grant.not_before.0,
        not_after: grant.not_after.0,
        standing: grant.standing.into(),
        issuer: state.operators.id(grant.issue.by).to_bytes(),
        issued_at: grant.issue.at.0,
        follows: follows.map(|(_, grant)| grant.to_bytes()).unwrap_or_default(),
        follows_at: follows_at.0,
        stepped_before_ms: stepped_before.as_millis() as u64,
        stepped_ms: stepped.as_millis() as u64,
        missions: (!named.is_empty()).then(|| tags.concat().into()),
        is_held,
        after_revocation,
        outside_of,
        is_from_outsider,
        joined,
        arrived,
        earlier_issues,
        explicit_origin,
        extensions,
        first,
        dormant_until,
        restored_at: if is_live { state.restore.opened_at.0 } else { 0 },
        left_to_rules_by: state.directory.holds().left_to_rules_by(grant.id),
    }
}
