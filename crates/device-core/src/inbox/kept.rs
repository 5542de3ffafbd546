//! What a request for mail names as stored and not signed for, so that relays need not send it all again.

use std::collections::BTreeMap;

use postern_wire::{GrantId, Place};

use super::acknowledge::held_headers;
use super::{Inbox, roll_call};
use crate::Result;
use crate::transaction::Transaction;

/// With the most partial bodies, this many still fit one frame.
const KEPT_MAX: usize = 20_000;

impl Inbox {
    /// The tip of each branch, which stands for its ancestors. None is lost, or descends from one that is.
    pub(super) fn kept(&self, tx: &mut Transaction) -> Result<Vec<(GrantId, Place)>> {
        let headers = if self.lacks_names() { roll_call::answered(tx)? } else { held_headers(tx)? };
        let mut places = Vec::from_iter(headers.iter().map(|it| (it.grant, it.place)));
        places.sort_unstable();
        let (mut missing, mut tips) = (self.first_missing(), BTreeMap::<_, Place>::new());
        for (grant, place) in places {
            let (run, parent) = ((grant, place.run), (grant, place.parent));
            if missing.get(&parent).is_some_and(|seq| *seq < place.first) {
                missing.insert(run, place.first);
            }
            let seq = missing.get(&run).map_or(place.seq, |seq| place.seq.min(seq - 1));
            if seq >= place.first {
                tips.insert(run, Place { seq, ..place });
                if tips.get(&parent).is_some_and(|tip| tip.seq < place.first) {
                    tips.remove(&parent);
                }
            }
        }
        Ok(tips.into_iter().map(|((grant, _), tip)| (grant, tip)).take(KEPT_MAX).collect())
    }
}
