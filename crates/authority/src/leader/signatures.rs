//! Cards and grants in their signed form. Signing is deterministic and takes 7 µs, so the log holds no
//! signatures, and the leader makes each one when a relay first needs it.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::LazyLock;

use bytes::Bytes;
use postern_admin::limits::NAME_BYTES_MAX;
use postern_wire::GrantId;
use postern_wire::{DeviceId, MissionTag, Signable, Time, pb};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::admin::REOPENING_GAP;
use crate::state::{DeviceIndex, GrantIndex, Issue, LONG_LIST, Revocation, State};

const CHUNK: usize = 256;
/// What encoding an item costs on one core, in microseconds or so, and what signing it adds.
const ENCODING_COST: usize = 1;
const SIGNING_COST: usize = 8;
/// A long paper costs more, which also keeps a feed's frame to a few megabytes.
const BYTES_A_COST: usize = 512;
/// Fewer grants are not worth waking threads for.
const PARALLEL_MIN: usize = 128;
const THREADS_MAX: usize = 4;

/// The caller waits for them, so the logic stays deterministic.
static SIGNERS: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().ok()?.get().min(THREADS_MAX);
    ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "signer".into()).build().ok()
});

/// An item's number and, for a grant, what can change under one number: the revocation that it follows, and
/// a digest of its missions, its hold and its term.
type Version = (u64, u64, u64);

#[derive(Clone, Copy)]
struct Cached {
    version: Version,
    signer: u32,
    signature: [u8; 64],
}

#[derive(Default)]
struct Cache(BTreeMap<usize, Vec<Cached>>);

impl Cache {
    fn get(&self, state: &State, index: u32) -> Option<&Cached> {
        let cached = &self.0.get(&(index as usize / CHUNK))?[index as usize % CHUNK];
        (cached.signer == state.keys.epoch()).then_some(cached)
    }

    fn cost(&self, state: &State, index: u32, number: u64) -> usize {
        let is_signed = self.get(state, index).is_some_and(|cached| cached.version.0 == number);
        ENCODING_COST + if is_signed { 0 } else { SIGNING_COST }
    }

    fn sign(&self, state: &State, index: u32, version: Version, message: &impl Signable) -> pb::Signed {
        match self.get(state, index).filter(|cached| cached.version == version) {
            Some(Cached { signer, signature, .. }) => pb::Signed {
                payload: message.encode_to_vec().into(),
                signature: Bytes::copy_from_slice(signature),
                signer: *signer,
            },
            None => state.keys.sign(message),
        }
    }

    fn keep(&mut self, index: u32, version: Version, signed: &pb::Signed) {
        let empty = || vec![Cached { version: (0, 0, 0), signer: 0, signature: [0; 64] }; CHUNK];
        let cached = &mut self.0.entry(index as usize / CHUNK).or_insert_with(empty)[index as usize % CHUNK];
        (cached.version, cached.signer) = (version, signed.signer);
        cached.signature.copy_from_slice(&signed.signature);
    }
}

#[derive(Default)]
pub(super) struct Signatures {
    cards: Cache,
    grants: Cache,
    queued: Vec<GrantIndex>,
    mark: (u64, pb::Signed),
    /// The work done or queued since it was last set to 0.
    pub cost: usize,
}

impl Signatures {
    pub(super) fn card(&mut self, state: &State, index: DeviceIndex) -> pb::Signed {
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
        self.cost += 4 * ENCODING_COST + self.cards.cost(state, index, device.number);
        let signed = self.cards.sign(state, index, (device.number, 0, 0), &card);
        self.cards.keep(index, (device.number, 0, 0), &signed);
        signed
    }

    pub(super) fn keyless_card(&mut self, state: &State, id: [u8; 16]) -> Option<pb::Signed> {
        let (card, subject) = (state.directory.keyless_card(id)?, DeviceId(id));
        let sealed_dossier = state.keys.dossiers.seal_dossier(subject, &card.dossier.0);
        self.cost += 2 * ENCODING_COST + SIGNING_COST + sealed_dossier.len() / BYTES_A_COST;
        Some(state.keys.sign(&pb::DeviceCard {
            number: card.number,
            device: subject.to_bytes(),
            partition: card.partition(id, state.directory.partitions()),
            sealed_dossier,
            revision: card.revision,
            ..Default::default()
        }))
    }

