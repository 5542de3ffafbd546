//! A second mission, which one phone is in and another writes to from outside, until it begins to fill itself.

use postern_admin::{DeviceRow, Fill, Request, SetMissions, Talk};
use postern_history::Event;

use crate::clock::unix;
use crate::world::World;
use crate::world::hosts::{HostId, ZONES};
use crate::world::orders::{Edge, Subject};

pub(super) const VALLEY: &str = "valley";

impl World {
    /// Has a roster put the edge's recipient into the mission. Nobody else moves until [`Self::leave_valley_alone`].
    pub(crate) fn found_valley(&mut self, edge: Edge, then: impl FnOnce(&mut Self) + 'static) -> bool {
        if self.mission.outsider.is_some()
            || !self.mission.is_calm()
            || self.roster.suspended.contains(&Subject::Device(edge.to))
            || !self.roster.reserve(Subject::Device(edge.to))
        {
            return false;
        }
        self.mission.outsider = Some(edge.from);
        self.hold_moves();
        self.set_valley(None, move |world| {
            let place = DeviceRow { mission: VALLEY.into(), ..world.home(edge.to).clone() };
            world.sync_homes(edge.to, Some(place), then);
        });
        true
    }

    /// The member's zone then keeps it in the mission, and the roster no longer lists it there.
    pub(crate) fn fill_valley(&mut self, edge: Edge, then: impl FnOnce(&mut Self) + 'static) {
        // The edge stops taking new orders. To the checker that is a leaving of their sender which never commits.
        let (at, device, mission) = (unix(self.now()), self.name(edge.from), VALLEY.into());
        self.observer.record(Event::LeaveAsked { at, device, mission });
        let zone = Fill::Zone(self.home(edge.to).zone.clone());
        self.set_valley(Some(zone), move |world| world.sync_homes(edge.to, None, then));
    }

    /// Moves the member out of the mission's zone, or back into it.
    pub(crate) fn change_zone(&mut self, member: HostId, then: impl FnOnce(&mut Self) + 'static) {
        let own = self.hosts[member].zone;
        let leaves = self.home(member).zone == ZONES[own];
        self.home(member).zone = ZONES[(own + usize::from(leaves)) % ZONES.len()].into();
        let (at, name) = (unix(self.now()), self.name(member));
        let (device, mission) = (name.clone(), VALLEY.into());
        self.observer.record(match leaves {
            true => Event::LeaveAsked { at, device, mission },
            false => Event::ReturnAsked { at, device, mission },
        });
        self.sync_homes(member, None, move |world| {
            let (at, device, mission) = (unix(world.now()), name, VALLEY.into());
            world.observer.record(match leaves {
                true => Event::LeaveCommitted { at, device, mission },
                false => Event::ReturnCommitted { at, device, mission },
            });
            then(world);
        });
    }

    pub(crate) fn leave_valley_alone(&mut self, member: HostId) {
        self.allow_moves();
        self.roster.free(Subject::Device(member));
    }

    fn set_valley(&mut self, members: Option<Fill>, then: impl FnOnce(&mut Self) + 'static) {
        let (missions, talk) = (vec![VALLEY.into()], Some(Talk::Announce));
        let set = SetMissions { missions, talk, members, ..Default::default() };
        self.demand(Request::SetMissions(set), |world, _| then(world));
    }

    fn home(&mut self, phone: HostId) -> &mut DeviceRow {
        let name = self.name(phone);
        self.mission.homes.iter_mut().find(|row| row.name == name).expect("each phone was added by a row")
    }
}
