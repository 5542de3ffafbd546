//! What this node has heard from the authority's nodes, itself among them.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_admin::NodeState;
use postern_wire::{BootTime, PublicKey};

/// A node that has not saved what this one had so long ago is no help to a majority.
const LAG_MAX: Duration = Duration::from_secs(5);

/// A node may have been restarted since an older answer.
const UPTIME_AGE_MAX: Duration = Duration::from_secs(5);

/// A node's answer to a probe.
pub struct NodeNews {
    /// Empty from release 0.1.0.
    pub version: String,
    /// The index of the last log entry on its disk. Absent until it has caught up after its start.
    pub saved: Option<u64>,
    /// The voters that do not answer its own probes.
    pub misses: Vec<PublicKey>,
}

#[derive(Default)]
pub(crate) struct Nodes {
    known: BTreeMap<PublicKey, Known>,
    /// For how long each node's process had been running, and when that was heard.
    uptimes: BTreeMap<PublicKey, (Duration, BootTime)>,
    pub sync_times: BTreeMap<PublicKey, Duration>,
    last_bytes: BTreeMap<PublicKey, Option<u64>>,
}

struct Known {
    state: NodeState,
    version: String,
    /// What the other lacks of this node's log, and what this node lacks of the other's.
    owes: Debt,
    is_owed: Debt,
    /// Since when it has not reached each of these.
    misses: BTreeMap<PublicKey, BootTime>,
    heard_at: BootTime,
}

/// An index that one node had saved at some time, and that the other has yet to reach.
struct Debt {
    index: u64,
    since: BootTime,
}

impl Debt {
    fn update(&mut self, debtor: Option<u64>, creditor: u64, now: BootTime) {
        // The creditor's log may have been cut back.
        self.index = self.index.min(creditor);
        if debtor >= Some(self.index) {
            *self = Self { index: creditor, since: now };
        }
    }
}

impl Nodes {
    pub(crate) fn hear(&mut self, node: PublicKey, news: Option<NodeNews>, own_saved: u64, now: BootTime) {
        let new = || {
            let [owes, is_owed] = [0; 2].map(|index| Debt { index, since: now });
            let (version, misses) = Default::default();
            Known { state: NodeState::Unknown, version, owes, is_owed, misses, heard_at: now }
        };
        let known = self.known.entry(node).or_insert_with(new);
        let Some(NodeNews { version, saved, misses }) = news else { return known.state = NodeState::Silent };
        known.owes.update(saved, own_saved, now);
        known.is_owed.update(Some(own_saved), saved.unwrap_or(0), now);
        let since = |other| known.misses.get(&other).filter(|_| known.state == NodeState::Following);
        known.misses = misses.into_iter().map(|other| (other, *since(other).unwrap_or(&now))).collect();
        known.heard_at = now;
        let was_away = known.state != NodeState::Following;
        let keeps_up = saved.is_some() && now - known.owes.since < LAG_MAX;
        known.state = if keeps_up { NodeState::Following } else { NodeState::Behind };
        known.version = version;
        // A node that was away is missed by the others until they next ask, and that is no fault of the way between them.
        if was_away {
            self.known.values_mut().for_each(|other| _ = other.misses.remove(&node));
        }
    }

    /// A leader goes on with its followers' majority when its own disk has stopped.
    pub(crate) fn is_own_disk_behind(&self) -> bool {
        self.following().any(|(_, it)| it.heard_at - it.is_owed.since >= LAG_MAX)
    }

    /// Two followers of which the first does not reach the second. They could elect nobody without this node.
    pub(crate) fn apart(&self, is_member: impl Fn(PublicKey) -> bool) -> Option<(PublicKey, PublicKey)> {
        let members = || self.following().filter(|(key, _)| is_member(*key));
        members().find_map(|(one, known)| {
            let is_missed =
                |other| known.misses.get(&other).is_some_and(|it| known.heard_at - *it >= LAG_MAX);
            members().find(|(other, _)| is_missed(*other)).map(|(other, _)| (one, other))
        })
    }

