//! The faults and the operator's interventions, and when they strike and end.

mod authority;
mod disks;
mod links;
mod permissions;
mod phones;
mod placement;
mod processes;

use crate::clock::{MS, Micros, NEVER, SECOND};
use crate::hosts::{HostId, ZONES};
use crate::trace;
use crate::world::{Call, World};

/// A fault's name, and a function that returns whether it could strike.
#[derive(Clone, Copy)]
pub(crate) struct Fault(&'static str, fn(&mut World) -> bool);

impl std::fmt::Debug for Fault {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.0)
    }
}

impl Fault {
    pub(crate) fn name(self) -> &'static str {
        self.0
    }

    pub(crate) const ALL: &[Self] = &[
        Self("kill", processes::kill),
        Self("power loss", processes::lose_power),
        Self("pause", processes::pause),
        Self("pause before a write", processes::pause_before_write),
        Self("wall clock jump", processes::jump_wall_clock),
        Self("most of the authority's wall clocks jump", processes::jump_most_wall_clocks),
        Self("every machine reboots", processes::reboot_all),
        Self("partition", links::partition),
        Self("partial or one-way cut", links::cut_paths),
        Self("cut from the authority", links::cut_from_authority),
        Self("delay", links::delay),
        Self("link reset", links::reset),
        Self("link lost in silence", links::lose_silently),
        Self("stuck disk", disks::stick),
        Self("full disk", disks::fill),
        Self("failing syncs", disks::fail_syncs),
        Self("empty disk", disks::wipe),
        Self("old disk", disks::roll_back),
        Self("damaged disk", disks::damage),
        Self("bits rot under a running relay", disks::rot),
        Self("disk lost while a zone is away", disks::lose_one_of_two),
        Self("needless election", authority::elect),
        Self("leader deposed unawares", authority::depose),
        Self("authority snapshot", authority::snapshot),
        Self("whole authority restored", authority::restore),
        Self("authority restored behind a revocation", authority::restore_behind_revocation),
        Self("signing key rotated", authority::rotate_signer),
        Self("phone killed", phones::kill),
        Self("phone restored", phones::restore),
        Self("sender restored again and again", phones::grow_branches),
        Self("phone boots with a wrong clock", phones::boot_with_wrong_clock),
        Self("phone's disk is nearly full", phones::fill_disk),
        Self("phone stalls or slows", phones::stall),
        Self("phone stolen", phones::steal),
        Self("revocation", permissions::revoke),
        Self("revocation with bytes queued", permissions::revoke_with_bytes_queued),
        Self("expiry with bytes queued", permissions::expire_with_bytes_queued),
        Self("grant or renewal", permissions::grant),
        Self("suspension", permissions::suspend),
        Self("relay added", placement::add),
        Self("relay drained", placement::drain),
        Self("relay in maintenance", placement::maintain),
        Self("relay destroyed", placement::destroy),
        Self("relay away for over a minute", placement::long_outage),
    ];
}

/// Whose copy is lost and not yet repaired. The promises allow for one at a time.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Loss {
    Zone(usize),
    Authority,
}

#[derive(Default)]
pub(crate) struct Trouble {
    pub(crate) has_restored_authority: bool,
    over: bool,
    undos: Vec<Option<Call>>,
    loss: Option<(Loss, Micros)>,
    /// Nothing outside a relay shows when all damage has been found.
    loss_is_lasting: bool,
    /// When each zone last lost a copy.
    lost_at: [Option<Micros>; ZONES.len()],
    /// The one authority node whose wall clock may be behind, or only a little ahead.
    skewed_authority: Option<HostId>,
    relays_named: usize,
    grows_branches: bool,
}

impl Trouble {
    pub(crate) fn is_over(&self) -> bool {
        self.over
    }

    pub(crate) fn may_have_lost(&self, zone: usize, since: Micros) -> bool {
        self.lost_at[zone].is_some_and(|at| at >= since)
            || (self.loss_is_lasting && self.loss.is_some_and(|(loss, _)| loss == Loss::Zone(zone)))
    }
}

impl World {
    pub(crate) fn keep_striking(&mut self) {
        if self.trouble.over {
            return;
        }
        if let Some(Fault(name, strike)) = self.dice.weighted(&self.mix.faults) {
            tracing::info!("FAULT {name}");
            if strike(self) {
                trace::count(name);
            }
        }
        // Faults come in clusters, often right behind a send.
        let gap = match self.dice.percent(25) {
            true => self.dice.spread(100..SECOND),
            false => self.dice.within(0..2 * self.mix.fault_gap),
        };
        let lead = self.dice.spread(100..300 * MS);
        if self.dice.percent(30) {
            self.after(gap.saturating_sub(lead), |world| {
                if !world.trouble.over {
                    world.send_some();
                }
            });
        }
        self.after(gap, Self::keep_striking);
    }

