//! What the library tells the application of files.

use anyhow::Result;
use postern_device::{FileDelivery, FileState, IncomingFile};
use postern_history::{Event, FILES_LANE};
use postern_wire::{BootTime, Hash};

use super::{Phone, World};
use crate::clock::Micros;
use crate::recorder::Hex;
use crate::report::SECOND;

impl Phone {
    pub(super) fn take_file(&mut self, file: &IncomingFile, at: Micros, world: &mut World) -> Result<()> {
        self.headway_at = BootTime::now();
        if file.state == FileState::Coming {
            self.coming_files.insert(file.id);
        } else {
            self.coming_files.remove(&file.id);
        }
        let Some(library) = self.device.as_mut().filter(|_| file.state.is_end()) else { return Ok(()) };
        let (id, device, from, lane) =
            (Hex::of(file.id.0), &*self.name, file.from.as_str(), Some(FILES_LANE));
        if file.state == FileState::Delivered {
            let pieces = (0..).map_while(|index| library.read_piece(file.number, index).transpose());
            let pieces = pieces.collect::<Result<Vec<_>, _>>()?;
            let digest = Hex::of(Hash::of(&Vec::from_iter(pieces.iter().map(|it| &it[..]))).first_half());
            let (id, digest) = (id.as_str(), digest.as_str());
            world.observer.record(Event::Delivered {
                slow_since: self.turn_began.filter(|since| *since + SECOND < at),
                at,
                id,
                device,
                from,
                digest,
                late: false,
                maybe_late: false,
                urgent: false,
                lane,
            });
        } else {
            let (reason, ids) = (file.state.code(), vec![id.as_str()]);
            world.observer.record(Event::Skipped {
                at,
                device,
                from,
                count: 1,
                reason,
                ids,
                at_least: false,
                lane,
            });
        }
        Ok(library.remove_file(file.number)?)
    }

    pub(super) fn take_file_delivery(&mut self, told: &FileDelivery, world: &mut World) -> Result<()> {
        self.headway_at = BootTime::now();
        self.outbox.files.hear(told, &mut world.observer);
        if let (Some(device), Some(number)) = (&mut self.device, told.outcome) {
            device.confirm_file_outcomes(&[number])?;
        }
        Ok(())
    }
}
