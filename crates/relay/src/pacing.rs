//! How much one device may make a relay do. Bundles are not paced here: their limit is a share of the disk.

use std::collections::BTreeSet;
use std::hash::Hash;
use std::time::Duration;

use postern_wire::{BootTime, DeviceId, IdMap, IdSet, Pace};

/// A device may use two million steps a second, and twice that at once.
const STEP_PRICE: Duration = Duration::from_nanos(500);
const DEBT_MAX: Duration = Duration::from_secs(2);
/// A rest pays off this much more than it must, or the device would be heard for one turn at a time.
const REST_MARGIN: Duration = Duration::from_millis(100);
/// Once a ration is used up, each device still gets one at this many times its own interval.
const SCARCITY_FACTOR: u32 = 100;

/// For each device, until when it has paid for what it was given. Those that owe nothing are forgotten.
#[derive(Default)]
pub(crate) struct Allowances<Payer = DeviceId> {
    paid_until: IdMap<Payer, BootTime>,
    tidy_at_count: usize,
}

impl<Payer: Eq + Hash> Allowances<Payer> {
    pub(crate) fn spend(&mut self, device: Payer, pace: Pace, now: BootTime) -> bool {
        pace.spend(self.account(device, now), now)
    }

    fn account(&mut self, device: Payer, now: BootTime) -> &mut BootTime {
        if self.paid_until.len() > self.tidy_at_count {
            self.paid_until.retain(|_, until| *until > now);
            self.tidy_at_count = 2 * self.paid_until.len() + 1_024;
        }
        self.paid_until.entry(device).or_default()
    }
}

/// The paces for one kind of write.
#[derive(Clone, Copy)]
pub(crate) struct Paces {
    pub(crate) each: Pace,
    pub(crate) all: Pace,
}

/// Writes that count against no share of the disk. A crowd that uses up the pace for `all` cannot shut out a
/// device that has written nothing lately.
#[derive(Default)]
pub(crate) struct Ration<Payer = DeviceId> {
    each: Allowances<Payer>,
    all_paid_until: BootTime,
}

impl<Payer: Eq + Hash> Ration<Payer> {
    pub(crate) fn spend(&mut self, device: Payer, Paces { each, all }: Paces, now: BootTime) -> bool {
        if all.next_at(self.all_paid_until) > now {
            return self.each.spend(
                device,
                Pace { interval: each.interval * SCARCITY_FACTOR, burst: 1 },
                now,
            );
        }
        self.each.spend(device, each, now) && all.spend(&mut self.all_paid_until, now)
    }

    /// Gives back some of what the device has spent of its own pace.
    pub(crate) fn refund(&mut self, device: Payer, span: Duration) {
        self.each.paid_until.entry(device).and_modify(|until| until.0 = until.0.saturating_sub(span));
    }
}

/// The [steps](crate::work) that devices have cost. A device that is too far in debt *rests*: the relay reads
/// none of its frames and serves none of its sessions until time has paid off the excess. Nothing is refused or lost.
///
/// For example, a phone with 20,000 edges says Hello over and over. Each Hello makes the relay look at every edge.
/// The first few dozen are answered at once, and later ones as fast as the phone's allowance comes in.
#[derive(Default)]
pub(crate) struct Debts {
    accounts: Allowances,
    resting: IdSet<DeviceId>,
    rests_end: BTreeSet<(BootTime, DeviceId)>,
}

impl Debts {
    pub(crate) fn charge(&mut self, device: DeviceId, steps: u64, now: BootTime) {
        let paid_until = self.accounts.account(device, now);
        *paid_until = now.max(*paid_until) + STEP_PRICE * u32::try_from(steps).unwrap_or(u32::MAX);
        let excess = (*paid_until - now).saturating_sub(DEBT_MAX);
        if !excess.is_zero() && self.resting.insert(device) {
            self.rests_end.insert((now + excess + REST_MARGIN, device));
        }
    }

    pub(crate) fn is_resting(&self, device: DeviceId) -> bool {
        self.resting.contains(&device)
    }

    pub(crate) fn resting(&self) -> usize {
        self.resting.len()
    }

    /// A device whose rest is over.
    pub(crate) fn end_rest(&mut self, now: BootTime) -> Option<DeviceId> {
        self.rests_end.first().filter(|(end, _)| *end <= now)?;
        let (_, device) = self.rests_end.pop_first()?;
        self.resting.remove(&device);
        Some(device)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_gets_little_more_than_the_ration_and_shuts_nobody_out() {
        let pace = |burst| Pace { interval: Duration::from_secs(1), burst };
        let (paces, mut ration, now) =
            (Paces { each: pace(10), all: pace(25) }, Ration::default(), BootTime(Duration::from_secs(99)));
        let given = |device| (0..100).filter(|_| ration.spend(DeviceId([device; 16]), paces, now)).count();
        assert_eq!(Vec::from_iter((0..5).map(given)), [10, 10, 5, 1, 1]);
    }
}
