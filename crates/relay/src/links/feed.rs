//! The link for everything that must not hold a checkpoint up: grants, enrolments and reports.

use std::time::Duration;

use postern_wire::pb::feed_request::Kind as Request;
use postern_wire::{BootTime, LinkId, Message, Release, Service, WireError, pb};

use super::followed::Followed;
use super::lease::{Following, Uplink};
use crate::effect::Effect;
use crate::fence::Sockets;
use crate::route::ServerLink;

const REDIAL_DELAY: Duration = Duration::from_millis(200);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// When a co-custodian falls silent or returns. Until the leader knows, a second fault forces a wait.
const NEWS_INTERVAL: Duration = Duration::from_millis(250);
/// The leader answers every report.
const PATIENCE: Duration = Duration::from_secs(8);
const BULK_BACKLOG_BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Feed {
    link: Option<ServerLink>,
    dial_at: BootTime,
    /// When the last report was made, and how many co-custodians were in touch then.
    reported: Option<(BootTime, usize)>,
    heard_at: BootTime,
    /// The leader's signing key when the link was dialled.
    signer: u32,
    followed: Followed,
    /// The common cards, while the rest of the directory is not complete.
    common: Followed,
    /// How far each has come, while some paper is only in memory.
    reached: Option<(u64, Option<pb::Signed>)>,
    common_reached: Option<u64>,
}

impl Uplink {
    pub(crate) fn has_feed(&self) -> bool {
        self.feed.link.is_some()
    }

    pub(crate) fn is_feed(&self, link: LinkId) -> bool {
        self.feed.link.is_some_and(|feed| feed.id() == link)
    }

    pub(crate) fn heard_on_feed(&mut self, now: BootTime) {
        self.feed.heard_at = now;
    }

    /// Sends what `next` brings for as long as the link keeps up, so that reports wait behind little. That the link has
    /// drained brings the next turn.
    pub(crate) fn fill_feed(&self, net: &mut Sockets, mut next: impl FnMut(usize) -> Option<Request>) {
        while self.feed.link.is_some_and(|link| net.backlog(link.id()) < BULK_BACKLOG_BYTES_MAX)
            && let Some(request) = next(net.frame_budget())
        {
            self.tell_feed(net, request);
        }
    }

    /// Without a feed link the request is lost.
    pub(crate) fn tell_feed(&self, net: &mut Sockets, request: Request) {
        if let Some(link) = self.feed.link {
            net.send(link, &pb::FeedRequest { kind: Some(request) });
        }
    }
}

