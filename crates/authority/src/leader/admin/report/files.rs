//! Puts together what the custodians say of one edge's files.

use std::collections::BTreeSet;

use postern_admin::{FileAccount, Tally};
use postern_wire::pb::{EdgeEvidence, FileEvidence};

use super::edge::Bounds;

/// `None` if no custodian has told of any.
pub(super) fn tally(said: &[EdgeEvidence], bounds: Bounds) -> Option<FileAccount> {
    let said = Vec::from_iter(said.iter().filter_map(|it| it.files.as_ref()));
    let runs = |list: fn(&FileEvidence) -> &Vec<u64>| said.iter().flat_map(move |it| list(it)).copied();
    let waiting = || said.iter().flat_map(|it| &it.waiting);
    let at_least = said.iter().any(|it| it.is_cut_short);
    // A relay that has told only of its latest handovers may have made any other.
    let spared =
        waiting().filter(|it| if at_least { it.queued_after >= bounds.cleared } else { bounds.spares(it) });
    // A file that was signed off has left no time to compare with the clearances.
    let declined = runs(|it| &it.declined).filter(|_| bounds.doubt == 0 && !at_least);

    let mut counted = BTreeSet::new();
    let mut count_new =
        |runs: &mut dyn Iterator<Item = u64>| runs.filter(|run| counted.insert(*run)).count() as u64;
    let total = Tally {
        acknowledged: count_new(&mut runs(|it| &it.collected)),
        maybe_handed: count_new(&mut runs(|it| &it.handed)),
        never_handed: count_new(&mut spared.map(|it| it.run).chain(declined)),
        unknown: count_new(&mut waiting().map(|it| it.run).chain(runs(|it| &it.declined))),
        expired: 0,
    };
    (!said.is_empty()).then_some(FileAccount { total, at_least })
}
