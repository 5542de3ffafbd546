use postern_wire::{BootTime, Time};

use crate::Clocks;

/// Reads this machine's clocks, for starting a [`Device`](crate::Device).
pub fn machine_clocks() -> Clocks {
    Clocks { now: BootTime::now(), wall: Time::wall_clock(), boot: postern_sys::boot_id() }
}
