//! The oldest programs that this one talks to. What older ones have stored still opens.

use std::fmt;

use crate::pb;

/// Of the device protocol and its formats. It is raised with a release that sends or reads something new.
pub const DEVICE_VERSION: u32 = 6;
/// That of [`Release::FLOOR`]. A device that states less is turned away, so every recipient reads at least this.
pub const OLDEST_DEVICE_VERSION: u32 = 6;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Release(pub [u32; 3]);

impl Release {
    pub const FLOOR: Self = Self([0, 6, 0]);

    /// From a node's own word. Release 0.1.0 says nothing, and 0.2.0 calls itself 0.1.0.
    pub fn parse(version: &str) -> Self {
        let mut numbers = version.split(['.', '-']).map(|it| it.parse().unwrap_or(0));
        Self([(); 3].map(|()| numbers.next().unwrap_or(0)))
    }
}

impl fmt::Display for Release {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(out, "{major}.{minor}.{patch}")
    }
}

impl pb::Hello {
    /// From a device that has nothing but its card. A caller over Noise needs none.
    pub fn new(card: Option<pb::Signed>) -> Self {
        Self { version: DEVICE_VERSION, card, ..Self::default() }
    }

    pub fn is_below_floor(&self) -> bool {
        self.version < OLDEST_DEVICE_VERSION
    }
}

impl pb::RelayReport {
    pub fn is_below_floor(&self) -> bool {
        Release::parse(&self.version) < Release::FLOOR
    }
}
