//! What every edge and every check is judged against.

use std::ops::Range;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use crate::names::{Id, Name, Names};
use crate::records::{Records, Word};
use crate::timeline::{NEVER, Permission, Timeline};
use crate::{Micros, Options, isolation};

/// A whole history, sorted for look-up.
pub(crate) struct Context {
    pub(crate) records: Records,
    pub(crate) files: Records,
    pub(crate) timeline: Timeline,
    pub(crate) no_permission: Permission,
    /// When any node was under a fault.
    pub(crate) troubled: Vec<Range<Micros>>,
    pub(crate) clock_error: Micros,
    pub(crate) transit: Micros,
    pub(crate) expiry_margin: Micros,
    pub(crate) latest_expiries: HashMap<Id, Micros>,
    /// The bundles to which several copies of their sender have each given an expiry.
    pub(crate) dated_twice: HashSet<Id>,
    /// For each relay, when it could get no checkpoint.
    pub(crate) isolated: HashMap<Name, Vec<Range<Micros>>>,
    /// Whether the recorder kept what senders heard of their bundles' ends.
    pub(crate) has_outcomes: bool,
    names: Names,
}

impl Context {
    pub(crate) fn new(mut records: Records, names: Names, options: &Options) -> Self {
        let mut dated_twice = records.dated_twice();
        dated_twice.extend(options.latest_expiries.iter().map(|(id, _)| Id::of(id)));
        let latest_expiries = options.latest_expiries.iter().map(|(id, at)| (Id::of(id), *at)).collect();
        // Stable sorts: lines of the same microsecond keep their file's order.
        records.sent.par_sort_by_key(|sent| (sent.ends, sent.at, sent.n));
        records.answers.par_sort_by_key(|answer| (answer.to, answer.id, answer.at));
        records.handovers.par_sort_by_key(|handover| (handover.ends, handover.at));
        records.deliveries.par_sort_by_key(|delivery| (delivery.ends, delivery.at));
        records.notices.par_sort_by_key(|notice| (notice.ends, notice.at));
        let mut timeline = Timeline::new(std::mem::take(&mut records.facts), names.all().count());
        for sent in &records.sent {
            let sender = &mut timeline.devices[sent.ends.0 as usize];
            sender.last_sent = sender.last_sent.max(sent.at);
        }
        let relays = names.all().filter(|(_, text)| text.starts_with("relay:"));
        let micros = |span: Duration| span.as_micros().min(u128::from(NEVER / 4)) as Micros;
        Self {
            no_permission: Permission::default(),
            troubled: isolation::troubled(&timeline.faults),
            clock_error: micros(options.clock_error),
            transit: micros(options.transit),
            expiry_margin: micros(options.expiry_margin),
            latest_expiries,
            dated_twice,
            isolated: relays
                .map(|(name, text)| (name, isolation::isolated(text, &timeline.faults)))
                .collect(),
            has_outcomes: timeline.follows_receipts.is_some()
                || records.answers.iter().any(|it| {
                    matches!(it.word, Word::Delivered | Word::Expired | Word::Cancelled | Word::Undelivered)
                }),
            files: records.split_off_files(),
            records,
            timeline,
            names,
        }
    }

    pub(crate) fn name(&self, name: Name) -> impl std::fmt::Display {
        self.names.text(name).escape_debug()
    }

    pub(crate) fn time(&self, at: Micros) -> String {
        if at >= NEVER {
            "never".into()
        } else {
            format!("{:.6}", (at as f64 - self.timeline.start as f64) / 1e6)
        }
    }

    /// When the run was last at rest, or else its end.
    pub(crate) fn settled_at(&self) -> Micros {
        self.timeline.settled.map_or(self.timeline.end, |(at, _)| at)
    }
}
