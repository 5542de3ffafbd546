//! The compact form of a history's lines.

use foldhash::{HashMap, HashSet};

use crate::Micros;
use crate::names::{Id, Name};

/// A sender and a recipient.
pub(crate) type Ends = (Name, Name);

/// One recipient's copy of a bundle.
#[derive(Clone, Copy)]
pub(crate) struct Sent {
    pub(crate) ends: Ends,
    pub(crate) id: Id,
    pub(crate) at: Micros,
    pub(crate) n: u64,
    pub(crate) expires_at: Micros,
    pub(crate) digest: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Word {
    Accepted,
    Refused,
    /// Refused for want of a grant.
    Withheld,
    /// Refused, since the sender cannot tell whether it was queued before its edge's revocation.
    InDoubt,
    Delivered,
    Expired,
    /// Ended for want of a grant.
    Barred,
    /// Ended, since it may be from before its edge's revocation.
    Doubted,
    /// Ended, since a later bundle has replaced it.
    Superseded,
    /// Not heard, but said by the sender.
    CancelAsked,
    /// Also said by the sender: an order is for this late joiner too.
    Addressed,
    /// For the last time before it was addressed.
    MetStaleRelay,
    Repeated,
    /// Also said by the sender: a later bundle has its key.
    Replaced,
    /// Such a bundle has left its sender.
    Offered,
    /// Only its header has.
    OfferedShrunk,
    Cancelled,
    /// An order has ended, since one end had left its mission.
    NotMember,
    /// Any other end of a bundle.
    Undelivered,
}

/// What a sender heard about one recipient's copy.
#[derive(Clone, Copy)]
pub(crate) struct Answer {
    pub(crate) id: Id,
    pub(crate) to: Name,
    pub(crate) at: Micros,
    pub(crate) word: Word,
}

#[derive(Clone, Copy)]
pub(crate) struct Handover {
    pub(crate) ends: Ends,
    pub(crate) at: Micros,
    pub(crate) relay: Name,
    pub(crate) id: Option<Id>,
}

#[derive(Clone, Copy)]
pub(crate) struct Delivery {
    pub(crate) ends: Ends,
    pub(crate) at: Micros,
    pub(crate) id: Id,
    pub(crate) digest: u64,
    pub(crate) late: bool,
    pub(crate) maybe_late: bool,
    pub(crate) urgent: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NoticeKind {
    /// Or may have, by its sender's earliest date.
    Expired,
    Lost,
    Cancelled,
    NotMember,
    /// Of a quarantine, a revocation, a branch, or what a restored recipient once had. It accounts for no gap.
    Remark,
    Other,
}

#[derive(Clone)]
pub(crate) struct Notice {
    pub(crate) ends: Ends,
    pub(crate) at: Micros,
    pub(crate) count: u64,
    /// It says that it may stand for more.
    pub(crate) at_least: bool,
    pub(crate) kind: NoticeKind,
    pub(crate) is_of_files: bool,
    pub(crate) ids: Vec<Id>,
}

#[derive(Clone, Copy)]
pub(crate) struct Grant {
    pub(crate) asked_at: Micros,
    pub(crate) at: Micros,
    pub(crate) expires_at: Micros,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) enum Subject {
    Device(Name),
    Edge(Ends),
}

#[derive(Clone, Copy)]
pub(crate) enum Order {
    RevokeAsked,
    RevokeCommitted,
    SuspendAsked,
    SuspendCommitted,
    Kept,
    ResumeAsked,
    ResumeCommitted,
}

/// What a report says of one device.
pub(crate) struct Reported {
    pub(crate) at: Micros,
    pub(crate) number: u64,
    pub(crate) vouched: bool,
    pub(crate) in_doubt: bool,
    pub(crate) all_named: bool,
    /// By sender, over all grants.
    pub(crate) shares: HashMap<Name, ReportedShare>,
}

#[derive(Default)]
pub(crate) struct ReportedShare {
    pub(crate) acknowledged: u64,
    pub(crate) maybe_handed: u64,
    pub(crate) unknown: u64,
    pub(crate) never_handed: u64,
    pub(crate) expired: u64,
    pub(crate) ids: Vec<Id>,
}

/// A line that is about no single bundle.
pub(crate) enum Fact {
    Online(Name),
    Offline(Name),
    Reported(Name, Box<Reported>),
    CaughtUp {
        device: Name,
        asked_at: Option<Micros>,
    },
    Hostile(Name),
    Undatable(Id),
    Unwatched {
        since: Micros,
    },
    Link {
        device: Name,
        transit: Micros,
    },
    Snapshot(Name),
    /// To the snapshot of that time, or else the newest.
    Rollback(Name, Option<Micros>),
    Skew(Name),
    Granted(Ends, Grant),
    Ordered(Subject, Order),
    ForMission {
        bundle: Id,
        mission: Name,
    },
    /// Leaving suspends a membership, and returning resumes it.
    Moved {
        device: Name,
        mission: Name,
        order: Order,
    },
    Numbered {
        number: u64,
        subjects: Vec<Subject>,
    },
    Release {
        device: Name,
        before: Micros,
    },
    NodeFault {
        action: String,
        target: String,
    },
    Searched {
        bytes: u64,
        found: Vec<String>,
    },
    Outcomes {
        receipts: bool,
    },
    Settled {
        timed_out: bool,
    },
}

#[derive(Default)]
pub(crate) struct Records {
    pub(crate) lines: u64,
    pub(crate) sent: Vec<Sent>,
    pub(crate) dated: Vec<Id>,
    pub(crate) answers: Vec<Answer>,
    pub(crate) handovers: Vec<Handover>,
    pub(crate) deliveries: Vec<Delivery>,
    pub(crate) notices: Vec<Notice>,
    pub(crate) facts: Vec<(Micros, Fact)>,
    pub(crate) files: HashSet<Id>,
    pub(crate) urgent: HashSet<Id>,
    /// A history need not say what its recipients were shown.
    pub(crate) shows_urgency: bool,
}

impl Records {
    /// Keeps the parts' order.
    pub(crate) fn join(parts: Vec<Self>) -> Self {
        let mut all = Self::default();
        for part in parts {
            all.lines += part.lines;
            all.sent.extend(part.sent);
            all.dated.extend(part.dated);
            all.answers.extend(part.answers);
            all.handovers.extend(part.handovers);
            all.deliveries.extend(part.deliveries);
            all.notices.extend(part.notices);
            all.facts.extend(part.facts);
            all.files.extend(part.files);
            all.urgent.extend(part.urgent);
            all.shows_urgency |= part.shows_urgency;
        }
        all
    }

