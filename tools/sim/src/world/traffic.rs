//! What phones do of their own accord: send, leave and return.

use postern_device::Mode;
use postern_wire::BundleId;

use crate::clock::{MS, Micros, SECOND};
use crate::world::World;
use crate::world::hosts::HostId;
use crate::world::orders::{Edge, LONG};

impl World {
    pub(crate) fn keep_sending(&mut self) {
        if self.trouble.is_over() {
            return;
        }
        self.send_some();
        let gap = self.dice.within(0..2 * self.mix.send_gap);
        self.after(gap, Self::keep_sending);
    }

    /// A granted edge, with its recipient and at times others of its sender's.
    pub(crate) fn any_recipients(&mut self) -> Option<(Edge, Vec<HostId>)> {
        let granted: Vec<_> = self.roster.edges.iter().copied().filter(|edge| edge.until > 0).collect();
        let edge = self.dice.pick(&granted)?;
        let others = self.dice.one_of([0, 0, 60]);
        let also = granted.iter().filter(|other| other.from == edge.from && other.to != edge.to);
        Some((
            edge,
            also.filter(|_| self.dice.percent(others)).map(|other| other.to).chain([edge.to]).collect(),
        ))
    }

    /// One sender queues a few bundles, for one or more of its recipients.
    pub(crate) fn send_some(&mut self) {
        let Some((edge, to)) = self.any_recipients() else { return };
        for _ in 0..self.dice.one_of([1, 1, 1, 1, 2, 5]) {
            let short = self.dice.percent(self.mix.short_validity);
            let validity = if short { self.dice.spread(300 * MS..30 * SECOND) } else { LONG };
            self.send(edge.from, &to, validity);
        }
    }

    pub(crate) fn send(&mut self, host: HostId, to: &[HostId], validity: Micros) {
        self.send_with_id(host, to, validity);
    }

    pub(crate) fn send_bytes(&mut self, host: HostId, to: &[HostId], validity: Micros, bytes: usize) {
        let mut draft = self.draft(self.named(to), validity);
        draft.payload.resize(bytes, b'.');
        self.queue(host, &draft);
    }

    pub(crate) fn send_with_id(&mut self, host: HostId, to: &[HostId], validity: Micros) -> Option<BundleId> {
        let draft = self.draft(self.named(to), validity);
        self.queue(host, &draft).map(|sent| sent.id)
    }

    pub(crate) fn come_and_go(&mut self, host: HostId) {
        let Some(absence) = self.mix.absence.clone().filter(|_| !self.trouble.is_over()) else { return };
        let here = self.phone(host).is_some_and(|phone| phone.wanted_mode() == Mode::Collect);
        let mode = if here { self.dice.one_of([Mode::Offline, Mode::SendOnly]) } else { Mode::Collect };
        self.set_mode(host, mode);
        let stay = if here { self.dice.within(absence) } else { self.dice.spread(50 * MS..20 * SECOND) };
        self.after(stay, move |world| world.come_and_go(host));
    }
}
