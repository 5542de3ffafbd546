//! Neighbouring records that share one read.

use crate::Location;

/// Reading this much more costs less than reading once more.
const GAP_BYTES_MAX: u64 = 8 << 10;
const SPAN_BYTES_MAX: u64 = 512 << 10;

pub(super) struct Wanted {
    pub at: Location,
    /// `None` for an extent that is only fetched.
    pub token: Option<u64>,
}

/// Records of one segment, in its order, that one read brings. Never empty.
pub(super) struct Span(pub Vec<Wanted>);

impl Span {
    pub(super) fn first(&self) -> Location {
        self.0[0].at
    }

    /// An extent always has several records.
    pub(super) fn has_several(&self) -> bool {
        self.0.len() > 1 || self.0[0].token.is_none()
    }

    pub(super) fn bytes(&self) -> u64 {
        self.0.iter().map(|wanted| wanted.at.end()).max().unwrap_or(0) - u64::from(self.first().offset)
    }
}

/// In the order of their lowest tokens, which is the order that owners need them in.
pub(super) fn join_neighbours(wanted: &mut Vec<Wanted>) -> Vec<Span> {
    let mut spans = Vec::new();
    // Descending, so that each span comes off the end.
    wanted.sort_unstable_by_key(|wanted| std::cmp::Reverse((wanted.at, wanted.token)));
    while let Some(first) = wanted.pop() {
        let (segment, start, mut end) = (first.at.segment, u64::from(first.at.offset), first.at.end());
        let mut span = vec![first];
        while let Some(next) = wanted.pop_if(|Wanted { at, .. }| {
            at.segment == segment
                && u64::from(at.offset) <= end + GAP_BYTES_MAX
                && at.end() <= start + SPAN_BYTES_MAX
        }) {
            end = end.max(next.at.end());
            span.push(next);
        }
        spans.push(Span(span));
    }
    spans.sort_by_cached_key(|span| span.0.iter().map(|wanted| wanted.token).min());
    spans
}
