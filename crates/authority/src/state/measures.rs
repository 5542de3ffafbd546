//! A revocation's measures: one kind of action, and the ids that it applies to.

use postern_wire::pb::MeasureKind;
use postern_wire::{Signable, pb};

pub(crate) fn measure(kind: MeasureKind, subjects: impl Iterator<Item = [u8; 16]>) -> pb::Measure {
    pb::Measure { kind: kind.into(), subjects: subjects.flatten().collect(), ..Default::default() }
}

pub(crate) fn subjects(measure: &pb::Measure) -> impl ExactSizeIterator<Item = [u8; 16]> {
    measure.subjects.as_chunks().0.iter().copied()
}

/// What a revocation does, such as "suspend device: 2".
pub(crate) fn describe(signed: &pb::Signed) -> String {
    let measures = pb::Revocation::unverified(signed).unwrap_or_default().measures;
    let describe = |measure: &pb::Measure| {
        let kind = measure.kind().as_str_name().trim_start_matches("MEASURE_KIND_").replace('_', " ");
        let kind = if measure.is_without_cause { "end grant".into() } else { kind.to_lowercase() };
        format!("{kind}: {}", subjects(measure).len())
    };
    measures.iter().map(describe).collect::<Vec<_>>().join(", ")
}
