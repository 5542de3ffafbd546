//! The oldest programs that this one talks to. What older ones have stored still opens.

use std::fmt;

use crate::pb;

/// Of the device protocol and its formats. It is raised with a release that sends or reads something new.
pub const DEVICE_VERSION: u32 = 6;
/// The first that heeds [`Header::is_called_late`](crate::Header::is_called_late).
pub const CALLED_LATE_VERSION: u32 = 6;
/// The first that gives up a file which relays refuse for good.
pub const OVER_LIMIT_VERSION: u32 = 6;
/// The first that takes files.
pub const FILES_VERSION: u32 = 5;
/// The first that passes a lost bundle on its sender's word.
pub const LOSSES_VERSION: u32 = 5;
/// That of release 0.4.0, which states none.
pub const UNSTATED_DEVICE_VERSION: u32 = 4;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Release(pub [u32; 3]);

impl Release {
    pub const FLOOR: Self = Self([0, 4, 0]);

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

    /// Only `wants_ends` tells release 0.4.0 from earlier ones.
    pub fn is_below_floor(&self) -> bool {
        self.version < UNSTATED_DEVICE_VERSION && !self.wants_ends
    }
}

impl pb::RelayReport {
    pub fn is_below_floor(&self) -> bool {
        Release::parse(&self.version) < Release::FLOOR
    }
}
