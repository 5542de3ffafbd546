//! Gives each gap on an edge a notice of its own, for the check of P5.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::Micros;
use crate::edge::{Edge, Parcel};
use crate::records::NoticeKind;

pub(super) struct Notices<'a> {
    edge: &'a Edge<'a>,
    /// When each came, its count, and whether that is a least count.
    notices: Vec<(Micros, u64, bool)>,
    gaps: Vec<Gap>,
    /// The gaps that each place holds. The places are the notices, and then one for each gap that goes uncounted.
    holders: Vec<Vec<usize>>,
}

struct Gap {
    fitting: Range<usize>,
    /// The places that a fitting least count allows it besides.
    uncounted: Range<usize>,
}

impl<'a> Notices<'a> {
    pub(super) fn of(edge: &'a Edge<'a>) -> Self {
        let of_gaps = edge.notices.iter().filter(|notice| notice.kind != NoticeKind::Remark);
        let notices = of_gaps.map(|notice| (notice.at, notice.count, notice.at_least)).collect();
        Self { edge, notices, gaps: Vec::new(), holders: Vec::new() }
    }

    /// Whether a notice that came between the parcel's expiry and `by` can stand for it, while every earlier
    /// gap keeps one too.
    pub(super) fn account_for(&mut self, parcel: &Parcel, by: Micros) -> bool {
        let (edge, sent) = (self.edge, parcel.sent);
        let first = self.notices.partition_point(|&(at, ..)| {
            at + edge.context.clock_error < sent.at || !edge.may_be_skipped(parcel, at)
        });
        let fitting = first..self.notices.partition_point(|&(at, ..)| at <= by).max(first);
        let open = self.notices[fitting.clone()].iter().rfind(|(.., at_least)| *at_least);
        let end = self.notices.len() + open.map_or(0, |&(at, ..)| numbers_used_twice(edge, at));
        self.holders.resize(end.max(self.holders.len()), Vec::new());
        self.gaps.push(Gap { fitting, uncounted: self.notices.len()..end });
        self.seat(self.gaps.len() - 1, &mut BTreeSet::new())
    }

    /// Finds the gap a place, and moves others if it must.
    fn seat(&mut self, gap: usize, tried: &mut BTreeSet<usize>) -> bool {
        let mut places = self.gaps[gap].fitting.clone().chain(self.gaps[gap].uncounted.clone());
        let size = |place: usize| self.notices.get(place).map_or(1, |&(_, count, _)| count);
        if let Some(free) = places.clone().find(|&place| (self.holders[place].len() as u64) < size(place)) {
            self.holders[free].push(gap);
            return true;
        }
        places.any(|place| {
            let movable = if tried.insert(place) { self.holders[place].len() } else { 0 };
            let moved = (0..movable).find(|&at| self.seat(self.holders[place][at], tried));
            moved.inspect(|&at| self.holders[place][at] = gap).is_some()
        })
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
