//! A model of what Raft promises the authority's logic, in place of Raft itself.
//!
//! There is one committed log. A leader's proposals commit in order, after a round trip, while it
//! reaches another node. When it is replaced, any tail of them is lost, and it goes on believing that
//! it leads until it hears from its successor.

use std::collections::VecDeque;
use std::ops::Range;

use postern_authority::{Authority, Command, Genesis, Snapshot};
use postern_wire::pb;

use crate::clock::{MS, Micros, SECOND};
use crate::net::{Port, Presence};
use crate::trace;
use crate::world::World;
use crate::world::hosts::{AUTHORITIES, HostId, Role};

const TICK: Micros = 250 * MS;

#[derive(Clone, Copy, Default)]
struct Member {
    applied: usize,
    started: Micros,
    /// The term in which it believes that it leads.
    leads: Option<u64>,
    follows: Option<HostId>,
}

#[derive(Default)]
pub(crate) struct Consensus {
    /// What the nodes' folders say of retired keys. A fault rolls that back too.
    pub(crate) noted_retirement: u32,
    pub(crate) genesis: Option<Genesis>,
    pub(crate) leader: Option<HostId>,
    pub(crate) term: u64,
    /// By node: what each sync takes while its disk is slow.
    pub(crate) slow_syncs: [Option<Micros>; 3],
    /// By node: the last sync of a slow disk, which may have yet to begin.
    last_syncs: [Range<Micros>; 3],
    /// Each entry with the term that committed it.
    log: Vec<(u64, Command)>,
    /// The leader's proposals, each with the time at which a follower has it.
    replicating: VecDeque<(Micros, Command)>,
    /// By the number of entries that each covers.
    snapshots: Vec<(usize, Vec<u8>)>,
    members: [Member; 3],
    /// By node: the requests that it has saved beside its log. No fault takes those.
    kept: [Vec<pb::KeptRequest>; 3],
    elections: u64,
    election_at: Option<Micros>,
    /// When the coming election's votes are on most nodes' disks.
    voted_at: Option<Micros>,
    ticks: u64,
}

impl Consensus {
    pub(crate) fn len(&self) -> usize {
        self.log.len()
    }

    /// Stays the same for as long as no lease can be renewed.
    pub(crate) fn progress(&self) -> (u64, usize) {
        (self.elections, self.log.len())
    }

    /// When the node has saved what it is given now. All that waits shares one sync.
    fn save(&mut self, host: HostId, now: Micros) -> Micros {
        let (Some(sync), last) = (self.slow_syncs[host], &mut self.last_syncs[host]) else { return now };
        if last.start < now {
            *last = last.end.max(now)..last.end.max(now) + sync;
        }
        last.end
    }

    /// The same for two of these nodes.
    fn save_on_most(&mut self, hosts: impl Iterator<Item = HostId>, now: Micros) -> Micros {
        let mut times = Vec::from_iter(hosts.map(|host| self.save(host, now)));
        times.sort_unstable();
        times.get(1).copied().unwrap_or(now)
    }

    pub(crate) fn node_died(&mut self, host: HostId) {
        self.members[host] = Member { applied: self.members[host].applied, ..Member::default() };
    }

    /// Puts all nodes, which must be dead, back to when the log had this many entries.
    pub(crate) fn roll_back(&mut self, entries: usize) {
        self.log.truncate(entries);
        self.replicating.clear();
        self.snapshots.retain(|(covered, _)| *covered <= entries);
        self.members.iter_mut().for_each(|member| member.applied = member.applied.min(entries));
        (self.leader, self.term) = (None, self.log.last().map_or(0, |(term, _)| *term));
    }
}

impl World {
    fn authority(&mut self, host: HostId) -> Option<&mut Authority> {
        trace::enter(self.now(), &self.hosts[host].name);
        if let Role::Authority(logic) = &mut self.hosts[host].role { logic.as_deref_mut() } else { None }
    }

