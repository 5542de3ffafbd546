//! Feed links: the directory goes out, and reports, enrolments and testimony come in.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use postern_wire::pb::feed_reply::Kind as ReplyKind;
use postern_wire::pb::feed_request::Kind;
use postern_wire::{BootTime, GrantId, LinkId, Message, Network, Partition, PublicKey, RelayId, Service, pb};

use super::follower::Follower;
use super::holders::Holders;
use super::leases::Leases;
use super::signatures::Signatures;
use super::tracker::RelayTracker;
use super::turn::Turn;
use crate::state::{State, relay_id};

/// How long an answer waits for the slowest custodians to have the cards or grants that it speaks of.
pub(super) const FOLLOW_WAIT: Duration = Duration::from_secs(1);
/// About 4 ms of work, after which checkpoints get their turn.
const COST_A_POLL: usize = 4_000;
const BACKLOG_MAX: usize = 1 << 20;
/// Changes are gathered for this long, and longer with many relays, since each relay hears of each.
const SPACING: Duration = Duration::from_millis(5);
const SPACING_A_RELAY: Duration = Duration::from_micros(100);
/// A relay that has sent nothing for this long is not waited for.
const SILENT: Duration = Duration::from_millis(2_500);
const INSPECTION_KEPT: Duration = Duration::from_secs(10);
/// What a relay says of one edge, at most.
const EDGE_REPORT_BYTES: usize = 112;

pub(super) fn send(net: &mut dyn Network, link: LinkId, kind: ReplyKind) {
    net.send(link, &pb::FeedReply { kind: Some(kind) }.encode_to_vec());
}

struct FeedLink {
    relay: RelayId,
    /// The signing key when it was opened, under which papers may be on their way.
    signer: u32,
    /// The latest skip of directory numbers that it has been told of.
    skip_told: u64,
    follower: Option<Follower>,
    followed: u64,
    followed_unsaved: u64,
    common_saved: u64,
    heard_at: BootTime,
    rests_until: BootTime,
}

impl FeedLink {
    fn is_custodian_in_reach(&self, now: BootTime) -> bool {
        self.follower.as_ref().is_some_and(Follower::has_partitions) && now - self.heard_at < SILENT
    }

    fn received(&self) -> u64 {
        self.followed.max(self.followed_unsaved)
    }
}

struct Inspection {
    link: LinkId,
    asked_at: BootTime,
    /// The frames of the question that have no answer yet.
    unanswered: usize,
    answer: pb::Inspection,
}

#[derive(Default)]
pub(super) struct Feeds {
    links: BTreeMap<LinkId, FeedLink>,
    signatures: Signatures,
    /// Links take turns, starting after this one.
    last_fed: Option<LinkId>,
    /// The directory number that every link had been sent, when last they all had.
    all_sent: Option<u64>,
    /// The highest result of [`Self::received_in_two_zones`], so that no answer is taken back when a link ends.
    in_two_zones: Cell<u64>,
    inspections: BTreeMap<u64, Inspection>,
    inspections_asked: u64,
}