    /// Undoes every fault that can be undone.
    pub(crate) fn end_trouble(&mut self) {
        tracing::info!("HEAL");
        self.trouble.over = true;
        (0..self.trouble.undos.len()).for_each(|index| self.undo(index));
        for host in 0..self.hosts.len() {
            self.hosts[host].freeze_before_write = None;
            self.resume(host);
            self.start(host);
        }
    }

    /// Brief, or about as long as a lease, or well beyond.
    fn fault_span(&mut self) -> Micros {
        let ranges =
            [(MS, SECOND), (SECOND, 6 * SECOND), (6 * SECOND, 13 * SECOND), (13 * SECOND, 35 * SECOND)];
        let (least, most) = self.dice.one_of(ranges);
        self.dice.spread(least..most)
    }

    /// Calls `undo` after that span, or when the trouble ends if that is sooner.
    fn undo_after(&mut self, span: Micros, undo: impl FnOnce(&mut Self) + 'static) {
        if self.trouble.over {
            return undo(self);
        }
        let index = self.trouble.undos.len();
        self.trouble.undos.push(Some(Box::new(undo)));
        if span < NEVER {
            self.after(span, move |world| world.undo(index));
        }
    }

    fn undo_later(&mut self, undo: impl FnOnce(&mut Self) + 'static) {
        let span = self.fault_span();
        self.undo_after(span, undo);
    }

    /// Strikes after that delay, unless the trouble has ended.
    fn strike_after(&mut self, delay: Micros, strike: impl FnOnce(&mut Self) + 'static) {
        self.after(delay, |world| {
            if !world.trouble.over {
                strike(world);
            }
        });
    }

    fn undo(&mut self, index: usize) {
        if let Some(undo) = self.trouble.undos[index].take() {
            undo(self);
        }
    }

    fn any_relay(&mut self) -> HostId {
        self.dice.pick(&self.relays()).expect("some relay is always left")
    }

    /// One relay, the leader, any node, a zone, the authority, or everything.
    fn any_nodes(&mut self) -> Vec<HostId> {
        let (nodes, zone) = (self.nodes(), self.dice.index(ZONES.len()));
        match self.dice.within(0..20) {
            0..10 => vec![self.any_relay()],
            10..13 => Vec::from_iter(self.consensus.leader),
            13..15 => Vec::from_iter(self.dice.pick(&nodes)),
            15..17 => nodes.into_iter().filter(|&node| self.hosts[node].zone == zone).collect(),
            17 => crate::hosts::AUTHORITIES.into(),
            18 => self.relays(),
            _ => nodes,
        }
    }

    /// Whether the promises still hold if that copy is lost now. If so, counts it as lost.
    fn may_lose(&mut self, loss: Loss) -> bool {
        let now = self.now();
        if let Some((earlier, at)) = self.trouble.loss.filter(|(earlier, _)| *earlier != loss) {
            if self.trouble.loss_is_lasting || !self.is_repaired_since(at) {
                return false;
            }
            trace::count(if earlier == Loss::Authority {
                "loss after a restore"
            } else {
                "loss after a repair"
            });
        }
        self.trouble.loss = Some((loss, now));
        if let Loss::Zone(zone) = loss {
            self.trouble.lost_at[zone] = Some(now);
        }
        true
    }

    /// Every relay has a checkpoint from after that time, and every partition three whole custodians.
    fn is_repaired_since(&mut self, at: Micros) -> bool {
        let epoch = self.observer.checkpoints.last().map_or(0, |(_, checkpoint)| checkpoint.placement_epoch);
        let waited = self.now() - at;
        let mut whole = 0;
        for relay in self.relays() {
            let Some(report) = self.relay_report(relay) else { return false };
            let fresh =
                report.checkpoint_age_ms.is_some_and(|age| age < 2_000 && (age + 2_000) * MS < waited);
            if !fresh || report.placement_epoch != epoch || self.relay(relay).disk_stuck {
                return false;
            }
            whole += report.partitions.iter().filter(|partition| partition.whole).count();
        }
        whole == ZONES.len() * self.mix.partitions as usize
    }
}