    /// The latest retirement that a running node knows of.
    pub(crate) fn oldest_signer(&mut self) -> u32 {
        AUTHORITIES
            .into_iter()
            .filter_map(|host| Some(self.authority(host)?.oldest_signer()))
            .max()
            .unwrap_or(0)
    }

    fn genesis(&self) -> &Genesis {
        self.consensus.genesis.as_ref().expect("the network is founded first")
    }

    pub(crate) fn start_authority(&mut self, host: HostId) {
        let entropy = self.dice.entropy();
        let logic = Authority::new(self.genesis(), self.hosts[host].key.public(), entropy);
        let mut logic = logic.expect("the genesis is sound");
        logic.set_members(self.genesis().authorities.clone());
        if self.trouble.has_restored_authority {
            logic.note_use();
            logic.note_retirement(self.consensus.noted_retirement);
        } else {
            logic.note_new();
        }
        self.hosts[host].role = Role::Authority(Some(Box::new(logic)));
        let applied = std::mem::take(&mut self.consensus.members[host].applied);
        self.consensus.members[host].started = self.now();
        self.catch_up(host, applied);
        let kept = self.consensus.kept[host].clone();
        self.authority(host).into_iter().for_each(|logic| logic.keep_too(kept.clone()));
        self.read_wall_clock(host, host);
    }

    pub(crate) fn save_kept_requests(&mut self, host: HostId) {
        let now = self.hosts[host].clock.monotonic(self.now());
        let Role::Authority(Some(logic)) = &mut self.hosts[host].role else { return };
        for (link, id) in logic.take_keepings() {
            self.consensus.kept[host] = logic.kept();
            logic.answer_keeping(&mut Port { net: &mut self.net, host, now }, link, id);
        }
    }

    fn fetch_kept_requests(&mut self, leader: HostId) {
        for peer in self.partners(leader) {
            let is_followed = self.consensus.members[peer].follows == Some(leader);
            let Some(so_far) = self.authority(leader).map(|logic| logic.kept_so_far()) else { return };
            let beyond = self.authority(peer).map(|logic| logic.kept_beyond(&so_far, is_followed));
            if let Some((beyond, logic)) = beyond.filter(|it| !it.is_empty()).zip(self.authority(leader)) {
                logic.keep_too(beyond);
                self.wake(leader);
            }
        }
    }

    pub(crate) fn take_proposals(&mut self, host: HostId) {
        self.countersign(host);
        let proposals = self.authority(host).map(Authority::take_proposals).unwrap_or_default();
        if proposals.is_empty() {
            return;
        }
        if self.consensus.leader != Some(host) || self.consensus.members[host].leads.is_none() {
            return trace::count("proposals of a deposed leader");
        }
        let follower = self.partners(host).min_by_key(|it| self.consensus.slow_syncs[*it]).unwrap_or(host);
        let saved_at = self.consensus.save_on_most(self.partners(host).chain([host]), self.net.now);
        let round_trip = self.net.paths.delay(host, follower, &mut self.dice)
            + self.dice.within(0..self.mix.disk_delay)
            + (saved_at - self.now())
            + self.net.paths.delay(follower, host, &mut self.dice);
        let at = self.now() + round_trip;
        self.consensus.replicating.extend(proposals.into_iter().map(|command| (at, command)));
        self.after(round_trip, Self::commit);
    }

    /// Those that it reaches now sign, so an entry that commits only later may find too few signatures.
    fn countersign(&mut self, host: HostId) {
        for statement in self.authority(host).map(Authority::take_statements).unwrap_or_default() {
            let nodes = self.genesis().authorities.clone();
            let followers = self.partners(host).filter(|_| self.consensus.leader == Some(host));
            for signer in Vec::from_iter(followers.take(1).chain([host])) {
                let key = self.hosts[signer].key.clone();
                let signed =
                    self.authority(signer).and_then(|logic| logic.countersign(statement, &key, &nodes));
                if let Some((by, logic)) = signed.zip(self.authority(host)) {
                    logic.hear_countersignature(statement, &by);
                }
            }
        }
    }

