use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// The only source of randomness in protocol logic, so that a simulation replays from its seed.
pub struct Entropy(StdRng);

impl Entropy {
    #[expect(clippy::disallowed_methods, reason = "for I/O shells")]
    pub fn from_os() -> Self {
        Self(rand::make_rng())
    }

    /// For simulations and tests: whoever knows the seed knows every key.
    pub fn from_seed(seed: u64) -> Self {
        Self(StdRng::seed_from_u64(seed))
    }

    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        self.0.random()
    }

    pub fn number(&mut self) -> u64 {
        self.0.random()
    }

    /// A number in `0..bound`, or 0 if that is empty.
    pub fn below(&mut self, bound: u64) -> u64 {
        self.0.random_range(0..bound.max(1))
    }
}
