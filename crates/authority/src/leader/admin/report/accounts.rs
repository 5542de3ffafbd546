//! Draws up each recipient's account, in steps between which checkpoints get their turn.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use postern_admin::{DeviceAccount, EdgeAccount, Exposed, ExposedBundle, FileAccount, Tally};
use postern_wire::decode_length_delimiter;
use postern_wire::pb::MeasureKind;
use postern_wire::{BundleId, DeviceId, GrantId, Message, RelayId, Time, pb};

use super::edge::Findings;
use super::testimony::{Keepers, Testimony};
use crate::state::{DeviceIndex, Grant, GrantIndex, Revocation, State, relay_id, subjects};

/// In edges and bundles: a few milliseconds.
const STEP_COST: usize = 10_000;
const TESTIMONY_BYTES_A_COST: usize = 50;
/// A relay with a lease dates a handover by a late bound of the time, which is ahead by less than this.
const RELAYS_LEAD_MAX: Duration = postern_wire::limits::LEASE_AGE_MAX;

/// A device's ended edges, by the revocation that first ended them.
type Ended = BTreeMap<u64, Vec<GrantIndex>>;

pub(super) struct Accounts {
    recipients: Vec<(DeviceIndex, Ended)>,
    /// What is left of each relay's testimony on each revocation.
    unread: Vec<(u64, RelayId, Bytes)>,
    testimony: BTreeMap<u64, Testimony>,
    /// The edges that the revocation has closed without ending them, and that have stayed so for a while.
    held: BTreeSet<GrantId>,
    done: Vec<DeviceAccount>,
}

impl Accounts {
    pub(super) fn begin(state: &State, number: u64, revocation: &Revocation, only: Option<DeviceId>) -> Self {
        let mut recipients: Vec<_> = recipients(state, number, revocation).into_iter().collect();
        recipients.retain(|(device, _)| only.is_none_or(|id| state.directory.devices()[*device].id == id));
        let numbers = recipients.iter().flat_map(|(_, ended)| ended.keys());
        let testimony: BTreeMap<_, _> = numbers.map(|number| (*number, Testimony::default())).collect();
        let testifiers = |&number| {
            let relays = state.revocations.get(number).into_iter().flat_map(|it| &it.testimony);
            relays.map(move |(relay, bytes)| (number, *relay, bytes.clone()))
        };
        Self {
            held: lastingly_held(state, number, revocation),
            recipients,
            unread: testimony.keys().flat_map(testifiers).collect(),
            testimony,
            done: Vec::new(),
        }
    }

    /// Returns the accounts, by name, once all are done.
    pub(super) fn step(&mut self, state: &State) -> Option<Vec<DeviceAccount>> {
        let mut cost = 0;
        while cost < STEP_COST {
            if let Some((number, relay, mut rest)) = self.unread.pop() {
                let bytes = rest.split_to(first_part_bytes(&rest).unwrap_or(rest.len()));
                self.unread.extend((!rest.is_empty()).then_some((number, relay, rest)));
                cost += bytes.len() / TESTIMONY_BYTES_A_COST;
                let said = pb::Testimony::decode(bytes).unwrap_or_default();
                self.testimony.entry(number).or_default().add(relay, said);
            } else if let Some((device, ended)) = self.recipients.pop() {
                let account = self.account(state, device, &ended);
                cost += 1 + ended.values().map(Vec::len).sum::<usize>() + account.bundles.len();
                self.done.push(account);
            } else {
                self.done.sort_by(|a, b| (&a.name, a.id).cmp(&(&b.name, b.id)));
                return Some(std::mem::take(&mut self.done));
            }
        }
        None
    }

