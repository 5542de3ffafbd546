//! Chooses where to dial: custodians, nearest first; then any relay ever known; then the authority.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_wire::{BootTime, DeviceId, Hash, PublicKey, pb};

use crate::Result;
use crate::directory::Directory;
use crate::records::{self, Relay};
use crate::timing::{backoff, earliest};
use crate::transaction::Transaction;

const HINTS_MAX: usize = 8;
/// During a move, a partition can have two in each zone.
const CUSTODIANS_MAX: usize = 6;
const FAILED_MIN: Duration = Duration::from_millis(100);
const FAILED_MAX: Duration = Duration::from_secs(2);
/// While all custodians restart, nobody can say when one is back. So each is tried this often at first.
const NOT_UP_MAX: Duration = Duration::from_millis(500);
const RESTART_TIME: Duration = Duration::from_secs(20);
/// After this many failures in a row, over this long, the device is out of coverage, and saves its battery.
const OUT_OF_COVERAGE_STRIKES: u32 = 40;
const OUT_OF_COVERAGE_AFTER: Duration = Duration::from_secs(50);
const UNHELPFUL_MIN: Duration = Duration::from_secs(1);
const UNHELPFUL_MAX: Duration = Duration::from_secs(12);
const INTERCEPTED_MIN: Duration = Duration::from_secs(2);
const INTERCEPTED_MAX: Duration = Duration::from_secs(30);
/// Takes the penalties that hold for all addresses but the custodians'.
const FALLBACKS: &str = "";
/// Any relay may break off one handshake.
const REBUILT_STRIKES: u32 = 2;

#[derive(Clone)]
pub(super) struct Target {
    pub address: String,
    pub key: Option<PublicKey>,
    pub is_custodian: bool,
    /// The custodian that the device would choose if all were well.
    pub is_home: bool,
    /// Whoever has taken over a custodian's address.
    pub is_successor: bool,
}

impl Target {
    pub(super) fn custodian(relay: &Relay, is_home: bool) -> Self {
        Self {
            address: relay.address.clone(),
            key: Some(relay.key),
            is_custodian: true,
            is_home,
            is_successor: false,
        }
    }

