//! Devices, grants and missions.
//!
//! `devices`, `grants`, `missions`, `holds`, `dates`, `imports`, `numbers` and `history` each keep their own state. `edges`,
//! `leavings`, `outlook`, `rules`, `last_reports`, `cuts`, `dropouts` and `difference` only read.
//! What changes several parts at once is a method of [`Directory`]:
//! here, or in `issue`, `restrict`, `dossier`, `fills`, `hubs`, `long_lists` and `adopt`.

mod acts;
mod adopt;
mod arrivals;
mod cuts;
mod dates;
mod devices;
mod difference;
mod dossier;
mod dropouts;
mod edges;
mod extensions;
mod fills;
mod first_release;
mod formats;
mod grant_indexes;
mod grants;
mod halfway;
mod history;
mod holds;
mod hubs;
mod imports;
mod issue;
mod issuers;
mod joinings;
mod last_reports;
mod leavings;
mod limits;
mod long_lists;
mod missions;
mod numbers;
mod outlook;
mod records;
mod restrict;
mod rules;
mod suspensions;
mod sync_dates;
mod unmade;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use postern_seal::NamesKey;
use postern_wire::{Partition, Time};

use acts::Rezonings;
pub(crate) use acts::{Act, ActId};
pub(crate) use arrivals::Arrivals;
pub(crate) use cuts::{Cut, Loss};
pub(crate) use dates::{Dates, Setback};
use devices::Devices;
pub(crate) use difference::{Difference, Postponed, Rearrangement, RearrangementPart, RulePart};
pub(crate) use dossier::LOST_MISSION;
pub(crate) use dropouts::Filling;
pub(crate) use edges::{Edge, Edges};
pub(super) use first_release::FirstRelease;
pub(super) use formats::VersionsRead;
use grants::Grants;
pub(crate) use halfway::Basis;
use history::History;
use holds::Holds;
pub(crate) use holds::{ROSTER, RULE};
pub(super) use hubs::Work;
pub(crate) use hubs::{Remainder, Remainders};
use imports::Imports;
pub(crate) use issuers::EarlierIssues;
pub(crate) use joinings::Joinings;
pub(crate) use leavings::Footing;
use leavings::Leavings;
use missions::Missions;
pub(crate) use missions::{LONG_LIST, Move, Part};
use numbers::Numbers;
pub(crate) use outlook::Outlook;
pub(crate) use records::*;
pub(crate) use suspensions::Suspensions;

use crate::helpers::Helpers;

pub(crate) struct Directory {
    devices: Devices,
    grants: Grants,
    missions: Missions,
    holds: Holds,
    rezonings: Rezonings,
    pub(super) sync_dates: sync_dates::SyncDates,
    pub imports: Imports,
    pub remainders: Remainders,
    pub(super) joinings: Joinings,
    pub(super) arrivals: Arrivals,
    pub(super) dates: Dates,
    pub(super) versions_read: VersionsRead,
    pub(super) earlier_issues: EarlierIssues,
    /// The missions whose permits a job has brought about since the last hold came back from a relay. That outlives the job.
    pub(super) ruled_anew: BTreeSet<MissionIndex>,
    numbers: Numbers,
    history: History,
    unwritten_lists: BTreeSet<DeviceIndex>,
    /// While an entry of release 0.3.0 or before is applied, which must do just what it did then.
    pub(super) is_replaying_release: bool,
    /// The rest is as in [`DirectoryRecords`] and [`DirectoryAdditions`].
    outdated: VecDeque<Item>,
    unmatched: Arc<BTreeMap<[u8; 16], Restriction>>,
    revisions: Arc<BTreeMap<DeviceIndex, u64>>,
    keyless: Arc<BTreeMap<[u8; 16], KeylessCard>>,
    /// Only `first_release` reads it.
    is_upgraded: bool,
    has_fresh_numbers: bool,
}

impl Directory {
    /// The caller goes on to [`Self::recall_holds`].
    pub(super) fn open(records: DirectoryRecords, added: DirectoryAdditions, names: &NamesKey) -> Self {
        let helpers = Helpers::for_cost(records.devices.len() + records.grants.len() / 4);
        let ((history, grants), (missions, devices)) = helpers.join(
            || {
                helpers
                    .join(|| History::rebuild(&records, &added), || Grants::open(&records, &added, helpers))
            },
            || {
                let devices = || Devices::open(records.devices.clone(), records.partitions);
                helpers.join(|| Missions::open(&records, &added, names), devices)
            },
        );
        let mut rezonings = Rezonings::default();
        added.keyless.values().for_each(|card| rezonings.take(&card.dossier.0));
        Self {
            rezonings,
            sync_dates: Default::default(),
            history,
            grants,
            missions,
            devices,
            holds: Holds::default(),
            remainders: Remainders::default(),
            joinings: Joinings::default(),
            arrivals: Arrivals::default(),
            dates: Dates::default(),
            versions_read: VersionsRead::default(),
            earlier_issues: EarlierIssues::default(),
            ruled_anew: BTreeSet::new(),
            unwritten_lists: BTreeSet::new(),
            is_replaying_release: false,
            imports: records.imports,
            numbers: records.numbers,
            outdated: records.outdated,
            unmatched: records.unmatched,
            revisions: added.revisions,
            keyless: added.keyless,
            is_upgraded: added.is_upgraded,
            has_fresh_numbers: added.has_fresh_numbers,
        }
    }