    fn account(&mut self, state: &State, index: DeviceIndex, ended: &Ended) -> DeviceAccount {
        let (devices, grants) = (state.directory.devices(), state.directory.grants());
        let device = &devices[index];
        let mut account = DeviceAccount {
            name: device.name.to_string(),
            id: device.id,
            total: Tally::default(),
            at_least: false,
            at_most: false,
            files: Some(FileAccount::default()),
            kept: 0,
            silent_custodians: Vec::new(),
            vouched: true,
            doubt_until: None,
            edges: Vec::new(),
            bundles: Vec::new(),
            unnamed: 0,
        };
        for (&number, indexes) in ended {
            let testimony = self.testimony.entry(number).or_default();
            let keepers = state.revocations.get(number).and_then(|it| it.custodians.get(&device.partition));
            let keepers = match keepers.filter(|_| !state.revocations.is_recovered(number)) {
                Some(relays) => Keepers { relays: relays.clone(), are_all: true },
                None => testimony
                    .guess_keepers(device.partition, state.roster.keepers(device.partition).map(relay_id)),
            };
            let logged = state.clearances.before(number, device.id);
            let lapses = state.clearances.lapses_before(number, device.partition);
            let certainty = testimony.certainty(&keepers, (device.id, device.partition), logged, lapses);
            account.silent_custodians.extend(certainty.silent.iter().map(|relay| state.roster.name(*relay)));
            account.vouched &= certainty.is_vouched;
            account.doubt_until = account.doubt_until.max(certainty.bounds.doubt_until());
            account.files.take_if(|_| !testimony.counts_files());
            let committed_at = state.revocations.get(number).and_then(|it| it.committed_at);
            for grant in indexes.iter().map(|index| &grants[*index]) {
                let Some(Findings { tally, waiting, is_cut_short, may_count_twice, files, exposed: named }) =
                    testimony.take_tally(grant.id, &certainty)
                else {
                    continue;
                };
                let from = &devices[grant.sender].name;
                account.total = account.total.plus(tally);
                account.at_least |= is_cut_short;
                account.at_most |= may_count_twice;
                account.files = account.files.map(|sum| sum.plus(files.unwrap_or_default()));
                let is_destroyed = destroyed_by(state, grant).is_some_and(|it| it <= number);
                if !is_destroyed {
                    account.kept = account.kept.saturating_add(waiting);
                }
                let unnamed = tally.exposed().saturating_sub(named.len() as u64);
                account.unnamed = account.unnamed.saturating_add(unnamed);
                let files = files.filter(|_| testimony.counts_files()).map(|it| it.total);
                account.edges.push(EdgeAccount { from: from.to_string(), grant: grant.id, tally, files });
                let closed_at = committed_at.filter(|_| is_destroyed || self.held.contains(&grant.id));
                account.bundles.extend(
                    named.into_iter().filter_map(|(bundle, fate)| exposed(from, &bundle, fate, closed_at)),
                );
            }
        }
        account.silent_custodians.sort_unstable();
        account.silent_custodians.dedup();
        account.mark_doubt();
        account.bundles.sort_by_key(|bundle| bundle.sent_at);
        account
    }
}

/// The edges that the revocation holds, but for those that carry mail again so soon that a relay's time cannot tell their
/// later handovers from those before the commit.
fn lastingly_held(state: &State, number: u64, revocation: &Revocation) -> BTreeSet<GrantId> {
    let named = |revocation: &Revocation, kinds: &[MeasureKind]| {
        let measures = revocation.measures().into_iter().filter(|it| kinds.contains(&it.kind()));
        BTreeSet::from_iter(measures.flat_map(|it| Vec::from_iter(subjects(&it).map(GrantId))))
    };
    let mut held = named(revocation, &[MeasureKind::HoldGrant]);
    // A revocation's date is a late bound too.
    let soon = revocation.committed_at.unwrap_or_default() + 2 * RELAYS_LEAD_MAX;
    for later in (number + 1..).map_while(|it| state.revocations.get(it).filter(|it| it.issue.at < soon)) {
        for grant in named(later, &[MeasureKind::ReopenGrant, MeasureKind::ReleaseHeld]) {
            held.remove(&grant);
        }
    }
    held
}