    fn following(&self) -> impl Iterator<Item = (PublicKey, &Known)> {
        self.known.iter().filter(|(_, it)| it.state == NodeState::Following).map(|(key, it)| (*key, it))
    }

    pub(crate) fn hear_uptime(&mut self, node: PublicKey, uptime: Duration, now: BootTime) {
        self.uptimes.insert(node, (uptime, now));
    }

    pub(crate) fn hear_disk(&mut self, node: PublicKey, last_bytes: Option<u64>) {
        self.last_bytes.insert(node, last_bytes);
    }

    /// Requests can come faster than probes.
    pub(crate) fn note_logged(&mut self, bytes: usize) {
        self.last_bytes.values_mut().flatten().for_each(|left| *left = left.saturating_sub(bytes as u64));
    }

    /// By how much its log can still grow, if it runs on a full disk.
    pub(crate) fn last_bytes(&self, node: PublicKey) -> Option<u64> {
        self.last_bytes.get(&node)?.filter(|_| self.describe(node).0 != NodeState::Silent)
    }

    /// How many nodes are known to have been running for that long.
    pub(crate) fn running_for(&self, span: Duration, now: BootTime) -> usize {
        let ages = self.uptimes.values().map(|(uptime, heard)| (*uptime, now - *heard));
        ages.filter(|(uptime, age)| *age <= UPTIME_AGE_MAX && *uptime + *age >= span).count()
    }

    /// As a follower, and its version.
    pub(crate) fn describe(&self, node: PublicKey) -> (NodeState, Option<String>) {
        self.known.get(&node).map_or((NodeState::Unknown, None), |known| {
            (known.state, Some(known.version.clone()).filter(|version| !version.is_empty()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_answers_but_saves_nothing_is_behind() {
        let (mut nodes, node) = (Nodes::default(), PublicKey::default());
        let mut hear = |second: u64, saved| {
            let news = NodeNews { version: String::new(), saved: Some(saved), misses: Vec::new() };
            nodes.hear(node, Some(news), 2 * second, BootTime(Duration::from_secs(second)));
            nodes.describe(node).0
        };
        assert!((1..20).all(|second| hear(second, 2 * second - 1) == NodeState::Following));
        assert_eq!(hear(30, 37), NodeState::Behind);
        assert_eq!(hear(31, 61), NodeState::Following);
    }

    fn at(second: u64) -> BootTime {
        BootTime(Duration::from_secs(second))
    }

    fn news(saved: u64, misses: &[PublicKey]) -> Option<NodeNews> {
        Some(NodeNews { version: String::new(), saved: Some(saved), misses: misses.to_vec() })
    }

    #[test]
    fn a_leader_that_saves_less_than_its_follower_for_long_is_behind() {
        let mut nodes = Nodes::default();
        let mut hear = |second, own_saved| {
            nodes.hear(PublicKey::default(), news(2 * second, &[]), own_saved, at(second));
            nodes.is_own_disk_behind()
        };
        assert!((1..20).all(|second| !hear(second, 2 * second - 1)));
        assert_eq!([hear(22, 37), hear(25, 37), hear(26, 52)], [false, true, false]);
    }

    #[test]
    fn followers_are_apart_only_if_both_have_answered_the_leader_meanwhile() {
        let (mut nodes, [one, other]) = (Nodes::default(), [1, 2].map(|it| PublicKey([it; 32])));
        let mut hear = |second, is_up: bool| {
            nodes.hear(one, news(0, &[other]), 0, at(second));
            nodes.hear(other, news(0, &[]).filter(|_| is_up), 0, at(second));
            nodes.apart(|_| true)
        };
        assert!((0..20).all(|second| hear(second, second > 15).is_none()));
        assert_eq!(hear(23, true), Some((one, other)));
    }
}
