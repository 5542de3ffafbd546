//! The link for everything that must not hold a checkpoint up: grants, enrolments and reports.

use std::time::Duration;

use postern_wire::pb::feed_reply::Kind as Reply;
use postern_wire::pb::feed_request::Kind as Request;
use postern_wire::{BootTime, GrantId, LinkId, Network, PublicKey, Service, WireError, pb};

use super::followed::Followed;
use crate::Relay;
use crate::relay::send;

const REDIAL_DELAY: Duration = Duration::from_millis(200);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The leader answers every report.
const PATIENCE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Feed {
    pub(super) link: Option<LinkId>,
    dial_at: BootTime,
    report_at: BootTime,
    heard_at: BootTime,
    /// The leader's signing key when the link was dialled.
    signer: u32,
    followed: Followed,
    /// The common cards, while the rest of the directory is not complete.
    common: Followed,
}

impl Relay {
    /// Returns whether there is a feed link.
    pub(crate) fn tell_feed(&self, net: &mut dyn Network, request: Request) -> bool {
        self.uplink.feed.link.map(|link| send(net, link, &pb::FeedRequest { kind: Some(request) })).is_some()
    }

    pub(crate) fn tick_feed(&mut self, net: &mut dyn Network) {
        let Some(link) = self.uplink.feed.link else { return self.dial_feed(net) };
        if self.now < self.uplink.feed.report_at {
            return;
        }
        self.uplink.feed.report_at = self.now + REPORT_INTERVAL;
        self.tell_feed(net, Request::Report(self.report(self.now)));
        if self.now - self.uplink.feed.heard_at > PATIENCE {
            self.drop_link(net, link);
        }
    }

    /// Whether the partition's grants have reached the number that the checkpoint names.
    pub(crate) fn has_current_directory(&self, partition: postern_wire::Partition) -> bool {
        let named = self.gate.lease().map_or(u64::MAX, |lease| lease.checkpoint().directory);
        self.shares.get(partition).is_some_and(|share| share.directory_through >= named)
    }

    fn dial_feed(&mut self, net: &mut dyn Network) {
        let Some(lease) = self.uplink.lease.as_ref().filter(|lease| lease.has_given_lease) else { return };
        if self.now < self.uplink.feed.dial_at {
            return;
        }
        let link = net.dial(Service::Feed, &lease.leader.address, PublicKey::parse(&lease.leader.key).ok());
        let signer = self.ledger.checkpoint.as_ref().map_or(0, |(_, signed)| signed.signer);
        self.uplink.feed = Feed { link: Some(link), signer, heard_at: self.now, ..Feed::default() };
        self.follow(net);
        for testimony in self.evidence.witness.given() {
            self.tell_feed(net, Request::Testimony(testimony.clone()));
        }
    }

    /// Under a new signing key it asks for everything again, so that the old key can be retired.
    pub(super) fn follow(&mut self, net: &mut dyn Network) {
        let has_all = self.uplink.trust.has_directory_under(self.uplink.feed.signer);
        // Those numbers spoke for other partitions.
        self.uplink.feed.followed = Followed::default();
        let (partitions, after) = self
            .shares
            .iter()
            .map(|(partition, share)| (partition, if has_all { share.directory_through } else { 0 }))
            .unzip();
        let common_after = if has_all { self.custody.directory.highest_common } else { 0 };
        self.tell_feed(net, Request::Follow(pb::Follow { partitions, after, common_after }));
    }

    /// How far a holder of a retired key has said that the directory goes is worth nothing.
    pub(super) fn fetch_directory_again(&mut self, net: &mut dyn Network) {
        self.uplink.trust.doubt_directory();
        for partition in self.layout.partitions() {
            self.shares.get_mut(partition).into_iter().for_each(|share| share.directory_through = 0);
        }
        if let Some(link) = self.uplink.feed.link {
            self.drop_link(net, link);
        }
    }

    pub(super) fn confirm_feed(&mut self, net: &mut dyn Network) {
        if let Some(number) = self.uplink.feed.followed.take_saved(self.custody.store.durable()) {
            self.tell_feed(net, Request::Followed(number));
        }
        if let Some(number) = self.uplink.feed.common.take_saved(self.custody.store.durable()) {
            self.tell_feed(net, Request::CommonSaved(number));
        }
    }

    pub(super) fn feed_ended(&mut self, net: &mut dyn Network) {
        self.uplink.feed = Feed { dial_at: self.now + REDIAL_DELAY, ..Feed::default() };
        self.abandon_enrolments(net);
    }

    pub(crate) fn feed_reply(
        &mut self,
        net: &mut dyn Network,
        reply: pb::FeedReply,
    ) -> Result<(), WireError> {
        self.uplink.feed.heard_at = self.now;
        match reply.kind {
            Some(Reply::Feed(pb::Feed { directory, partitions, common_through })) => {
                let directory = directory.unwrap_or_default();
                self.adopt_directory(&directory)?;
                if common_through > 0 {
                    self.uplink.feed.common.await_saved(&mut self.custody, common_through);
                }
                for partition in partitions {
                    if let Some(share) = self.shares.get_mut(partition) {
                        share.directory_through = share.directory_through.max(directory.through);
                    }
                }
                if directory.through > 0
                    && self.shares.iter().all(|(_, share)| share.directory_through >= directory.through)
                {
                    self.uplink.trust.note_directory_under(self.uplink.feed.signer, &mut self.custody.store);
                    self.uplink.feed.followed.reach(&mut self.custody, directory.through);
                }
            }
            Some(Reply::Enrolled(enrolled)) => self.enrolled(net, enrolled),
            Some(Reply::Inspect(pb::Inspect { request, grants })) => {
                let edges =
                    grants.iter().filter_map(|grant| self.edge_report(GrantId::parse(grant).ok()?)).collect();
                self.tell_feed(net, Request::Inspection(pb::Inspection { request, edges }));
            }
            Some(Reply::Cleared(clear)) => self.take_cleared(None, &clear)?,
            Some(Reply::Elsewhere(_)) => {
                return Err(WireError::Malformed("feed from a node that does not lead"));
            }
            None => {}
        }
        Ok(())
    }

    pub(crate) fn adopt_directory(&mut self, news: &pb::Directory) -> Result<(), WireError> {
        for device in self.custody.directory.adopt(&mut self.custody.store, news)? {
            self.sessions.directory_changed(device);
        }
        Ok(())
    }
}
