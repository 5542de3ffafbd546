//! Which parts get each effect.

use postern_wire::pb::feed_request::Kind as FeedRequest;
use postern_wire::pb::to_device::Kind as ToDevice;

use super::Relay;
use crate::effect::Effect;
use crate::fence::Sockets;

impl Relay {
    pub(super) fn pass_on_effects(&mut self, net: &mut Sockets) {
        while let Some(effect) = self.effects.pop_front() {
            self.pass_on(net, effect);
        }
    }

    fn pass_on(&mut self, net: &mut Sockets, effect: Effect) {
        match effect {
            Effect::BundleKept(grant, place) => {
                self.deliver().stream(grant, place);
                self.deliver().note_mail_for_lookout(grant);
                self.wake().bundle_kept(grant, place);
                self.merges.bundle_kept(self.now);
            }
            Effect::ChunkCopied(key) => self.repair().chunk_copied(net, key),
            Effect::Reordered(grant) => self.deliver().reorder(grant),
            Effect::RunVouchedFor(device, grant) => self.sessions.unblock(device, grant),
            Effect::CaughtUp(device) => self.wake().caught_up(device),
            Effect::ReceiptKept { grant, place, recipient, wanted, collector } => {
                self.wake().receipt_kept(recipient);
                self.accepts.receipt_kept(grant, place, wanted, collector);
                if collector != Some(self.identity.id) {
                    self.sessions.remind(recipient, grant, wanted);
                }
            }
            Effect::DirectoryChanged(devices) => {
                for (device, edge) in devices {
                    self.sessions.directory_changed(device, edge);
                    if edge.is_none() {
                        self.repair().card_changed(device);
                    }
                }
            }
            Effect::EdgesDropped => self.accepts.forget_dropped_edges(self.custody.directory()),

            Effect::FellBehind { peer, partition } => {
                self.replicas.fall_behind(self.ledger.view(self.now), peer, partition)
            }
            Effect::CompareMailbox { peer, partition, asker } => {
                self.repair().compare_mailbox(net, peer, partition, asker)
            }
            Effect::MailboxCompared { peer, asker, answer } => {
                self.deliver().mailbox_compared(asker, peer, answer.map(|it| *it))
            }
            Effect::MailboxComplete { device, partition, began } => {
                if let Some(openings) = self.replicas.openings_mut(partition) {
                    openings.mailbox_compared(self.custody.directory(), device, began);
                }
            }

            Effect::Collecting { device, partition, heard_at, waiting } => {
                self.record().seek_clearance(net, (device, partition), heard_at, waiting);
            }
            Effect::ClearanceDue(device) => self.sessions.wake_device(device),
            Effect::CancelAsked(route, cancel) => _ = self.record().open_inquiry(net, route, *cancel),
            Effect::HeaderKept(fence, expires_at) => {
                _ = self.record().fence_for_header(net, *fence, expires_at)
            }
            Effect::CancelAnswered(route, answer) => {
                self.accept().send_to_sender(net, route, ToDevice::CancelAnswer(*answer))
            }
            Effect::GiveUpsAnswered(link, answer) => self.fence.tell(net, link, ToDevice::GiveUps(*answer)),
            Effect::FilesAwaited(device, slips) => self.accept().tell_watchers_of_files(device, &slips),

            Effect::Challenged(link, challenge) => self.uplink.challenges.add(link, challenge),
            Effect::RetirementTold { link, mut hello } => {
                let told = hello.retirement.take().unwrap_or_default();
                let is_genuine = self.apply().take_retirement(net, &told).is_ok();
                self.pass_on_effects(net);
                self.deliver().greet_after_retirement(net, link, &hello, is_genuine);
            }
            Effect::CutOffByExpiry(link) => self.deliver().note_cutoff(link),
            Effect::SessionEnded(link) => {
                self.sessions.remove(link);
                self.accepts.session_ended(link);
            }
            Effect::CallerLeft(link) => {
                self.accepts.caller_left(link);
                self.merges.caller_left(link);
            }
            Effect::PeerReady(peer) => self.repair().peer_ready(peer),
            Effect::PeerRecovered(peer) => self.repair().peer_recovered(peer),
            Effect::PeerRestarted(peer) => self.repair().peer_restarted(peer),
            Effect::PeerOverdue(peer) => self.accept().peer_overdue(net, peer),
            Effect::PeerLost { peer, was_ready } => {
                self.accept().peer_lost(net, peer);
                if was_ready {
                    self.repair().peer_lost(peer);
                    self.wake().peer_lost(peer);
                }
            }

            Effect::LeaseAwaited(moment) => self.uplink.await_lease_after(moment),
            Effect::TellAuthority(request) => self.uplink.tell_feed(net, *request),
            Effect::FeedOpened => self.evidence.testifier().giving.start_over(),
            Effect::FeedEnded => self.deliver().abandon_enrolments(net),
            Effect::ReportDue => self.uplink.tell_feed(net, FeedRequest::Report(self.report(self.now))),

            Effect::RevocationsCut(kept, displaced) => {
                self.evidence.testifier().forget_after(&mut self.custody, kept, displaced)
            }
            Effect::RevocationApplied(revocation) => {
                self.deliver().act_on(net, &revocation);
                self.record().summon(&revocation);
            }
            Effect::MembersChanged => {
                self.peers.drop_strangers(net, self.ledger.view(self.now), &mut self.effects)
            }
            Effect::PlacementChanged { old } => {
                self.repair().take_up_replicas();
                self.take_back_moved(net);
                self.peers.drop_strangers(net, self.ledger.view(self.now), &mut self.effects);
                let layout = self.view().layout;
                let moved: Vec<_> =
                    layout.partitions().map(|it| old.custodians(it) != layout.custodians(it)).collect();
                self.sessions.welcome_again(&|partition| moved.get(partition as usize) == Some(&true));
                self.follow().placement_changed(net, &old);
            }
            Effect::BulletinChanged => self.sessions.welcome_again(&|_| true),
            Effect::SignerChanged | Effect::CardsForgotten => self.follow().reset_feed(net),
            Effect::KeysRetired => self.deliver().dismiss_unlisted(net),
            Effect::DirectoryInDoubt => self.follow().fetch_directory_again(net),
            Effect::LeaseVoided => self.follow().leave_lease_giver(net),
        }
    }
}
