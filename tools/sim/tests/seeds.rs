use rayon::prelude::*;

#[test]
fn a_quick_batch_of_seeds_keeps_every_promise() {
    let failures: Vec<String> = (0..300u64)
        .into_par_iter()
        .flat_map_iter(|seed| {
            postern_sim::run(seed, false).failures.into_iter().map(move |it| format!("seed {seed}: {it}"))
        })
        .collect();
    assert!(failures.is_empty(), "replay with `postern-sim --seed N`\n{}", failures.join("\n"));
}

#[test]
fn a_seed_replays_exactly() {
    (1_000..1_020u64).into_par_iter().for_each(|seed| {
        let [first, again] = [seed; 2].map(|seed| postern_sim::run(seed, false));
        assert_eq!(first.fingerprint, again.fingerprint, "seed {seed}");
        assert!(first.history == again.history && first.counters == again.counters, "seed {seed}");
        assert!(first.history.len() > 10, "seed {seed} did next to nothing");
    });
}
