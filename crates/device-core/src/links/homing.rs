//! Brings a device that has failed over back to its own zone. Until then, each send and each
//! delivery crosses to another region and back.

use std::time::Duration;

use postern_wire::{BootTime, LinkId, Network};

use super::link::Link;
use super::route::Target;
use super::search::Search;
use crate::Delay;
use crate::directory::Directory;
use crate::parts::Parts;
use crate::records::Relay;
use crate::timing::backoff;

const PAUSE_MIN: Duration = Duration::from_secs(20);
const PAUSE_MAX: Duration = Duration::from_secs(120);
/// What a dial gets beyond the handshake of the link that serves.
const DIAL_TIME: Duration = Duration::from_secs(5);
/// A smaller difference between handshakes is not worth another link.
const GAIN_MIN: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Homing {
    step: Step,
    tries: u32,
    /// With when it is given up.
    dialled: Option<(LinkId, BootTime)>,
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

    /// Beside a link that works, only the dial home is kept. Returns when that is given up.
    ///
    /// It waits for a backlog or an upload to end, since a change of links repeats what is under way.
    pub(super) fn dial(
        &mut self,
        parts: &mut Parts,
        net: &mut dyn Network,
        search: &mut Search,
        serving: &Link,
    ) -> Option<BootTime> {
        let now = parts.tx.now;
        self.dialled.take_if(|(_, until)| *until <= now);
        search.keep_only(self.dialled.map(|(id, _)| id));
        search.greet_next(parts, net, Duration::MAX);
        let is_collecting = serving.collector.is_some() && serving.delay() == Some(Delay::Collecting);
        if self.step == Step::Ready && search.is_empty() && !is_collecting && serving.uplink.has_room() {
            let home = Target::custodian(nearer_custodian(&parts.directory, serving)?, true);
            let until = now + DIAL_TIME + serving.uplink.link_handshake();
            (self.step, self.dialled) = (Step::Idle, Some((search.dial(&mut parts.tx, net, home), until)));
        }
        self.dialled.filter(|_| !search.is_empty()).map(|(_, until)| until)
    }

    /// Whether this is its own dial, and has turned out slower than the link that serves.
    pub(super) fn is_no_gain(&self, link: &Link, serving: &Link) -> bool {
        self.has_dialled(link.id) && link.uplink.handshake >= serving.uplink.handshake + GAIN_MIN
    }

    pub(super) fn has_dialled(&self, id: LinkId) -> bool {
        self.dialled.is_some_and(|(dialled, _)| dialled == id)
    }
}

fn nearer_custodian<'d>(directory: &'d Directory, serving: &Link) -> Option<&'d Relay> {
    let home = directory.relays().iter().find(|relay| directory.is_home(relay))?;
    // Its last handshake may date from an outage, so only a new one can tell.
    let may_be_nearer = serving.uplink.handshake >= GAIN_MIN;
    (may_be_nearer && serving.peer != Some(home.key) && !directory.is_revoked_relay(home.key)).then_some(home)
}