    /// Of the directory's present number.
    pub(super) fn mark(&mut self, state: &State) -> pb::Signed {
        let number = state.directory.number();
        if (self.mark.0, self.mark.1.signer) != (number, state.keys.epoch()) {
            self.mark = (number, state.keys.sign(&pb::Mark { number }));
        }
        self.mark.1.clone()
    }

    pub(super) fn queue_grant(&mut self, state: &State, index: GrantIndex) {
        let grant = &state.directory.grants()[index];
        let missions = |device| state.directory.missions().memberships(device).len();
        let names_bytes = missions(grant.sender).min(missions(grant.recipient)) * NAME_BYTES_MAX;
        self.cost += self.grants.cost(state, index, grant.number) + names_bytes / BYTES_A_COST;
        self.queued.push(index);
    }

    /// The queued grants, in order.
    pub(super) fn take_grants(&mut self, state: &State) -> Vec<pb::Signed> {
        let sign = |index: &GrantIndex| {
            let (version, grant) = grant(state, *index);
            (version, self.grants.sign(state, *index, version, &grant))
        };
        let signed: Vec<_> = if self.queued.len() >= PARALLEL_MIN
            && let Some(signers) = &*SIGNERS
        {
            signers.install(|| self.queued.par_iter().map(sign).collect())
        } else {
            self.queued.iter().map(sign).collect()
        };
        let keep = |(index, (version, signed))| {
            self.grants.keep(index, version, &signed);
            signed
        };
        self.queued.drain(..).zip(signed).map(keep).collect()
    }
}

/// One that was logged while the time was unknown has too early a date. But it came before its commit, and before the
/// edge was opened again.
fn issued_by(revocation: &Revocation, reopened_at: Time) -> Time {
    let latest = reopened_at.before(REOPENING_GAP).min(revocation.committed_at.unwrap_or(reopened_at));
    revocation.issue.at.max(latest)
}

fn grant(state: &State, index: GrantIndex) -> (Version, pb::Grant) {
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
    // The tags, the start of the sealed names and an id are hashes already.
    let hashes = tags.iter().chain(sealed_missions.first_chunk()).chain(earlier_phones.first_chunk());
    let digest = hashes
        .fold(u64::from(is_held) + 2 * listing as u64, |digest, hash| digest ^ u64::from_be_bytes(*hash));
    let after_revocation = state.directory.holds().limits.last_number(grant.id);
    let term = [grant.not_after.0, state.directory.grants().explicit_until(index).0, after_revocation];
    let outside_of = named.iter().filter(|it| leavings.was_never_in(grant.sender, **it));
    let outside_of = Bytes::from_iter(outside_of.flat_map(|it| missions.tag(*it).0));
    let is_from_outsider = leavings.is_from_outsider(grant);
    let joined =
        Vec::from_iter(tags.iter().filter_map(|tag| state.directory.joining(grant, MissionTag(*tag))));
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
    let past = (
        explicit_origin.as_ref().map(|it| it.at),
        extensions.last().map(|it| it.at),
        first.as_ref().map(|it| it.not_before),
    );
    let rest = (term, earlier_issues.len(), &outside_of, is_from_outsider, joined.len(), dormant_until);
    let digest = BuildHasherDefault::<DefaultHasher>::default().hash_one((digest, rest, past));
    let version = (grant.number, revocation, digest);
    let message = pb::Grant {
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
        follows_at: state.revocations.get(revocation).map_or(0, |it| issued_by(it, grant.not_before).0),
        missions: (!named.is_empty()).then(|| tags.concat().into()),
        is_held,
        after_revocation,
        outside_of,
        is_from_outsider,
        joined,
        earlier_issues,
        explicit_origin,
        extensions,
        first,
        dormant_until,
        restored_at: if is_live { state.restore.opened_at.0 } else { 0 },
        left_to_rules_by: state.directory.holds().left_to_rules_by(grant.id),
    };
    (version, message)
}