    /// Elections, followers and wall clocks, four times a second.
    pub(crate) fn tick_consensus(&mut self) {
        self.after(TICK, Self::tick_consensus);
        self.commit();
        match self.sound_leader() {
            Some(leader) => {
                (self.consensus.election_at, self.consensus.voted_at) = (None, None);
                self.fetch_kept_requests(leader);
                self.partners(leader)
                    .collect::<Vec<_>>()
                    .into_iter()
                    .for_each(|host| self.follow(host, leader));
            }
            None => {
                let timeout = self.dice.spread(100 * MS..2 * SECOND);
                if *self.consensus.election_at.get_or_insert(self.net.now + timeout) <= self.net.now {
                    let (now, voters) = (self.net.now, self.electable().into_iter());
                    let voted_at =
                        self.consensus.voted_at.unwrap_or_else(|| self.consensus.save_on_most(voters, now));
                    self.consensus.voted_at = (voted_at > now).then_some(voted_at);
                    if voted_at <= now {
                        self.elect();
                    }
                }
            }
        }
        self.consensus.ticks += 1;
        if self.consensus.ticks.is_multiple_of(SECOND / TICK) {
            for host in AUTHORITIES {
                let partners: Vec<_> = self.partners(host).collect();
                partners.into_iter().chain([host]).for_each(|peer| self.read_wall_clock(host, peer));
            }
        }
    }

    /// Any node that reaches another may win, the last leader too.
    fn electable(&self) -> Vec<HostId> {
        AUTHORITIES.into_iter().filter(|&host| self.partners(host).next().is_some()).collect()
    }

    pub(crate) fn elect(&mut self) {
        let able = self.electable();
        let Some(winner) = self.dice.pick(&able) else { return };
        let consensus = &mut self.consensus;
        consensus.term += 1;
        consensus.elections += 1;
        let (term, proposed) = (consensus.term, consensus.replicating.len());
        let kept = self.dice.index(proposed + 1);
        if kept < proposed {
            trace::count("proposals lost in an election");
        }
        consensus.log.extend(consensus.replicating.drain(..).take(kept).map(|(_, command)| (term, command)));
        (consensus.leader, consensus.election_at) = (Some(winner), None);
        consensus.members[winner] = Member { leads: None, follows: None, ..consensus.members[winner] };
        tracing::info!("ELECT {} for term {term}", self.name(winner));
        trace::count("election");
        let now = self.hosts[winner].clock.monotonic(self.now());
        self.authority(winner).into_iter().for_each(|logic| logic.following(None));
        let unapplied = &self.consensus.log[self.consensus.members[winner].applied..];
        let unapplied = Vec::from_iter(unapplied.iter().map(|(_, command)| command.clone()));
        if self.authority(winner).is_some_and(|logic| logic.may_lead_before(&unapplied)) {
            trace::count("reign begun ahead of the log");
        } else {
            self.catch_up(winner, self.consensus.log.len());
        }
        self.read_wall_clock(winner, winner);
        self.fetch_kept_requests(winner);
        self.consensus.members[winner].leads = Some(term);
        self.authority(winner).into_iter().for_each(|logic| logic.leading(now, term));
        self.wake(winner);
    }

    pub(crate) fn snapshot_authority(&mut self, host: HostId) {
        let Some(snapshot) = self.authority(host).map(|logic| logic.snapshot()) else { return };
        let mut bytes = Vec::new();
        snapshot.write(&mut bytes).expect("memory takes any write");
        self.consensus.snapshots.push((self.consensus.members[host].applied, bytes));
    }