    pub(super) fn store(&self) -> (DirectoryRecords, DirectoryAdditions) {
        let mut records = DirectoryRecords {
            devices: self.devices.clone(),
            imports: self.imports.clone(),
            numbers: self.numbers.clone(),
            outdated: self.outdated.clone(),
            unmatched: self.unmatched.clone(),
            ..DirectoryRecords::new(self.partitions())
        };
        let mut added = DirectoryAdditions {
            revisions: self.revisions.clone(),
            keyless: self.keyless.clone(),
            is_upgraded: self.is_upgraded,
            has_fresh_numbers: self.has_fresh_numbers,
            ..DirectoryAdditions::default()
        };
        self.grants.store(&mut records, &mut added);
        self.missions.store(&mut added);
        (records, added)
    }

    pub(crate) fn devices(&self) -> &Devices {
        &self.devices
    }

    pub(crate) fn grants(&self) -> &Grants {
        &self.grants
    }

    pub(crate) fn missions(&self) -> &Missions {
        &self.missions
    }

    pub(crate) fn holds(&self) -> &Holds {
        &self.holds
    }

    pub(crate) fn edges(&self) -> Edges<'_> {
        Edges::new(&self.devices, &self.grants, &self.holds, &self.dates, &self.remainders)
    }

    pub(crate) fn leavings(&self) -> Leavings<'_> {
        Leavings {
            directory: self,
            devices: &self.devices,
            missions: &self.missions,
            holds: &self.holds,
            dates: &self.dates,
        }
    }

    pub(crate) fn numbers(&self) -> &Numbers {
        &self.numbers
    }

    pub(crate) fn history(&self) -> &History {
        &self.history
    }

    /// The latest that was given to a card or a grant.
    pub(crate) fn number(&self) -> u64 {
        self.numbers.latest()
    }

    pub(crate) fn partitions(&self) -> u32 {
        self.devices.partitions()
    }

    /// Of the phone's name, whichever phone has that now.
    pub(crate) fn part(&self, device: DeviceIndex, mission: MissionIndex) -> Part {
        self.leavings().part(device, mission)
    }

    pub(crate) fn number_of(&self, item: Item) -> u64 {
        item.number(&self.devices, &self.grants, &self.keyless)
    }

    fn note_in_history(&mut self, partition: Partition, item: Item) {
        let number_of = |item: Item| item.number(&self.devices, &self.grants, &self.keyless);
        self.history.push(partition, (self.numbers.latest(), item), number_of);
    }

    /// Its name goes to another phone.
    fn take_name_from(&mut self, index: DeviceIndex) {
        self.devices.edit(index).holds_name = false;
        self.missions.delist(index);
        self.publish_card(index);
    }

    fn add_device(&mut self, device: Device, memberships: Vec<Membership>) {
        let index = self.devices.add(device);
        self.missions.add_device(index, &self.devices[index], memberships);
        self.publish_card(index);
    }

    fn add_grant(&mut self, grant: Grant, explicit_until: Time) {
        let index = self.grants.add(grant, explicit_until, &self.devices);
        self.publish_grant(index);
    }

    /// Gives the card a new number, for its own partition and for those at the far ends of its grants.
    fn publish_card(&mut self, index: DeviceIndex) {
        let device = self.devices.edit(index);
        device.number = self.numbers.draw();
        device.standing = device.next_standing();
        let far_ends = self.edges().grants_of(index).map(|grant| {
            let grant = &self.grants[grant];
            if grant.sender == index { grant.recipient } else { grant.sender }
        });
        let partitions: Vec<_> =
            far_ends.chain([index]).map(|device| self.devices[device].partition).collect();
        for partition in partitions {
            self.note_in_history(partition, Item::Card(index));
        }
    }

    fn publish_grant(&mut self, index: GrantIndex) {
        let is_closed = self.edges().is_closed(&self.grants[index]);
        let grant = self.grants.edit(index);
        grant.number = self.numbers.draw();
        if is_closed {
            grant.standing = Standing::Revoked;
        }
        for end in [grant.sender, grant.recipient] {
            self.note_in_history(self.devices[end].partition, Item::Grant(index));
        }
    }
}
