//! Live traffic: Poisson arrivals from senders that follow Zipf's law.

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::population::{Population, zipf_weights};
use crate::Builder;

const ORDER_SHARE: f64 = 0.005;

/// Other events of a phase, each with its `t`, to be written in among the sends.
#[derive(Default)]
pub(super) struct Script<'a>(Vec<(u64, Step<'a>)>);
type Step<'a> = Box<dyn FnOnce(&mut Builder) -> &mut Builder + 'a>;

pub(super) struct Traffic<'p> {
    population: &'p Population,
    /// Each sender with those that it writes to.
    senders: Vec<(usize, Vec<usize>)>,
    busiest: WeightedIndex<f64>,
    /// Each leader with the members that its orders go to.
    leaders: Vec<(usize, Vec<usize>)>,
    per_second: f64,
    /// The share of bundles that are valid for a few seconds only.
    pub short_lived_share: f64,
}

impl<'a> Script<'a> {
    pub(super) fn at(&mut self, t: u64, step: impl FnOnce(&mut Builder) -> &mut Builder + 'a) {
        self.0.push((t, Box::new(step)));
    }
}

impl<'p> Traffic<'p> {
    /// `senders` include all leaders. Nothing is sent to the `shunned`.
    pub(super) fn new(
        population: &'p Population,
        senders: &[usize],
        shunned: &[usize],
        per_second: f64,
        rng: &mut StdRng,
    ) -> Self {
        let mut wanted = vec![true; population.len()];
        shunned.iter().for_each(|device| wanted[*device] = false);
        let with_recipients = |(from, mut to): (usize, Vec<usize>)| {
            to.retain(|to| wanted[*to]);
            (!to.is_empty()).then_some((from, to))
        };
        let senders = senders.iter().map(|from| (*from, population.recipients[*from].clone()));
        let senders: Vec<_> = senders.filter_map(with_recipients).collect();
        let leaders =
            population.missions.iter().map(|members| (members.start, members.clone().skip(1).collect()));
        let leaders = leaders.filter_map(with_recipients).collect();
        let busiest = WeightedIndex::new(zipf_weights(senders.len(), 0.8, rng)).expect("a leader can send");
        Self { population, senders, busiest, leaders, per_second, short_lived_share: 0.0 }
    }

    /// Writes a timed phase. The same seed gives the same sends, whatever the script.
    pub(super) fn write_phase(
        &self,
        work: &mut Builder,
        name: &str,
        length_ms: u64,
        seed: u64,
        script: Script<'_>,
    ) {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut steps = script.0;
        steps.sort_by_key(|(t, _)| *t);
        let mut steps = steps.into_iter().peekable();
        let mut now_ms = 0.0;
        work.phase(name);
        loop {
            now_ms += -(1.0 - rng.random::<f64>()).ln() * 1000.0 / self.per_second;
            let over = now_ms >= length_ms as f64 || now_ms.is_nan();
            while let Some((t, step)) = steps.next_if(|(t, _)| over || *t <= now_ms as u64) {
                step(work.at(t));
            }
            if over {
                return;
            }
            self.write_send(work.at(now_ms as u64), &mut rng);
        }
    }

    fn write_send(&self, work: &mut Builder, rng: &mut StdRng) {
        let (from, to, bytes) = match self.leaders.choose(rng) {
            Some((leader, members)) if rng.random_bool(ORDER_SHARE) => {
                (leader, &members[..], order_bytes(rng))
            }
            _ => {
                let (from, recipients) = &self.senders[self.busiest.sample(rng)];
                let to = rng.random_range(0..recipients.len());
                (from, &recipients[to..=to], payload_bytes(rng))
            }
        };
        let valid_s = if rng.random_bool(self.short_lived_share) { rng.random_range(2..30) } else { 86_400 };
        work.send_valid_for(self.population.name(*from), &self.population.names(to), bytes, 1, valid_s);
    }
}

/// Mostly positions and short texts, some forms, and now and then a photo. The mean is about 190 bytes.
pub(super) fn payload_bytes(rng: &mut StdRng) -> u32 {
    let range = match rng.random_range(0..100_000) {
        0..75_000 => 32..160,
        75_000..98_000 => 160..400,
        98_000..99_950 => 1_000..2_500,
        99_950..99_995 => 4_000..30_000,
        _ => 50_000..300_000,
    };
    rng.random_range(range)
}

pub(super) fn order_bytes(rng: &mut StdRng) -> u32 {
    rng.random_range(200..1_200)
}
