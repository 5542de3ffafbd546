use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// The only source of randomness in protocol logic, so that a simulation replays from its seed.
pub struct Entropy {
    stream: StdRng,
    is_seeded: bool,
}

impl Entropy {
    #[expect(clippy::disallowed_methods, reason = "for I/O shells")]
    pub fn from_os() -> Self {
        Self { stream: rand::make_rng(), is_seeded: false }
    }

    /// For simulations and tests: whoever knows the seed knows every key.
    pub fn from_seed(seed: u64) -> Self {
        Self { stream: StdRng::seed_from_u64(seed), is_seeded: true }
    }

    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        self.stream.random()
    }

    /// For a key that is to be forgotten. Whoever reads the stream's state can work out all that it has given.
    #[expect(clippy::disallowed_methods, reason = "a simulation is seeded")]
    pub fn secret(&mut self) -> [u8; 32] {
        if self.is_seeded {
            return self.bytes();
        }
        let mut secret = [0; 32];
        aws_lc_rs::rand::fill(&mut secret).expect("the system has randomness");
        secret
    }

    pub fn number(&mut self) -> u64 {
        self.stream.random()
    }

    /// A number in `0..bound`, or 0 if that is empty.
    pub fn below(&mut self, bound: u64) -> u64 {
        self.stream.random_range(0..bound.max(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_secret_does_not_follow_from_the_stream() {
        let secret = || Entropy { is_seeded: false, ..Entropy::from_seed(1) }.secret();
        assert_ne!(secret(), secret());
    }
}