    pub(crate) fn dated_twice(&self) -> HashSet<Id> {
        let mut seen = HashSet::default();
        self.dated.iter().copied().filter(|id| !seen.insert(*id)).collect()
    }

    /// Takes out what is about files, in its order. Answers stay, since they are found by id.
    pub(crate) fn split_off_files(&mut self) -> Self {
        let files = std::mem::take(&mut self.files);
        Self {
            sent: self.sent.extract_if(.., |it| files.contains(&it.id)).collect(),
            handovers: self
                .handovers
                .extract_if(.., |it| it.id.is_some_and(|id| files.contains(&id)))
                .collect(),
            deliveries: self.deliveries.extract_if(.., |it| files.contains(&it.id)).collect(),
            notices: self.notices.extract_if(.., |it| it.is_of_files).collect(),
            ..Self::default()
        }
    }

    /// Each list must be sorted by its ends.
    pub(crate) fn edges(&self) -> Vec<Ends> {
        fn distinct<T>(sorted: &[T], ends: fn(&T) -> Ends) -> impl Iterator<Item = Ends> {
            sorted.chunk_by(move |one, next| ends(one) == ends(next)).map(move |run| ends(&run[0]))
        }
        let mut edges: Vec<_> = distinct(&self.sent, |it| it.ends)
            .chain(distinct(&self.handovers, |it| it.ends))
            .chain(distinct(&self.deliveries, |it| it.ends))
            .chain(distinct(&self.notices, |it| it.ends))
            .collect();
        edges.sort_unstable();
        edges.dedup();
        edges
    }
}