/// A part is a revocation's number and some evidence. `None` for anything else, such as release 0.1.0's testimony.
fn first_part_bytes(testimony: &[u8]) -> Option<usize> {
    const NUMBER_KEY: u8 = 1 << 3;
    const EVIDENCE_KEY: u8 = 5 << 3 | 2;
    let mut rest = testimony.strip_prefix(&[NUMBER_KEY])?;
    decode_length_delimiter(&mut rest).ok()?;
    rest = rest.strip_prefix(&[EVIDENCE_KEY])?;
    let length = decode_length_delimiter(&mut rest).ok()?;
    Some(testimony.len() - rest.get(length..)?.len())
}

/// Both times are late bounds, and so is the commit of a revocation that has closed the edge. The earliest is shown. A
/// handover that is later than any relay's clock explains keeps its time, so that no breach is hidden.
fn exposed(
    from: &str,
    bundle: &pb::NamedBundle,
    fate: Exposed,
    closed_at: Option<Time>,
) -> Option<ExposedBundle> {
    let by_commit =
        |time: Time| closed_at.filter(|at| time < *at + RELAYS_LEAD_MAX).map_or(time, |at| at.min(time));
    let (received_at, handed_at) =
        (Time(bundle.received_at), (bundle.handed_at > 0).then(|| by_commit(Time(bundle.handed_at))));
    Some(ExposedBundle {
        id: BundleId::parse(&bundle.id).ok()?,
        from: from.to_owned(),
        sent_at: handed_at.map_or(received_at, |at| at.min(received_at)),
        handed_at,
        fate,
    })
}

/// The first revocation that has had relays delete what waited on the edge.
fn destroyed_by(state: &State, grant: &Grant) -> Option<u64> {
    let ended_by = state.directory.edges().ended_by(grant).unwrap_or(0);
    let recipient = state.directory.devices()[grant.recipient].restriction;
    [grant.restriction.revoked, ended_by, recipient.revoked].into_iter().filter(|it| *it > 0).min()
}

/// Each device that the revocation names or takes an incoming edge from.
fn recipients(state: &State, number: u64, revocation: &Revocation) -> BTreeMap<DeviceIndex, Ended> {
    let (directory, mut recipients) = (&state.directory, BTreeMap::<_, Ended>::new());
    let first = |numbers: &[u64]| numbers.iter().copied().filter(|it| *it > 0).fold(number, u64::min);
    let add = |ended: &mut Ended, index: GrantIndex| {
        ended
            .entry(first(destroyed_by(state, &directory.grants()[index]).as_slice()))
            .or_default()
            .push(index);
    };
    let mut whole = BTreeSet::new();
    for measure in revocation.measures() {
        for subject in subjects(&measure) {
            if let kind @ (MeasureKind::RevokeDevice | MeasureKind::LeaveMission) = measure.kind()
                && let Some(device) = directory.devices().by_id(DeviceId(subject))
            {
                // A leaving names the earlier phones too, which have had their reports, and comes once for each mission.
                let is_earlier_phone = first(&[directory.devices()[device].restriction.revoked]) < number;
                if (kind == MeasureKind::LeaveMission && is_earlier_phone) || !whole.insert(device) {
                    continue;
                }
                let ended = recipients.entry(device).or_default();
                ended.entry(first(&[directory.devices()[device].restriction.revoked])).or_default();
                directory.grants().to(device).for_each(|grant| add(ended, grant));
            } else if matches!(measure.kind(), MeasureKind::RevokeGrant | MeasureKind::HoldGrant)
                && let Some(grant) = directory.grants().by_id(GrantId(subject))
            {
                add(recipients.entry(directory.grants()[grant].recipient).or_default(), grant);
            }
        }
    }
    for grants in recipients.values_mut().flat_map(|ended| ended.values_mut()) {
        grants.sort_unstable();
        grants.dedup();
    }
    recipients
}
