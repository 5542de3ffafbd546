//! Notices that a roster's column of missions has slipped by a few rows against its column of names.
//!
//! If the file is sorted by mission, a slip moves only the devices at each mission's border, which are too few for
//! any share of the network to show. But row after row then has the mission that its neighbour's device is in. A real
//! mover does not hand her old mission on to the next row, and so ends such a stretch.

use std::collections::VecDeque;

use crate::state::{DeviceIndex, MissionIndex, Part, State};

const DISTANCE_MAX: usize = 5;

#[derive(Clone, Copy)]
struct Row {
    device: DeviceIndex,
    mission: Option<MissionIndex>,
    line: u64,
}

/// Rows that all have the mission of the device so many rows away.
#[derive(Clone, Copy, Default)]
struct Stretch {
    movers: usize,
    first_line: u64,
}

#[derive(Default)]
pub(crate) struct Slips {
    /// The last rows of known devices, the latest first.
    recent: VecDeque<Row>,
    /// For each distance, downwards and upwards.
    stretches: [[Stretch; 2]; DISTANCE_MAX],
    longest: Option<Stretch>,
}

impl Slips {
    pub(crate) fn take(&mut self, state: &State, line: u64, device: DeviceIndex, mission: &str) {
        let new = Row { device, mission: state.directory.missions().by_name(mission), line };
        let fits = |row: Row, device| {
            row.mission.is_some_and(|it| state.directory.part(device, it) != Part::Outsider)
        };
        for ((distance, &old), both) in (1..).zip(&self.recent).zip(&mut self.stretches) {
            for (stretch, (row, neighbour)) in both.iter_mut().zip([(new, old), (old, new)]) {
                if !fits(row, neighbour.device) {
                    *stretch = Stretch::default();
                } else if !fits(row, row.device) {
                    let first_line = if stretch.movers == 0 { row.line } else { stretch.first_line };
                    *stretch = Stretch { movers: stretch.movers + 1, first_line };
                    // Two groups that change places look like a slip for as long as they are.
                    if stretch.movers > self.longest.map_or(0, |it| it.movers).max(2 * distance) {
                        self.longest = Some(*stretch);
                    }
                }
            }
        }
        self.recent.push_front(new);
        self.recent.truncate(DISTANCE_MAX);
    }

    pub(crate) fn objection(&self) -> Option<String> {
        self.longest.map(|Stretch { movers, first_line }| {
            format!("from line {first_line} on, {movers} devices would each take the mission of a nearby row, as if a column had slipped")
        })
    }
}