impl Feeds {
    /// Returns a request that needs the log, and whose it is.
    pub(super) fn frame(
        &mut self,
        turn: &mut Turn,
        tracker: &mut RelayTracker,
        link: LinkId,
        key: PublicKey,
        frame: Bytes,
    ) -> Option<(RelayId, Kind)> {
        let known = self.links.get(&link).map(|feed| feed.relay);
        // Whether an unknown relay is refused for good is for its lease link to find out.
        let Some(relay) = known.or_else(|| turn.state.roster.by_key(key)) else {
            turn.refuse(link, Service::Feed, "");
            return None;
        };
        if let Some(refusal) = turn.state.roster.refusal(relay) {
            turn.refuse(link, Service::Feed, refusal);
            return None;
        }
        if known.is_none() {
            turn.net.trust(link);
            self.links.extract_if(..link, |_, old| old.relay == relay).for_each(|(old, _)| turn.end(old));
        }
        let now = turn.now;
        let fresh = FeedLink {
            relay,
            signer: turn.state.keys.epoch(),
            skip_told: 0,
            follower: None,
            followed: 0,
            followed_unsaved: 0,
            common_saved: 0,
            heard_at: now,
            rests_until: now,
        };
        let feed = self.links.entry(link).or_insert(fresh);
        feed.heard_at = now;
        tracker.hear(relay, now);
        // A copy, since parts of the frame are kept, and it pins the link's whole read buffer.
        match pb::FeedRequest::decode(&frame[..]).map(|request| request.kind) {
            Ok(Some(Kind::Follow(follow))) => {
                (feed.follower, feed.followed, feed.followed_unsaved) =
                    (Follower::new(turn.state, &follow, feed.follower.take()), 0, 0);
                self.all_sent = None;
                if feed.follower.is_none() {
                    turn.end(link);
                }
            }
            Ok(Some(Kind::Followed(number))) => feed.followed = number,
            Ok(Some(Kind::FollowedUnsaved(number))) => feed.followed_unsaved = number,
            Ok(Some(Kind::CommonSaved(number))) => feed.common_saved = number,
            Ok(Some(Kind::Report(mut report))) => {
                report.signer_saved = report.signer_saved.min(feed.signer);
                tracker.take_report(relay, report, now);
                // Lets the relay tell a quiet link from a dead one.
                send(turn.net, link, ReplyKind::Feed(pb::Feed::default()));
            }
            Ok(Some(Kind::Inspection(answer))) => {
                if let Some(asked) =
                    self.inspections.get_mut(&answer.request).filter(|asked| asked.link == link)
                {
                    asked.unanswered = asked.unanswered.saturating_sub(1);
                    asked.answer.edges.extend(answer.edges);
                    asked.answer.sighting = answer.sighting;
                }
            }
            Ok(Some(request)) => return Some((relay, request)),
            Ok(None) => {}
            Err(_) => turn.end(link),
        }
        None
    }