impl Following<'_> {
    pub(crate) fn tick_feed(&mut self, net: &mut Sockets, in_touch: usize) {
        if !self.uplink.has_feed() {
            return self.dial_feed(net);
        }
        let interval = |earlier| if earlier == in_touch { REPORT_INTERVAL } else { NEWS_INTERVAL };
        if self.uplink.feed.reported.is_some_and(|(at, earlier)| self.view.now < at + interval(earlier)) {
            return;
        }
        self.uplink.feed.reported = Some((self.view.now, in_touch));
        self.effects.push_back(Effect::ReportDue);
        // On a slow link one frame can take longer.
        let last_byte_at = self.uplink.feed.link.and_then(|link| net.heard_at(link.id())).unwrap_or_default();
        if self.view.now - self.uplink.feed.heard_at.max(last_byte_at) > PATIENCE {
            self.reset_feed(net);
        }
    }

    fn dial_feed(&mut self, net: &mut Sockets) {
        let Some(lease) = self.uplink.lease.as_ref().filter(|lease| lease.has_given_lease) else { return };
        if self.view.now < self.uplink.feed.dial_at {
            return;
        }
        let Some(link) = lease.way.dial(net, self.view, self.entropy, Service::Feed) else {
            // Its carrier has left the network.
            return self.leave_lease_giver(net);
        };
        let signer = self.ledger.checkpoint().map_or(0, |signed| signed.signer);
        self.uplink.feed = Feed { link: Some(link), signer, heard_at: self.view.now, ..Feed::default() };
        self.follow(net);
        self.effects.push_back(Effect::FeedOpened);
    }

    /// Under a new signing key it asks for everything again, so that the old key can be retired.
    pub(super) fn follow(&mut self, net: &mut Sockets) {
        let has_all = self.uplink.trust.has_directory_under(self.uplink.feed.signer);
        // A restored authority may have gone back to an older key, and its papers replace those under the newer.
        if !has_all {
            self.uplink.trust.doubt_directory();
        }
        // Those numbers spoke for other partitions.
        (self.uplink.feed.followed, self.uplink.feed.reached) = Default::default();
        let (partitions, after) = self
            .replicas
            .iter()
            .map(|(partition, replica)| (partition, if has_all { replica.directory_through() } else { 0 }))
            .unzip();
        let common_after = if has_all { self.custody.directory().highest_common } else { 0 };
        let follow = pb::Follow { partitions, after, common_after };
        // Until the authority has read a frame on this link, it takes none longer than a stranger's.
        if let Some(link) = self.uplink.feed.link.filter(|_| follow.encoded_len() > net.frame_budget()) {
            net.send(link, &pb::FeedRequest::default());
        }
        self.uplink.tell_feed(net, Request::Follow(follow));
    }

    /// How far a holder of a retired key has said that the directory goes is worth nothing.
    pub(crate) fn fetch_directory_again(&mut self, net: &mut Sockets) {
        self.uplink.trust.doubt_directory();
        self.replicas.doubt_directory();
        self.reset_feed(net);
    }

    pub(super) fn confirm_feed(&mut self, net: &mut Sockets) {
        self.await_directory_saved();
        if let Some(number) = self.uplink.feed.followed.take_saved(self.custody.store().durable()) {
            self.uplink.tell_feed(net, Request::Followed(number));
        }
        if let Some(number) = self.uplink.feed.common.take_saved(self.custody.store().durable()) {
            self.uplink.tell_feed(net, Request::CommonSaved(number));
        }
    }

    pub(crate) fn reset_feed(&mut self, net: &mut Sockets) {
        let Some(link) = self.uplink.feed.link else { return };
        net.reset(link.id());
        self.uplink.feed = Feed { dial_at: self.view.now + REDIAL_DELAY, ..Feed::default() };
        self.effects.push_back(Effect::FeedEnded);
    }

    pub(crate) fn take_directory(&mut self, net: &mut Sockets, news: pb::Feed) -> Result<(), WireError> {
        // An empty feed only shows that the link is alive, and says nothing of the authority's release.
        if news.directory.is_some() && !news.names_earlier_phones {
            tracing::error!("upgrade the authority: it runs a release before {}", Release::FLOOR);
            return Ok(());
        }
        let directory = news.directory.unwrap_or_default();
        let devices = self.custody.mail_mut().adopt(&directory)?;
        self.effects.push_back(Effect::DirectoryChanged(devices));
        if news.common_through > 0 {
            self.uplink.feed.common_reached = Some(news.common_through);
        }
        news.partitions
            .into_iter()
            .for_each(|partition| self.replicas.note_directory(partition, directory.through));
        if directory.through > 0
            && self.replicas.iter().all(|(_, replica)| replica.directory_through() >= directory.through)
        {
            self.uplink.feed.reached = Some((directory.through, news.mark));
            self.uplink.was_fed = true;
            if !self.custody.directory().is_saved() {
                self.uplink.tell_feed(net, Request::FollowedUnsaved(directory.through));
            }
        }
        self.await_directory_saved();
        Ok(())
    }

    fn await_directory_saved(&mut self) {
        if !self.custody.directory().is_saved() {
            return;
        }
        if let Some(number) = self.uplink.feed.common_reached.take() {
            self.uplink.feed.common.await_saved(self.custody, number);
        }
        if let Some((number, mark)) = self.uplink.feed.reached.take() {
            self.uplink.trust.note_directory_under(self.uplink.feed.signer, self.custody);
            self.uplink.feed.followed.reach(self.custody, number, mark);
        }
    }
}
