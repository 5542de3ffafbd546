//! An answer that always doubts is never wrong. So each kind of answer may doubt only in a run with a fault that
//! justifies it, and only so often in a batch.

use postern_wire::BundleId;

use crate::marks::QUICK_SEEDS;
use crate::world::World;
use crate::{Counters, trace};

/// What an application or an operator is told.
#[derive(Clone, Copy)]
pub(crate) enum Answer {
    /// A copy's end, which doubts as `unknown`.
    End,
    /// The same, if it is given back as `in_doubt`.
    Return,
    /// A sent file's end, which doubts as `unknown`.
    FileEnd,
    /// A block, which doubts as *maybe* though the bundle has left no relay.
    Block,
    /// A notice, which doubts if it says *at least*.
    Notice,
    /// A bundle's place in its sender's order, which doubts as `late` or `maybe_late`.
    Turn,
    /// A bundle's time, which doubts as `sent_after`.
    Date,
    /// A bundle or a file in a report, which doubts as *unknown*.
    ReportedFate,
    /// A device's counts in a report, which doubt as *at least*, or as *at most*.
    ReportedLeast,
    ReportedMost,
}

/// What must have struck in a run in which an answer doubts.
enum Cause {
    /// One of these faults or counters.
    Among(&'static [&'static [&'static str]]),
    /// Any fault or drill that stops, cuts off or moves a server, or that restores a phone or lies to a relay.
    AtServers,
    /// [`World::note_end`] has found one.
    OfEachCopy,
}

struct Bound {
    /// The counters of all such answers, and of those that doubt.
    names: [&'static str; 2],
    percent_max: u64,
    cause: Cause,
}

macro_rules! bound {
    ($name:literal, $percent_max:literal, $cause:expr) => {
        Bound {
            names: [concat!("answered: ", $name), concat!("doubted: ", $name)],
            percent_max: $percent_max,
            cause: $cause,
        }
    };
}

const RESTORES: &[&str] = &["a phone was restored"];
const CANCELS: &[&str] = &["bundle cancelled", "earlier bundle or order cancelled", "standby takes over"];
/// After these a phone may not know the time.
const LOST_TIME: &[&str] = &["a phone lost power"];
/// A header names only its parent run, so a recipient cannot tell runs that have expired from a branch.
const EXPIRIES: &[&str] = &["expired"];
const SPARING_SERVERS: &[&str] = &[
    "calls replayed",
    "call held back",
    "signing key rotated",
    "phone killed",
    "phone boots with a wrong clock",
    "phone's disk is nearly full",
    "phone stalls or slows",
    "phone stolen",
    "phone syncs on byte budgets",
    "send repeated under its key",
    "unsent mail sent again",
    "earlier bundle or order cancelled",
    "revocation",
    "grant or renewal",
    "suspension",
    "orders while members move",
    "phone left off the roster",
];

/// In the order of [`Answer`]. Each bound is a little over the worst share that 300 seeds have had. Most shares are high
/// since a run is hardly longer than a clearance, so that one restart leaves all its mail in doubt.
const BOUNDS: [Bound; 10] = [
    bound!("a copy's end", 32, Cause::OfEachCopy),
    bound!("whether a copy may go", 1, Cause::OfEachCopy),
    bound!("a file's end", 34, Cause::OfEachCopy),
    bound!("a cancellation", 85, Cause::Among(&[CANCELS])),
    bound!("a notice's count", 13, Cause::Among(&[RESTORES, EXPIRIES])),
    bound!("a bundle's turn", 3, Cause::Among(&[RESTORES])),
    bound!("a bundle's date", 2, Cause::Among(&[RESTORES, LOST_TIME])),
    bound!("a fate in a report", 42, Cause::AtServers),
    bound!("whether a report has all", 92, Cause::AtServers),
    bound!("whether a report counts once", 10, Cause::AtServers),
];

impl Cause {
    fn has_struck(&self, counters: &Counters) -> bool {
        let has_struck = |fault: &str| count(counters, fault) > 0;
        match self {
            Self::Among(faults) => faults.iter().copied().flatten().any(|it| has_struck(it)),
            Self::OfEachCopy => true,
            Self::AtServers => {
                let mut faults = crate::fault_names().filter(|it| !SPARING_SERVERS.contains(it));
                faults.any(has_struck) || counters.keys().any(|it| it.starts_with("sim: drill"))
            }
        }
    }
}

impl World {
    /// For a sender's `unknown` or `in_doubt`. No fault of a server justifies that of a copy which is still to be delivered.
    pub(crate) fn note_end(&mut self, answer: Answer, (bundle, name): (BundleId, &str), is_doubt: bool) {
        note(answer, is_doubt);
        if is_doubt && !self.has_stopped(bundle, name) {
            self.fail("doubts", format!("{bundle} for {name} is doubted, though nothing has stopped it"));
        }
    }

    fn has_stopped(&self, bundle: BundleId, name: &str) -> bool {
        let sender = self.observer.senders[&bundle];
        let mut recipient = self.observer.device_ids.keys().copied().filter(|it| self.name(*it) == name);
        self.may_have_expired(bundle)
            || self.was_asked_to_cancel(bundle, name)
            || self.may_be_replaced(bundle, name) && Cause::AtServers.has_struck(&trace::counted())
            || self.is_order(bundle)
            || self.was_restored(sender)
            || recipient.any(|it| self.was_restored(it) || self.was_ever_revoked(sender, it))
    }
}

pub(crate) fn note(answer: Answer, is_doubt: bool) {
    let [answered, doubted] = BOUNDS[answer as usize].names;
    trace::count(answered);
    if is_doubt {
        tracing::trace!("{doubted}");
        trace::count(doubted);
    }
}

fn count(counters: &Counters, name: &str) -> u64 {
    counters.get(&format!("sim: {name}")).copied().unwrap_or(0)
}

/// The failures of one run.
pub(crate) fn without_cause(counters: &Counters) -> impl Iterator<Item = String> {
    let is_unjustified = |it: &&Bound| count(counters, it.names[1]) > 0 && !it.cause.has_struck(counters);
    BOUNDS
        .iter()
        .filter(is_unjustified)
        .map(|it| format!("doubts: {}, with no fault that justifies it", it.names[1]))
}

/// The kinds of answer that have doubted too often in a batch of that many seeds.
pub fn too_vague(counters: &Counters, seeds: u64) -> Vec<String> {
    let excess = |Bound { names, percent_max, .. }: &Bound| {
        let [answered, doubted] = names.map(|name| count(counters, name));
        (doubted * 100 > answered * percent_max)
            .then(|| format!("{}, {doubted} times in {answered}, which is over {percent_max}%", names[1]))
    };
    BOUNDS.iter().filter(|_| seeds >= QUICK_SEEDS).filter_map(excess).collect()
}