    fn fallback(address: &str, key: Option<PublicKey>) -> Self {
        Self { address: address.into(), key, is_custodian: false, is_home: false, is_successor: false }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Choice {
    Custodians,
    CustodiansFirst,
    /// For dials that are seconds apart, when some custodian would always be free again.
    InTurn,
    /// The same, just after another address. Many that are gone must not all go before the custodians.
    CustodiansTurn,
}

#[derive(Clone, Copy)]
pub(super) enum Fault {
    /// The link broke, or could not be made.
    Failed,
    /// A custodian does not run, or is starting.
    NotUp,
    /// The relay answered, and could not help.
    Unhelpful,
    /// Something else answered in the relay's place, such as a captive portal.
    Intercepted,
}

#[derive(Default)]
struct Penalty {
    first_at: BootTime,
    given_at: BootTime,
    until: BootTime,
    strikes: u32,
}

#[derive(Default)]
pub(super) struct Router {
    /// From the last relay or authority node that showed the way. They may be out of date, so they are not stored.
    hints: Vec<Target>,
    penalties: BTreeMap<String, Penalty>,
    /// Addresses at which the last dial for a custodian connected, and its handshake failed.
    refusing: BTreeSet<String>,
    /// The custodian that a busy one has named. It goes first until a link serves.
    referral: Option<PublicKey>,
    /// The custodians that go last, in that order. `None` until it is read from the store.
    spent_in_vain_at: Option<Vec<PublicKey>>,
}

impl Router {
    /// These custodians are dialled last, also by later processes, until the device `is_done`.
    pub(super) fn put_last(&mut self, tx: &mut Transaction, keys: &[PublicKey], is_done: bool) -> Result<()> {
        let known = match self.spent_in_vain_at.take() {
            Some(known) => known,
            None => tx.records.find(&records::spent_in_vain_at())?.unwrap_or_default(),
        };
        let earlier = known.iter().copied().filter(|key| !keys.contains(key));
        let mut line = Vec::from_iter(earlier.chain(keys.iter().copied()).filter(|_| !is_done));
        line.drain(..line.len().saturating_sub(CUSTODIANS_MAX));
        if line != known {
            tx.records.put(&records::spent_in_vain_at(), &line)?;
        }
        self.spent_in_vain_at = Some(line);
        Ok(())
    }

    /// The best address that is free and that `is_out` does not rule out, and when a better one will be free.
    pub(super) fn pick(
        &self,
        tx: &Transaction,
        directory: &Directory,
        choice: Choice,
        is_out: impl Fn(&str) -> bool,
    ) -> (Option<Target>, Option<BootTime>) {
        let mut custodians = nearest_custodians(directory, tx.me.id);
        custodians
            .sort_by_key(|relay| self.spent_in_vain_at.iter().flatten().position(|key| *key == relay.key));
        custodians.sort_by_key(|relay| !self.is_referred_to(Some(relay.key)));
        let addresses = tx.me.addresses.iter().chain(directory.authority_addresses());
        let mut fallbacks: Vec<_> = (self.hints.iter().cloned())
            .chain(directory.relays().iter().map(|relay| Target::fallback(&relay.address, Some(relay.key))))
            .chain(addresses.map(|address| Target::fallback(address, None)))
            .filter(|target| {
                choice != Choice::Custodians && custodians.iter().all(|it| it.address != target.address)
            })
            .collect();
        // Or the retries of many that are gone would keep the last from its turn.
        fallbacks.sort_by_key(|target| self.strikes(&target.address));
        let custodians = custodians.iter().enumerate().map(|(rank, relay)| {
            let custodian = Target::custodian(relay, rank == 0);
            self.successor_of(&custodian).filter(|_| choice != Choice::Custodians).unwrap_or(custodian)
        });
        let (mut targets, mut next) = (Vec::from_iter(custodians.chain(fallbacks)), None);
        if matches!(choice, Choice::InTurn | Choice::CustodiansTurn) {
            let waits = |target: &Target| choice == Choice::CustodiansTurn && !target.is_custodian;
            targets.sort_by_key(|target| (waits(target), self.strikes(&target.address) / 2));
        }
        for target in targets {
            if is_out(&target.address) || target.key.is_some_and(|key| directory.is_revoked_relay(key)) {
                continue;
            }
            let rests_until = if target.is_custodian { BootTime::default() } else { self.free_at(FALLBACKS) };
            let free_at = rests_until.max(self.free_at(&target.address));
            if free_at <= tx.now {
                return (Some(target), next);
            }
            next = earliest(next, Some(free_at));
        }
        (None, next)
    }

    /// A relay that was rebuilt has a new key at its old address. So after a refused handshake the address is tried
    /// with the key that a hint gives it, or else asked the way.
    fn successor_of(&self, custodian: &Target) -> Option<Target> {
        let address =
            self.refusing.get(&custodian.address).filter(|it| self.strikes(it) >= REBUILT_STRIKES)?;
        let hinted = self.hints.iter().find(|hint| hint.address == *address).and_then(|hint| hint.key);
        let key = hinted.filter(|key| Some(*key) != custodian.key);
        Some(Target { key, is_home: false, is_successor: true, ..custodian.clone() })
    }

    /// For a dial that has failed. Each key at an address gets its turn.
    pub(super) fn note_failure(&mut self, target: &Target, was_refused: bool) {
        if was_refused && target.is_custodian && !target.is_successor {
            self.refusing.insert(target.address.clone());
        } else {
            self.refusing.remove(&target.address);
        }
    }

    pub(super) fn penalize(&mut self, tx: &mut Transaction, address: &str, fault: Fault) {
        let Penalty { first_at, given_at, until, strikes } = self
            .penalties
            .entry(address.into())
            .or_insert(Penalty { first_at: tx.now, ..Penalty::default() });
        let is_in_coverage = *strikes < OUT_OF_COVERAGE_STRIKES || tx.now - *first_at < OUT_OF_COVERAGE_AFTER;
        let (min, max) = match fault {
            Fault::NotUp if tx.now - *first_at < RESTART_TIME => (FAILED_MIN, NOT_UP_MAX),
            Fault::Failed | Fault::NotUp if is_in_coverage => (FAILED_MIN, FAILED_MAX),
            // It may have lacked only a peer's link, which a restart brings back within moments.
            Fault::Unhelpful if *strikes == 0 && address != FALLBACKS => (FAILED_MIN, FAILED_MAX),
            Fault::Failed | Fault::NotUp | Fault::Unhelpful => (UNHELPFUL_MIN, UNHELPFUL_MAX),
            Fault::Intercepted => (INTERCEPTED_MIN, INTERCEPTED_MAX),
        };
        (*given_at, *until) = (tx.now, tx.now + backoff(&mut tx.entropy, min, max, *strikes));
        *strikes = strikes.saturating_add(1);
        tracing::trace!(address, strikes, "an address has failed");
    }

    /// A relay with a fresh lease has named the custodians, so asking others the way would add nothing.
    pub(super) fn rest_fallbacks(&mut self, tx: &mut Transaction) {
        self.penalize(tx, FALLBACKS, Fault::Unhelpful);
    }

    /// The device is being served well, so the next failure is a new one.
    pub(super) fn forgive(&mut self) {
        self.penalties.clear();
        self.refusing.clear();
    }

    /// Forgets the address's failures, unless the last was after that moment.
    pub(super) fn pardon(&mut self, address: &str, before: BootTime) {
        self.penalties.retain(|other, penalty| other != address || penalty.given_at > before);
    }

    pub(super) fn strikes(&self, address: &str) -> u32 {
        self.penalties.get(address).map_or(0, |penalty| penalty.strikes)
    }

    /// The relay at that address has answered under the key that the device remembers.
    pub(super) fn confirm(&mut self, address: &str) {
        self.refusing.remove(address);
    }

    pub(super) fn take_referral(&mut self, custodian: Option<PublicKey>) {
        self.referral = custodian;
    }

    pub(super) fn is_referred_to(&self, key: Option<PublicKey>) -> bool {
        key.is_some() && key == self.referral
    }

    pub(super) fn take_hints(&mut self, contacts: &[pb::Contact]) {
        let hint = |it: &pb::Contact| Target::fallback(&it.address, PublicKey::parse(&it.key).ok());
        if !contacts.is_empty() {
            self.hints = contacts.iter().take(HINTS_MAX).map(hint).collect();
        }
    }

    fn free_at(&self, address: &str) -> BootTime {
        self.penalties.get(address).map(|penalty| penalty.until).unwrap_or_default()
    }
}

fn nearest_custodians(directory: &Directory, device: DeviceId) -> Vec<&Relay> {
    let zone = directory.zone();
    let mut custodians: Vec<_> = directory.relays().iter().filter(|relay| relay.custodian).collect();
    // The hash spreads the devices that have nothing else to go by.
    custodians.sort_by_cached_key(|relay| {
        (relay.zone != zone, relay.handshake.unwrap_or(Duration::MAX), Hash::of(&[&device.0, &relay.key.0]))
    });
    custodians
}
