//! Who would lose permission by a request, as its own handler finds in a dry run.

use std::collections::BTreeSet;

use postern_admin::Action;
use postern_wire::pb::MeasureKind;
use postern_wire::{PublicKey, pb};

use crate::state::{DeviceIndex, Directory, GrantIndex, Move, Part, Rearrangement, State, subjects};

#[derive(Default)]
pub(crate) struct Losses {
    /// This and the next: by their ids.
    pub devices: BTreeSet<[u8; 16]>,
    pub grants: BTreeSet<[u8; 16]>,
    /// Those whose places change, if it is missions that lose the edges. Any phone may then be at an edge's other end.
    pub movers: Option<BTreeSet<DeviceIndex>>,
    pub keys: Vec<PublicKey>,
    /// It names what the log does not know, which may be a slip for anything.
    pub has_unknown_names: bool,
    /// It takes away what no suspension can stand for.
    pub has_more: bool,
    /// It has yet to undo what a key did to missions.
    pub is_unfinished: bool,
}

impl Losses {
    pub(crate) fn add_edges(&mut self, directory: &Directory, edges: impl Iterator<Item = GrantIndex>) {
        let grants =
            edges.flat_map(|edge| directory.edges().grants_in_force(edge)).map(|it| &directory.grants()[it]);
        self.grants.extend(grants.filter(|it| !it.restriction.is_revoked()).map(|it| it.id.0));
    }

    pub(crate) fn add_rearrangement(
        &mut self,
        directory: &Directory,
        change: &Rearrangement,
        edges: impl Iterator<Item = GrantIndex>,
    ) {
        let movers = change.moves.iter().map(|it| it.device).chain(change.leavers.iter().copied());
        self.movers.get_or_insert_default().extend(movers);
        let leavers = change.leavers.iter().map(|it| &directory.devices()[*it]);
        self.devices.extend(leavers.filter(|it| !it.restriction.is_revoked()).map(|it| it.id.0));
        self.add_edges(directory, edges);
    }

    /// The edges that are held already, of those who lose a part. A revocation reopens one as soon as its far end
    /// returns, before any look at the request. `closes_edges` tells a rule that narrows from one that is in force.
    pub(crate) fn add_held_edges(
        &mut self,
        directory: &Directory,
        change: &Rearrangement,
        closes_edges: bool,
    ) {
        let (missions, edges) = (directory.missions(), directory.edges());
        let loses = |it: &&Move| {
            let present = missions.by_name(&it.mission).map(|mission| directory.part(it.device, mission));
            matches!(
                (present, it.part),
                (Some(Part::Lead | Part::Member), Part::Outsider) | (Some(Part::Lead), Part::Member)
            )
        };
        let narrowed =
            change.rules.iter().filter(|_| closes_edges).filter_map(|(name, _)| missions.by_name(name));
        let members = narrowed.flat_map(|it| &missions.members(it).all).copied();
        let losers =
            BTreeSet::from_iter(change.moves.iter().filter(loses).map(|it| it.device).chain(members));
        let grants = losers.into_iter().flat_map(|it| edges.grants_of_name(it));
        self.add_edges(
            directory,
            grants.filter(|it| edges.is_held(&directory.grants()[*it]) && edges.is_latest(*it)),
        );
    }

    /// Leaves out what is suspended for the measure's cause already, unless the request revokes.
    pub(crate) fn add_suspension(&mut self, state: &State, suspension: &pb::Measure, action: Action) {
        let causes = &state.directory.holds().causes;
        let lacking = subjects(suspension)
            .filter(|id| action == Action::Revoke || causes.causes(*id).all(|it| *it != suspension.cause));
        if suspension.kind() == MeasureKind::SuspendDevice { &mut self.devices } else { &mut self.grants }
            .extend(lacking);
    }
}
