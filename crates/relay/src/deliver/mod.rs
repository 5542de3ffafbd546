//! A bundle's way out, from its recipient's Hello to the receipt:
//!
//! 1. `session` takes the device's frames, `greeting` finds out who it is, and `serving` and `reviews` give it its turns.
//! 2. `directory_sync` and `reminders` bring its grants and its own receipts up to date.
//! 3. `stream` reads its mailbox in `order`, and hands each bundle to the fence with a permit.
//!    If the disk or the thread is behind, a long mailbox waits in `line`, and `load` tells the device so. If all frames
//!    wait, `overload` does. `sending_on` dismisses a device that another custodian would serve sooner.
//!    `cutoffs` keeps bundles that are about to expire from ending each of the device's links.
//!    `fetch` adds the pieces of the files that it asks for, and `leads` bounds what urgent edges gain.
//! 4. `caught_up` says when nothing is missing, by `comparing` the mailbox with the co-custodians.
//!    On a full disk, that may end in a `shortfall`. A delayed device gets `referrals` to custodians that are back.
//! 5. `receipts` frees what it has acknowledged, and tells the co-custodians. `seconding` learns when one has a file's.
//!
//! `lookouts` tells a device that listens elsewhere when its relay has died.

mod beats;
mod caught_up;
mod comparing;
mod cutoffs;
mod directory_sync;
mod farewells;
mod fetch;
mod forgetful;
mod greeting;
mod leads;
mod line;
mod load;
mod lookouts;
mod order;
mod overload;
mod receipts;
mod referrals;
mod reminders;
mod reviews;
mod rewind;
mod rotation;
mod seconding;
mod sending_on;
mod serving;
mod session;
mod shortfall;
mod stranded;
mod stream;
mod twins;

use std::collections::{BTreeMap, VecDeque};

use postern_gate::subjects;
use postern_wire::pb::{self, MeasureKind};
use postern_wire::{BootTime, DeviceId, Entropy, GrantId, IdMap, IdSet, LinkId, RelayId};
use smallvec::SmallVec;

use self::cutoffs::Cutoffs;
use self::farewells::Farewells;
use self::forgetful::Forgetful;
use self::leads::Leads;
use self::line::Line;
use self::load::Load;
use self::lookouts::Lookouts;
use self::overload::Overload;
use self::reviews::Reviews;
use self::seconding::Seconding;
use self::sending_on::SendingOn;
use self::session::Session;
use self::stranded::Stranded;
use crate::custody::Custody;
use crate::effect::Effects;
use crate::evidence::Evidence;
use crate::fence::{Fence, Sockets};
use crate::links::Peers;
use crate::pacing::{Allowances, Debts, Ration};
use crate::proofs::Proofs;
use crate::replicas::Replicas;
use crate::view::View;

#[derive(Default)]
pub(crate) struct Sessions {
    pub(crate) farewells: Farewells,
    all: IdMap<LinkId, Box<Session>>,
    /// Oldest first.
    by_device: IdMap<DeviceId, SmallVec<[LinkId; 2]>>,
    /// Those with something to do at the end of this turn.
    awake: VecDeque<LinkId>,
    reviews: Reviews,
    /// The devices whose last session has ended since the last tick.
    departed: IdSet<DeviceId>,
    /// When each device whose session has ended was last heard.
    last_heard: IdMap<DeviceId, BootTime>,
    debts: Debts,
    cutoffs: Cutoffs,
    idle_receipts: Ration,
    leads: Leads,
    line: Line,
    load: Load,
    lookouts: Lookouts,
    overload: Overload,
    sending_on: SendingOn,
    /// For each peer, and whether it should pass them on. Nobody waits for them, so they go once a tick.
    receipt_copies: BTreeMap<(RelayId, bool), Vec<pb::Acknowledgement>>,
    seconding: Seconding,
    rounds: u64,
    /// When the first round began that waits for a lone survivor's next lease.
    lease_awaited_since: Option<postern_wire::BootTime>,
    forgetful: Forgetful,
    stranded: Stranded,
    /// Handshakes that are not counted against strangers.
    excuses: Allowances,
    raises: Ration,
    /// Bundles, since the boot.
    handed: u64,
    /// At the last tick, with its offset to UTC.
    last_time: Option<(postern_wire::Reading, u64)>,
}

pub(crate) struct Delivering<'a> {
    pub(crate) sessions: &'a mut Sessions,
    pub(crate) proofs: &'a mut Proofs,
    pub(crate) view: View<'a>,
    pub(crate) replicas: &'a Replicas,
    pub(crate) custody: &'a mut Custody,
    pub(crate) peers: &'a Peers,
    pub(crate) fence: &'a mut Fence,
    pub(crate) evidence: &'a mut Evidence,
    pub(crate) entropy: &'a mut Entropy,
    pub(crate) effects: &'a mut Effects,
}

impl Delivering<'_> {
    pub(crate) fn note_cutoff(&mut self, link: LinkId) {
        if let Some((device, _)) = self.sessions.all.get(&link).and_then(|session| session.served()) {
            self.sessions.cutoffs.note(device, self.view.now);
        }
    }

    pub(crate) fn act_on(&mut self, net: &mut Sockets, revocation: &pb::Revocation) {
        for measure in &revocation.measures {
            match measure.kind() {
                MeasureKind::RevokeDevice => {
                    subjects(measure).for_each(|id| self.dismiss_revoked(net, DeviceId(id)))
                }
                MeasureKind::ReleaseQuarantine => {
                    subjects(measure).for_each(|id| self.stream_again(GrantId(id)))
                }
                _ => {}
            }
        }
    }
}
