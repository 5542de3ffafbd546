//! Brings a device that has failed over back to its own zone. Until then, each send and each
//! delivery crosses to another region and back.

use std::time::Duration;

use postern_wire::{BootTime, LinkId, Network};

use super::link::Link;
use super::route::Target;
use crate::Delay;
use crate::directory::Directory;
use crate::parts::Parts;
use crate::records::Relay;
use crate::timing::backoff;

const PAUSE_MIN: Duration = Duration::from_secs(20);
const PAUSE_MAX: Duration = Duration::from_secs(120);
/// A smaller difference between handshakes is not worth another link.
const GAIN_MIN: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Homing {
    step: Step,
    tries: u32,
    dialled: Option<LinkId>,
}

#[derive(Default, Clone, Copy, PartialEq)]
enum Step {
    #[default]
    Idle,
    Pausing(BootTime),
    /// The custodian that failed may have been replaced, so the serving relay is asked for them first.
    Asking,
    Ready,
}

impl Homing {
    /// Returns when to be called again.
    pub(super) fn pump(&mut self, parts: &mut Parts, serving: &mut Link) -> Option<BootTime> {
        match self.step {
            _ if nearer_custodian(&parts.directory, serving).is_none() => {
                self.step = Step::Idle;
                if !serving.is_awaiting() && serving.synced && serving.trouble(parts).is_none() {
                    self.tries = 0;
                }
            }
            Step::Idle => {
                self.step = Step::Pausing(
                    parts.tx.now + backoff(&mut parts.tx.entropy, PAUSE_MIN, PAUSE_MAX, self.tries),
                );
                self.tries = self.tries.saturating_add(1);
            }
            Step::Pausing(until) if until <= parts.tx.now => {
                (self.step, serving.wants_welcome) = (Step::Asking, true)
            }
            Step::Pausing(_) | Step::Asking | Step::Ready => {}
        }
        if let Step::Pausing(until) = self.step { Some(until) } else { None }
    }

    /// Also one from another relay that takes over, or the answer would be awaited for ever.
    pub(super) fn take_welcome(&mut self) {
        if self.step == Step::Asking {
            self.step = Step::Ready;
        }
    }

    /// Waits for a backlog or an upload to end, since a change of links repeats what is under way.
    pub(super) fn dial(&mut self, parts: &mut Parts, net: &mut dyn Network, serving: &Link) -> Option<Link> {
        let is_collecting = serving.collector.is_some() && serving.delay() == Some(Delay::Collecting);
        if self.step != Step::Ready || is_collecting || !serving.uplink.has_room() {
            return None;
        }
        let home = nearer_custodian(&parts.directory, serving)?;
        let target = Target { address: home.address.clone(), key: Some(home.key) };
        let id = super::pass::dial(&mut parts.tx, net, &target);
        (self.step, self.dialled) = (Step::Idle, Some(id));
        Some(Link::new(id, target, parts.tx.now))
    }

    /// Whether this is its own dial, and has turned out slower than the link that serves.
    pub(super) fn is_no_gain(&self, link: &Link, serving: &Link) -> bool {
        self.has_dialled(link.id) && link.uplink.handshake >= serving.uplink.handshake + GAIN_MIN
    }

    pub(super) fn has_dialled(&self, id: LinkId) -> bool {
        self.dialled == Some(id)
    }
}

fn nearer_custodian<'d>(directory: &'d Directory, serving: &Link) -> Option<&'d Relay> {
    let home = directory.relays().iter().find(|relay| relay.custodian && relay.zone == directory.zone())?;
    // Its last handshake may date from an outage, so only a new one can tell.
    let may_be_nearer = serving.uplink.handshake >= GAIN_MIN;
    (may_be_nearer && serving.peer != Some(home.key) && !directory.is_revoked_relay(home.key)).then_some(home)
}
