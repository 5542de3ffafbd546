//! Gives each gap on an edge a notice of its own, for the check of P5.

use crate::Micros;
use crate::edge::{Edge, Parcel};
use crate::records::NoticeKind;

pub(super) struct Notices<'a> {
    edge: &'a Edge<'a>,
    /// When each came, how much of its count no gap has taken yet, and whether that is a least count.
    unspent: Vec<(Micros, u64, bool)>,
    /// How many gaps have shared a least count that was spent.
    uncounted: usize,
}

impl<'a> Notices<'a> {
    pub(super) fn of(edge: &'a Edge<'a>) -> Self {
        let of_gaps = edge.notices.iter().filter(|notice| notice.kind != NoticeKind::Remark);
        Self {
            edge,
            unspent: of_gaps.map(|notice| (notice.at, notice.count, notice.at_least)).collect(),
            uncounted: 0,
        }
    }

    /// Whether a notice that came between the parcel's expiry and `by` can stand for it. As `by` only
    /// rises from call to call, taking the earliest notice leaves the most for later gaps.
    pub(super) fn account_for(&mut self, parcel: &Parcel, by: Micros) -> bool {
        let (edge, sent) = (self.edge, parcel.sent);
        let first = self.unspent.partition_point(|&(at, ..)| {
            at + edge.context.clock_error < sent.at || !edge.may_be_over(sent.expires_at, at)
        });
        let end = self.unspent.partition_point(|&(at, ..)| at <= by).max(first);
        let fitting = &mut self.unspent[first..end];
        // A least count takes the gap before any later notice does, which a later gap may need.
        let open = fitting.iter().rposition(|(.., at_least)| *at_least);
        let open = open.filter(|&index| self.uncounted < numbers_used_twice(edge, fitting[index].0));
        let mut counting = fitting.iter_mut().take(open.map_or(usize::MAX, |index| index + 1));
        if let Some((_, count, _)) = counting.find(|(_, count, _)| *count > 0) {
            *count -= 1;
            return true;
        }
        self.uncounted += usize::from(open.is_some());
        open.is_some()
    }
}

/// Even a least count is short by no more than the numbers that a restored sender has used again,
/// for each time that the recipient learns of them.
fn numbers_used_twice(edge: &Edge, by: Micros) -> usize {
    let by = by + edge.context.clock_error;
    // What a backup lacks, or holds before its acceptance, can have a place that the restored sender does not know.
    let is_forgotten = |parcel: &&Parcel| {
        let mut restores = edge.sender.restores.iter();
        restores.any(|it| it.snapshot < parcel.accepted_at && (parcel.sent.at..=by).contains(&it.at))
    };
    let forgotten = edge.parcels.iter().filter(is_forgotten).count();
    forgotten * (1 + edge.recipient.restores.iter().filter(|restore| restore.at <= by).count())
}
