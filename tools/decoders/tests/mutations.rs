use postern_decoders::DECODERS;
use postern_wire::Entropy;

fn mutate(data: &mut Vec<u8>, dice: &mut Entropy) {
    let at = dice.below(data.len() as u64 + 1) as usize;
    let end = data.len().min(at + 1 + dice.below(8) as usize);
    match dice.below(7) {
        0 => data.truncate(at),
        1 => _ = data.drain(at..end),
        2 => _ = data.splice(at..at, dice.bytes::<8>().into_iter().take(1 + dice.below(8) as usize)),
        3 => _ = data.splice(at..at, data[at..end].repeat(1 + dice.below(20) as usize)),
        4 => data[at..end].fill([0, 0xff, 0x80, b'9'][dice.below(4) as usize]),
        _ => data.get_mut(at).into_iter().for_each(|byte| *byte ^= 1 << dice.below(8)),
    }
}

#[test]
fn every_sample_is_taken() {
    for decoder in DECODERS {
        assert!((decoder.samples)().iter().all(|sample| (decoder.check)(sample)), "{}", decoder.name);
    }
}

#[test]
fn no_mutation_breaks_a_decoder() {
    let seeds = std::env::var("POSTERN_SEEDS").map_or(5_000, |count| count.parse().unwrap());
    for decoder in DECODERS {
        let samples = (decoder.samples)();
        for seed in 0..if decoder.is_slow { seeds / 25 } else { seeds } {
            let mut dice = Entropy::from_seed(seed);
            let mut input = samples[seed as usize % samples.len()].clone();
            (0..=dice.below(4)).for_each(|_| mutate(&mut input, &mut dice));
            let outcome = std::panic::catch_unwind(|| (decoder.check)(&input));
            assert!(outcome.is_ok(), "{}, seed {seed}: {}", decoder.name, input.escape_ascii());
        }
    }
}
