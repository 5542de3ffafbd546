//! Why each device and grant is suspended.
//!
//! Say that `ana`'s phone is missing and suspended, and that her whole mission is then suspended for an hour. To
//! resume the mission must not resume her. So each suspension has a *cause*: a mission, a key, or none if the subject
//! was named. A resumption with a cause lifts that one, and a resumption by name lifts all.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use postern_wire::pb;
use postern_wire::pb::MeasureKind::{self, ResumeDevice, ResumeGrant, SuspendDevice, SuspendGrant};

use crate::state::measures::{measure, subjects};

type Subject = [u8; 16];

/// For each cause, the revocation that first gave it.
#[derive(Default)]
pub(crate) struct Suspensions(BTreeMap<Subject, BTreeMap<Bytes, u64>>);

impl Suspensions {
    pub(crate) fn take(&mut self, measure: &pb::Measure, number: u64) {
        // Its bytes may be part of a large frame.
        let cause = Bytes::copy_from_slice(&measure.cause);
        for subject in subjects(measure) {
            match measure.kind() {
                ResumeDevice | ResumeGrant => _ = self.0.remove(&subject),
                _ if measure.lifts_cause => {
                    _ = self.0.entry(subject).and_modify(|own| _ = own.remove(&cause))
                }
                _ => _ = self.0.entry(subject).or_default().entry(cause.clone()).or_insert(number),
            }
        }
    }

    /// The earliest revocation that keeps the subject suspended.
    pub(crate) fn first(&self, subject: Subject) -> Option<u64> {
        self.0.get(&subject)?.values().copied().min()
    }

    /// The revocation that has suspended the subject for that cause, while that lasts.
    pub(crate) fn number_for(&self, subject: Subject, cause: &[u8]) -> Option<u64> {
        self.0.get(&subject)?.get(cause).copied()
    }

    pub(crate) fn causes(&self, subject: Subject) -> impl Iterator<Item = &Bytes> {
        self.0.get(&subject).into_iter().flat_map(BTreeMap::keys)
    }

    pub(crate) fn with_cause<'a>(&'a self, cause: &'a [u8]) -> impl Iterator<Item = Subject> + 'a {
        self.0.iter().filter(move |(_, causes)| causes.contains_key(cause)).map(|(subject, _)| *subject)
    }

    /// The subjects that these resumptions leave suspended, each with a revocation that keeps it so.
    pub(crate) fn outlasting<'a>(
        &self,
        measures: impl IntoIterator<Item = &'a pb::Measure>,
    ) -> BTreeMap<Subject, u64> {
        let mut lifted = BTreeMap::<_, BTreeSet<&[u8]>>::new();
        for measure in measures.into_iter().filter(|it| matches!(it.kind(), ResumeDevice | ResumeGrant)) {
            subjects(measure)
                .for_each(|subject| _ = lifted.entry(subject).or_default().insert(&measure.cause));
        }
        let outlasting = |(subject, lifted): (Subject, BTreeSet<&[u8]>)| {
            let causes = self.0.get(&subject).filter(|_| !lifted.contains(&[][..]))?;
            let others = causes.iter().filter(|(cause, _)| !lifted.contains(&cause[..]));
            Some((subject, others.map(|(_, number)| *number).max()?))
        };
        lifted.into_iter().filter_map(outlasting).collect()
    }

    /// Relays know no causes. So they are told to resume only the subjects that have none left.
    pub(in crate::state) fn settle(&self, measures: Vec<pb::Measure>) -> Vec<pb::Measure> {
        let outlasting = self.outlasting(&measures);
        let split = |asked: pb::Measure| {
            let suspension = match asked.kind() {
                ResumeDevice => SuspendDevice,
                ResumeGrant => SuspendGrant,
                _ => return vec![asked],
            };
            let part = |kind: MeasureKind, stays: bool| pb::Measure {
                cause: asked.cause.clone(),
                lifts_cause: stays,
                ..measure(kind, subjects(&asked).filter(|it| outlasting.contains_key(it) == stays))
            };
            let parts = [part(asked.kind(), false), part(suspension, true)];
            parts.into_iter().filter(|it| !it.subjects.is_empty()).collect()
        };
        if outlasting.is_empty() { measures } else { measures.into_iter().flat_map(split).collect() }
    }
}
