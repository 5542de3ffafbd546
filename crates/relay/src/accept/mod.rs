//! A bundle's way in, from its sender's frame to the answer:
//!
//! 1. `forward` takes it to a custodian of the recipient, and `uploads` keeps a long body to one.
//! 2. `admit` says whether it may go to the disk, `grounds` why an order may, and `outages` calls back those who found no second zone.
//! 3. `keep` stores it there, and copies it to the co-custodians, unless `third_copy` holds one back. `transit` paces long bodies
//!    and backlogs, and `slowing` their senders.
//! 4. `copies` is their side: they store it, and signal when it is fsynced. `vouch` rides along.
//! 5. `quorum` counts the zones that have it, and times each one's `pace`.
//! 6. `answers` tells the sender, and later brings it the receipts that `watchers` picks. `watch` asks for those of earlier links,
//!    and `gaps` for its word on a bundle that is missing.

mod admit;
mod answers;
mod awaited;
mod copies;
mod forward;
mod gaps;
mod grounds;
mod keep;
mod outages;
mod pace;
mod quorum;
mod slowing;
mod third_copy;
mod transit;
mod uploads;
mod vouch;
mod watch;
mod watchers;
mod whole_files;

use std::collections::BTreeSet;

use postern_wire::{BootTime, GrantId, IdMap, IdSet, LinkId, Place, RelayId};

use self::answers::Senders;
use self::copies::Signals;
use self::outages::Outages;
use self::quorum::Quorum;
use self::slowing::Slowed;
use self::third_copy::ThirdCopies;
use self::uploads::Uploads;
use self::watchers::Watcher;
use crate::custody::{Custody, Directory, Edge, Wanted};
use crate::effect::Effects;
use crate::fence::{Fence, Sockets};
use crate::links::Peers;
use crate::pacing::Ration;
use crate::replicas::Replicas;
use crate::route::ServerLink;
use crate::view::View;
use crate::work::Slice;

#[derive(Default)]
pub(crate) struct Accepts {
    /// For each peer, the sessions whose frames its link has carried.
    forwarded: IdMap<RelayId, IdSet<LinkId>>,
    uploads: Uploads,
    slowed: Slowed,
    review_links_at: BootTime,
    is_crowded: bool,
    third_copies: ThirdCopies,
    signals: IdMap<ServerLink, Signals>,
    /// Those of them with copies that have had no signal. A turn looks at no others.
    owed_signals: Vec<ServerLink>,
    quorum: Quorum,
    senders: Senders,
    ends: IdMap<GrantId, Ends>,
    /// What the present frame may spend on choosing receipts for a byte budget. Past that, its sender gets them all.
    choosing: Slice,
    /// The edges whose slips have been gone through for the present frame, which may name one any number of times.
    searched: BTreeSet<GrantId>,
    /// Whether this turn has added up a recipient's [unfinished files](whole_files).
    has_weighed_files: bool,
    words: Ration,
    outages: Outages,
    refusals: grounds::Refusals,
}

/// Where an edge's two devices have last been seen.
#[derive(Default)]
struct Ends {
    watcher: Option<Watcher>,
    /// The custodian through which the recipient has just been collecting.
    collector: Option<RelayId>,
}

pub(crate) struct Accepting<'a> {
    pub(crate) accepts: &'a mut Accepts,
    pub(crate) view: View<'a>,
    pub(crate) replicas: &'a mut Replicas,
    pub(crate) custody: &'a mut Custody,
    pub(crate) peers: &'a mut Peers,
    pub(crate) fence: &'a mut Fence,
    pub(crate) effects: &'a mut Effects,
}

impl Accepts {
    /// How many envelopes this boot has answered as stored.
    pub(crate) fn stored(&self) -> u64 {
        self.quorum.stored()
    }

    pub(crate) fn note_crowd(&mut self, is_crowded: bool) {
        self.is_crowded = is_crowded;
    }

    pub(crate) fn warm(&self, edges: &[&Edge]) {
        edges.iter().filter_map(|edge| self.ends.get(&edge.id())).for_each(postern_sys::prefetch);
    }

    pub(crate) fn receipt_kept(
        &mut self,
        grant: GrantId,
        place: Place,
        wanted: Wanted,
        collector: Option<RelayId>,
    ) {
        let ends = if collector.is_some() {
            Some(self.ends.entry(grant).or_default())
        } else {
            self.ends.get_mut(&grant)
        };
        let Some(ends) = ends else { return };
        ends.collector = collector;
        if let Some(watcher) = &mut ends.watcher {
            watcher.offer(&mut self.senders, grant, place, wanted);
        }
    }

    fn begin_frame(&mut self, choosing: Slice) {
        self.choosing = choosing;
        self.searched.clear();
        self.has_weighed_files = false;
    }

    pub(crate) fn session_ended(&mut self, session: LinkId) {
        self.senders.forget(session);
        self.uploads.forget(session);
    }

    pub(crate) fn caller_left(&mut self, link: ServerLink) {
        self.signals.remove(&link);
    }

    pub(crate) fn forget_dropped_edges(&mut self, directory: &Directory) {
        self.ends.retain(|grant, _| directory.edge(*grant).is_some());
    }
}

impl Accepting<'_> {
    pub(crate) fn peer_lost(&mut self, net: &mut Sockets, peer: RelayId) {
        self.accepts.quorum.give_up_on(peer, &mut self.accepts.senders);
        self.ask_to_resubmit(net, peer);
    }
}
