//! Whom each import, renewal or replacement touched. Its audit entry names only a few of them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use postern_wire::Time;
use serde::{Deserialize, Serialize};

use super::change::Change;
use super::directory::{DeviceIndex, Directory, Grant, Rows};
use super::operators::{Issue, OperatorIndex, Operators};
use super::records::Record;

/// A new phone gets grants too, but the devices at their far ends are not what its entry is about. And one
/// roster has an entry each for its joiners, its corrections and its ids, often with the same time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Issued {
    Devices,
    Grants,
    Corrections,
    Ids,
}

type Key = (Time, Issued, OperatorIndex);

/// An entry and the changes that it stands for have the same operator and time, so those are the key. The
/// devices are kept as ranges, so that a daily import of every grant adds a few bytes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Touched(Arc<BTreeMap<Key, Arc<Vec<Range<DeviceIndex>>>>>);

impl Touched {
    /// For a state that kept no such record. Each device and grant still tells of its latest issue.
    pub(super) fn recall(directory: &Directory) -> Self {
        let mut touched = Self::default();
        touched.note_devices(directory, 0);
        touched.note_grants(directory, 0);
        touched
    }

    pub(crate) fn by<'a>(
        &'a self,
        operators: &Operators,
        record: &Record,
        issued: Issued,
    ) -> impl Iterator<Item = DeviceIndex> + use<'a> {
        let (at, keys) = (record.at, record.keys(operators));
        let then = self.0.range((at, issued, OperatorIndex::MIN)..=(at, issued, OperatorIndex::MAX));
        let own = then.filter(move |((.., by), _)| keys.contains(by));
        own.flat_map(|(_, ranges)| ranges.iter().cloned().flatten())
    }

    pub(super) fn is_within(&self, devices: usize) -> bool {
        self.0.values().flat_map(|ranges| ranges.last()).all(|range| range.end as usize <= devices)
    }

    /// For a change that has been applied to a directory of so many devices and grants.
    pub(super) fn note(&mut self, change: &Change, directory: &Directory, (devices, grants): (usize, usize)) {
        self.note_devices(directory, devices);
        match change {
            Change::Issue(batch) | Change::Stage { batch, .. } => match &batch.rows {
                Rows::Devices { rows, .. } => {
                    let named = rows.iter().filter_map(|row| directory.devices().by_name(&row.name));
                    self.add(batch.issue, Issued::Corrections, named.filter(|it| (*it as usize) < devices));
                }
                Rows::Grants { rows, .. } | Rows::ListedGrants { rows, .. } => {
                    self.add(
                        batch.issue,
                        Issued::Grants,
                        rows.iter().flat_map(|row| [row.sender, row.recipient]),
                    );
                }
            },
            Change::Reinvite { device, issue, .. } => self.add(*issue, Issued::Devices, [*device]),
            Change::Identify { people, issue, .. } => {
                let named = people.iter().filter_map(|person| directory.devices().by_name(&person.0.device));
                self.add(*issue, Issued::Ids, named);
            }
            Change::Renew { grants, issue, .. } => {
                self.add(*issue, Issued::Grants, grants.iter().flat_map(|it| ends(&directory.grants()[*it])));
            }
            Change::AdoptGrant(_) => self.note_grants(directory, grants),
            _ => {}
        }
    }

    fn note_devices(&mut self, directory: &Directory, first: usize) {
        let indexes = first as DeviceIndex..directory.devices().len() as DeviceIndex;
        self.add_each(Issued::Devices, indexes.map(|index| (directory.devices()[index].issue, index)));
    }

    fn note_grants(&mut self, directory: &Directory, first: usize) {
        let grants = (first as u32..directory.grants().len() as u32).map(|index| &directory.grants()[index]);
        self.add_each(Issued::Grants, grants.flat_map(|grant| ends(grant).map(|end| (grant.issue, end))));
    }

    fn add_each(&mut self, issued: Issued, devices: impl Iterator<Item = (Issue, DeviceIndex)>) {
        let mut by_issue = BTreeMap::<_, Vec<_>>::new();
        devices.for_each(|(Issue { by, at }, device)| by_issue.entry((by, at)).or_default().push(device));
        by_issue.into_iter().for_each(|((by, at), devices)| self.add(Issue { by, at }, issued, devices));
    }

    fn add(&mut self, issue: Issue, issued: Issued, devices: impl IntoIterator<Item = DeviceIndex>) {
        let ranges =
            Arc::make_mut(Arc::make_mut(&mut self.0).entry((issue.at, issued, issue.by)).or_default());
        let is_known = |device: &DeviceIndex| {
            ranges.get(ranges.partition_point(|it| it.end <= *device)).is_some_and(|it| it.contains(device))
        };
        let new: Vec<_> = devices.into_iter().filter(|it| !is_known(it)).map(|it| it..it + 1).collect();
        if new.is_empty() {
            return;
        }
        ranges.extend(new);
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, earlier| {
            let joins = next.start <= earlier.end;
            if joins {
                earlier.end = earlier.end.max(next.end);
            }
            joins
        });
        ranges.shrink_to_fit();
    }
}

fn ends(grant: &Grant) -> [DeviceIndex; 2] {
    [grant.sender, grant.recipient]
}