    /// The other nodes that a running node can exchange messages with.
    fn partners(&self, host: HostId) -> impl Iterator<Item = HostId> + use<> {
        let paths = &self.net.paths;
        let talks = AUTHORITIES.map(|peer| {
            let running = self.is_running(host) && self.is_running(peer);
            peer != host && running && paths.is_open(host, peer) && paths.is_open(peer, host)
        });
        AUTHORITIES.into_iter().filter(move |&peer| talks[peer])
    }

    fn sound_leader(&self) -> Option<HostId> {
        let leads = |&host: &HostId| self.consensus.members[host].leads.is_some();
        self.consensus.leader.filter(leads).filter(|&host| self.partners(host).next().is_some())
    }

    fn commit(&mut self) {
        let Some(leader) = self.sound_leader() else { return };
        let (now, consensus) = (self.net.now, &mut self.consensus);
        while let Some((_, command)) = consensus.replicating.pop_front_if(|(at, _)| *at <= now) {
            consensus.log.push((consensus.term, command));
        }
        self.catch_up(leader, self.consensus.log.len());
    }

    fn follow(&mut self, host: HostId, leader: HostId) {
        let member = &mut self.consensus.members[host];
        if member.follows.replace(leader) != Some(leader) {
            member.leads = None;
            let contact = self.genesis().authorities[leader].clone();
            self.authority(host).into_iter().for_each(|logic| logic.following(Some(contact.clone())));
            self.wake(host);
        }
        self.catch_up(host, self.consensus.log.len());
    }

    /// Applies the log up to that length, from a snapshot if one spares many entries. Raft installs none on a leader,
    /// whose reign that would end.
    fn catch_up(&mut self, host: HostId, length: usize) {
        let (now, mut applied) =
            (self.hosts[host].clock.monotonic(self.now()), self.consensus.members[host].applied);
        trace::enter(self.now(), &self.hosts[host].name);
        let Role::Authority(Some(logic)) = &mut self.hosts[host].role else { return };
        if applied >= length {
            return;
        }
        let leads = self.consensus.members[host].leads.is_some();
        let helps = |covered: usize| !leads && applied + 4 < covered && covered <= length;
        if let Some((covered, bytes)) = self.consensus.snapshots.iter().rfind(|(covered, _)| helps(*covered))
        {
            trace::count("authority restored from a snapshot");
            logic.restore(Snapshot::read(&bytes[..]).expect("a node reads what another wrote"));
            applied = *covered;
        }
        for (_, command) in &self.consensus.log[applied..length] {
            logic.apply(now, command).expect("a node reads what another proposed");
        }
        self.consensus.members[host].applied = length;
        self.wake(host);
    }

    fn read_wall_clock(&mut self, host: HostId, peer: HostId) {
        if self.presence(host) != Presence::Running {
            return;
        }
        let (now, key) = (self.now(), self.hosts[peer].key.public());
        let mut way = |from, to| if from == to { 0 } else { self.net.paths.delay(from, to, &mut self.dice) };
        let (there, back) = (way(host, peer), way(peer, host));
        let reading = self.hosts[peer].clock.wall(now.saturating_sub(back));
        let peers_now = self.hosts[peer].clock.monotonic(now);
        let kept = self.authority(peer).and_then(|logic| logic.kept_time(peers_now));
        let uptime = std::time::Duration::from_micros(now - self.consensus.members[peer].started);
        let now = self.hosts[host].clock.monotonic(now);
        let sync_time = std::time::Duration::from_micros(self.consensus.slow_syncs[peer].unwrap_or(0));
        let asked =
            postern_wire::BootTime(now.0.saturating_sub(std::time::Duration::from_micros(there + back)));
        let Some(logic) = self.authority(host) else { return };
        logic.wall_clock(key, reading, asked, now);
        logic.hear_uptime(key, uptime, now);
        logic.hear_sync_time(key, sync_time);
        kept.into_iter().for_each(|kept| logic.keep_time(kept, asked, now));
    }
}