    pub(super) fn forget(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    /// The directory number that every custodian in reach has saved.
    pub(super) fn followed_by_all(&self, now: BootTime) -> u64 {
        let in_reach = self.links.values().filter(|feed| feed.is_custodian_in_reach(now));
        in_reach.map(|feed| feed.followed).min().unwrap_or(u64::MAX)
    }

    /// Grows for as long as any relay gets nearer to that directory number. Only one that reads is sent more.
    pub(super) fn sum_sent(&self, number: u64) -> u128 {
        let followers = self.links.values().filter_map(|feed| feed.follower.as_ref());
        followers.map(|it| u128::from(it.sent_through().min(number))).sum()
    }

    pub(super) fn followed_by_most(&self, state: &State) -> u64 {
        let followed: BTreeMap<_, _> = self.links.values().map(|feed| (feed.relay, feed.followed)).collect();
        state.roster.majority_reached(|relay| followed.get(&relay).copied().unwrap_or(0))
    }

    /// The directory number that most relays have had, saved or not, and all custodians in reach but for one zone's.
    pub(super) fn received_in_two_zones(&self, state: &State, now: BootTime) -> u64 {
        let mut by_zone = BTreeMap::new();
        for feed in self.links.values().filter(|feed| feed.is_custodian_in_reach(now)) {
            let zone = state.roster.relays.get(&feed.relay).map(|relay| &relay.zone);
            let least = by_zone.entry(zone).or_insert(u64::MAX);
            *least = feed.received().min(*least);
        }
        let mut zones = Vec::from_iter(by_zone.into_values());
        zones.sort_unstable();
        let received: BTreeMap<_, _> = self.links.values().map(|it| (it.relay, it.received())).collect();
        let by_most = state.roster.majority_reached(|relay| received.get(&relay).copied().unwrap_or(0));
        let by_all = zones.get(1).or(zones.first()).copied().unwrap_or(u64::MAX);
        let reached = by_most.min(by_all).min(state.directory.number());
        self.in_two_zones.update(|earlier| earlier.max(reached));
        self.in_two_zones.get()
    }

    /// Tells whether a partition's changes up to a number would outlast the loss of the authority's data.
    pub(super) fn confirmations<'a>(&'a self, state: &'a State) -> impl Fn(Partition, u64) -> bool + 'a {
        let feeds: BTreeMap<_, _> = self.links.values().map(|feed| (feed.relay, feed)).collect();
        let known_to_most = self.followed_by_most(state);
        move |partition, number| {
            let custodians = state.roster.custodians(partition).filter_map(|card| feeds.get(&relay_id(card)));
            let saved = custodians.filter(|feed| {
                feed.followed >= number && feed.follower.as_ref().is_some_and(|it| it.follows(partition))
            });
            // Before the first placement there is nobody to ask.
            state.roster.placed.is_none() || (saved.count() >= 2 && known_to_most >= number)
        }
    }

    /// Whether most relays have saved the common cards up to that number, so that any hearing brings them back.
    pub(super) fn has_common_cards(&self, state: &State, number: u64) -> bool {
        let saved = self.links.values().map(|feed| (feed.relay, feed.followed.max(feed.common_saved)));
        let saved: BTreeMap<_, _> = saved.collect();
        state.roster.majority_reached(|relay| saved.get(&relay).copied().unwrap_or(0)) >= number
    }

    /// A relay is fed only once it has saved the revocation with the number `hold`.
    pub(super) fn pump(&mut self, turn: &mut Turn, leases: &Leases, holders: &Holders, hold: u64) {
        let (state, now) = (turn.state, turn.now);
        if self.all_sent == Some(state.directory.number()) {
            return;
        }
        let spacing = SPACING.max(SPACING_A_RELAY * self.links.len() as u32);
        let split = self.last_fed.map_or(Bound::Unbounded, Bound::Excluded);
        let later = self.links.range((split, Bound::Unbounded));
        let is_behind =
            |feed: &FeedLink| feed.follower.as_ref().is_some_and(|follower| !follower.is_current(state));
        let in_turn = later.chain(&self.links).take(self.links.len());
        let behind: Vec<_> = in_turn.filter(|(_, feed)| is_behind(feed)).map(|(link, _)| *link).collect();
        self.all_sent = behind.is_empty().then_some(state.directory.number());
        if behind.is_empty() {
            return self.signatures.forget_all();
        }
        self.signatures.cost = 0;
        let leaving = state.revocations.pending_rearrangement().unwrap_or(0).max(hold);
        for link in behind {
            let Some(FeedLink { relay, follower: Some(follower), rests_until, skip_told, .. }) =
                self.links.get_mut(&link)
            else {
                continue;
            };
            // Until its Hello is heard, new numbers would hide any lost ones that the relay holds.
            if !leases.has_served(*relay) || turn.net.backlog(link) > BACKLOG_MAX {
                continue;
            }
            if let Some(refusal) = state.roster.refusal(*relay) {
                turn.refuse(link, Service::Feed, refusal);
            } else if holders.saved(*relay).revocation < leaving {
                // If a restore found a leaver's card without her leaving, a repeat would find nothing to do.
                continue;
            } else if now < *rests_until {
                turn.wake_at(*rests_until);
            } else {
                if std::mem::replace(skip_told, state.directory.numbers().last_skip()) != *skip_told {
                    send(turn.net, link, ReplyKind::Given(state.directory.numbers().given()));
                }
                send(
                    turn.net,
                    link,
                    ReplyKind::Feed(follower.next(state, &mut self.signatures, COST_A_POLL)),
                );
                *rests_until = if follower.is_current(state) { now + spacing } else { now };
                self.last_fed = Some(link);
                if self.signatures.cost >= COST_A_POLL {
                    return turn.wake_at(now);
                }
            }
        }
    }

    /// Asks a relay about edges, if it is in reach. Look for the answer with [`Self::take_inspection`].
    pub(super) fn inspect(
        &mut self,
        turn: &mut Turn,
        relay: RelayId,
        grants: &[GrantId],
        counts: &pb::Inspect,
    ) -> Option<u64> {
        let now = turn.now;
        self.inspections.retain(|_, asked| now - asked.asked_at < INSPECTION_KEPT);
        let (&link, _) =
            self.links.iter().find(|(_, feed)| feed.relay == relay && now - feed.heard_at < SILENT)?;
        self.inspections_asked += 1;
        let request = self.inspections_asked;
        let mut parts = Vec::from_iter(grants.chunks(turn.net.frame_budget().div_ceil(EDGE_REPORT_BYTES)));
        parts.extend((parts.is_empty() && !counts.device.is_empty()).then_some(grants));
        self.inspections.insert(
            request,
            Inspection { link, asked_at: now, unanswered: parts.len(), answer: Default::default() },
        );
        for part in parts {
            let grants = part.iter().map(|grant| grant.to_bytes()).collect();
            send(turn.net, link, ReplyKind::Inspect(pb::Inspect { request, grants, ..counts.clone() }));
        }
        Some(request)
    }

    pub(super) fn take_inspection(&mut self, request: u64) -> Option<pb::Inspection> {
        self.inspections.get(&request).filter(|asked| asked.unanswered == 0)?;
        self.inspections.remove(&request).map(|asked| asked.answer)
    }
}
