//! All that a history says about one sender and one recipient, and what was allowed between them when.

use foldhash::HashMap;

use crate::Micros;
use crate::context::Context;
use crate::names::Id;
use crate::records::{Answer, Delivery, Ends, Handover, Notice, NoticeKind, Records, Sent, Word};
use crate::timeline::{Change, Device, NEVER, Permission, Suspension};

/// The oldest that a checkpoint may be when a relay releases.
pub(crate) const LEASE: Micros = 10_000_000;

/// One bundle on this edge. Each time is that of the first such line, or `NEVER`.
pub(crate) struct Parcel<'a> {
    pub(crate) sent: &'a Sent,
    /// An order for a late joiner, which a restored backup held without her. Each copy of its sender then
    /// decides for itself whether she gets it.
    pub(crate) may_be_for_others: bool,
    /// When a later value has replaced it in a copy of its sender that has never sent it.
    pub(crate) replacements: Vec<Micros>,
    pub(crate) repeated_at: Micros,
    pub(crate) accepted_at: Micros,
    pub(crate) refused_at: Micros,
    /// When it was refused for want of a grant.
    pub(crate) withheld_at: Micros,
    pub(crate) doubted_at: Micros,
    pub(crate) cancel_asked_at: Micros,
    pub(crate) cancelled_at: Micros,
    /// When its recipient was told that it was cancelled.
    pub(crate) withdrawn_at: Micros,
    /// When its recipient had a notice in its place that one end's leaving accounts for.
    pub(crate) stopped_at: Micros,
    pub(crate) handed_at: Micros,
    pub(crate) delivered_at: Micros,
    /// The last that its sender heard of its end.
    pub(crate) told: Option<Word>,
    pub(crate) answers: &'a [Answer],
    /// When a sender that had forgotten its acceptance called it expired or barred.
    pub(crate) given_up_at: Micros,
}

pub(crate) struct Edge<'a> {
    pub(crate) context: &'a Context,
    pub(crate) ends: Ends,
    pub(crate) is_of_files: bool,
    pub(crate) sender: &'a Device,
    pub(crate) recipient: &'a Device,
    pub(crate) permission: &'a Permission,
    /// This and the next three are in order of time.
    pub(crate) parcels: Vec<Parcel<'a>>,
    pub(crate) handovers: &'a [Handover],
    pub(crate) deliveries: &'a [Delivery],
    pub(crate) notices: &'a [Notice],
    by_id: HashMap<Id, usize>,
}

impl<'a> Edge<'a> {
    pub(crate) fn new(context: &'a Context, records: &'a Records, ends: Ends) -> Self {
        let timeline = &context.timeline;
        let sent = run_of(&records.sent, ends, |sent| sent.ends);
        let mut edge = Self {
            context,
            ends,
            is_of_files: std::ptr::eq(records, &context.files),
            sender: &timeline.devices[ends.0 as usize],
            recipient: &timeline.devices[ends.1 as usize],
            permission: timeline.permissions.get(&ends).unwrap_or(&context.no_permission),
            parcels: sent.iter().map(|sent| Parcel::new(context, sent)).collect(),
            handovers: run_of(&records.handovers, ends, |handover| handover.ends),
            deliveries: run_of(&records.deliveries, ends, |delivery| delivery.ends),
            notices: run_of(&records.notices, ends, |notice| notice.ends),
            by_id: sent.iter().enumerate().map(|(index, sent)| (sent.id, index)).collect(),
        };
        for handover in edge.handovers.iter().rev() {
            if let Some(index) = handover.id.and_then(|id| edge.index(id)) {
                edge.parcels[index].handed_at = handover.at;
            }
        }
        for delivery in edge.deliveries.iter().rev() {
            if let Some(index) = edge.index(delivery.id) {
                edge.parcels[index].delivered_at = delivery.at;
            }
        }
        for notice in edge.notices.iter().rev().filter(|notice| notice.kind == NoticeKind::Cancelled) {
            for index in notice.ids.iter().filter_map(|id| edge.by_id.get(id)) {
                edge.parcels[*index].withdrawn_at = notice.at;
            }
            // A notice need not name its bundle. The check of P5 gives each gap a notice of its own.
            if notice.ids.is_empty() {
                let by = notice.at + context.clock_error;
                let asked = edge.parcels.iter_mut().filter(|parcel| parcel.cancel_asked_at <= by);
                let missing =
                    asked.filter(|parcel| !parcel.is_delivered() || !edge.sender.restores.is_empty());
                missing.for_each(|parcel| parcel.withdrawn_at = notice.at);
            }
        }
        let is_for_leaving =
            |it: &&Notice| it.kind == NoticeKind::NotMember && !timeline.memberships.is_empty();
        for notice in edge.notices.iter().rev().filter(is_for_leaving) {
            // A recipient that was restored cannot always name the bundle.
            // If it is restored once more, it forgets the notice, and may still get the bundle.
            let recipient = edge.recipient;
            let is_unnamed = |it: &Parcel| {
                notice.ids.is_empty() && (!it.is_delivered() || recipient.forgot(notice.at, it.delivered_at))
            };
            for index in 0..edge.parcels.len() {
                let parcel = &edge.parcels[index];
                if (notice.ids.contains(&parcel.sent.id) || is_unnamed(parcel))
                    && edge.may_be_stopped(parcel, notice.at)
                {
                    edge.parcels[index].stopped_at = notice.at;
                }
            }
        }
        edge
    }

    /// The times that either end was out of the parcel's mission, if it has one.
    pub(crate) fn absences(&self, parcel: &Parcel) -> impl Iterator<Item = &'a Suspension> + use<'a> {
        let (timeline, ends) = (&self.context.timeline, [self.ends.0, self.ends.1]);
        let mission = timeline.missions.get(&parcel.sent.id).copied();
        let memberships = ends.into_iter().filter_map(move |end| timeline.memberships.get(&(end, mission?)));
        memberships.flat_map(|membership| &membership.suspensions)
    }

    /// Whether a relay or the sender may have known of an absence between the parcel's sending and `by`.
    pub(crate) fn may_be_stopped(&self, parcel: &Parcel, by: Micros) -> bool {
        let error = self.context.clock_error;
        self.absences(parcel).any(|it| {
            it.start.asked.max(parcel.sent.at) <= by.saturating_add(error)
                && parcel.sent.at <= it.end.committed + LEASE + error
        })
    }

    /// Whether its sender may by then know nothing of this recipient's copy.
    pub(crate) fn may_be_forgotten(&self, parcel: &Parcel, by: Micros) -> bool {
        let addressed = parcel.answers.iter().find(|it| it.word == Word::Addressed);
        let repeat = parcel.answers.iter().rfind(|it| it.word == Word::Repeated && it.at <= by);
        self.sender.forgot(repeat.map_or(parcel.sent.at, |it| it.at), by)
            || addressed.is_some_and(|it| self.sender.forgot(it.at, by))
    }

    /// Whether a second copy of its sender has had it by then, from a backup or from its ticket.
    pub(crate) fn was_brought_back(&self, parcel: &Parcel, by: Micros) -> bool {
        self.sender.restored_with(parcel.sent.at, by) || parcel.repeated_at <= by
    }

    pub(crate) fn index(&self, id: Id) -> Option<usize> {
        self.by_id.get(&id).copied()
    }

    pub(crate) fn parcel(&self, id: Id) -> Option<&Parcel<'a>> {
        self.index(id).map(|index| &self.parcels[index])
    }

    /// The earliest that bytes which arrived at `at` can have left their relay, by any machine's clock.
    pub(crate) fn left_after(&self, at: Micros) -> Micros {
        at.saturating_sub(self.context.clock_error + self.context.transit + self.recipient.transit(at))
    }

    /// A handover's time for a finding's evidence, with what the history knows against it. That excuses nothing.
    pub(crate) fn arrival(&self, at: Micros) -> String {
        let (context, time) = (self.context, self.context.time(at));
        let gaps = context.timeline.unwatched.iter().filter(|gap| gap.contains(&at));
        match gaps.map(|gap| gap.start).min() {
            _ if self.recipient.transit(at) > 0 => format!("{time} (or earlier, to the slow link's proxy)"),
            Some(since) => {
                format!("{time} (or as early as {}: a driver was not watching)", context.time(since))
            }
            None => time,
        }
    }

    /// Each copy of a restored sender may have given it an expiry of its own.
    pub(crate) fn latest_expiry(&self, parcel: &Parcel) -> Micros {
        *self.context.latest_expiries.get(&parcel.sent.id).unwrap_or(&parcel.sent.expires_at)
    }

    /// Whether a node may by then have taken something that ends at `expires_at` for over.
    pub(crate) fn may_be_over(&self, expires_at: Micros, by: Micros) -> bool {
        expires_at <= by.saturating_add(self.context.clock_error + self.context.expiry_margin)
    }

    /// Whether relays had to go on releasing, until then, something that ends at `expires_at`.
    fn lasts(&self, expires_at: Micros, until: Micros) -> bool {
        !self.may_be_over(expires_at, until)
    }

    pub(crate) fn suspensions(&self) -> impl Iterator<Item = &Suspension> {
        [&self.sender.orders, &self.recipient.orders, &self.permission.orders]
            .into_iter()
            .flat_map(|it| &it.suspensions)
    }

    /// When a grant that may have reopened the edge after this revocation was asked for.
    pub(crate) fn reopened_after(&self, revocation: &Change) -> Micros {
        let later = self.permission.grants.iter().filter(|grant| grant.at >= revocation.asked);
        later.map(|grant| grant.asked_at).min().unwrap_or(NEVER)
    }

    /// Whether a revocation asked for by then may have ended the grant that the parcel was sealed under.
    pub(crate) fn may_be_purged(&self, parcel: &Parcel, by: Micros) -> bool {
        let mut revocations = self.permission.orders.revocations.iter();
        revocations.any(|it| it.asked <= by + self.context.clock_error && !self.is_newer(parcel, it))
    }

    /// A sender that has not heard of a revocation goes on using the old grant, and relays that have
    /// not heard of it either go on accepting. So being sent later proves nothing by itself.
    fn is_newer(&self, parcel: &Parcel, revocation: &Change) -> bool {
        let (sent_at, error) = (parcel.sent.at, self.context.clock_error);
        if sent_at <= revocation.committed + error {
            return false;
        }
        let relays_knew =
            parcel.accepted_at != NEVER
                && !self.context.troubled.iter().any(|span| {
                    span.start <= parcel.accepted_at + error && revocation.asked <= span.end + LEASE
                });
        relays_knew || self.sender_knew(revocation, sent_at)
    }

    /// Whether the sender had by then caught up with a grant that followed the revocation.
    pub(crate) fn sender_knew(&self, revocation: &Change, by: Micros) -> bool {
        let mut regrants =
            self.permission.grants.iter().filter(|grant| grant.asked_at > revocation.committed);
        regrants.next().is_some_and(|regrant| self.sender_heard_of(regrant.at, by))
    }

    /// Whether the sender had by then caught up with what was committed at that time.
    pub(crate) fn sender_heard_of(&self, committed: Micros, by: Micros) -> bool {
        self.sender.caught_up.iter().any(|caught_up| {
            let known_at = committed.saturating_add(LEASE + self.context.clock_error);
            known_at < caught_up.asked_at && caught_up.at < by && !self.sender.forgot(caught_up.at, by)
        })
    }

    /// Whether every relay that released between the two times had to take the edge for open.
    /// Revocations of the edge aside: they hit single parcels.
    pub(crate) fn is_open(&self, from: Micros, to: Micros) -> bool {
        let (from, until) = (from.saturating_sub(self.context.clock_error), to + self.context.clock_error);
        let lasts = |expires_at| self.lasts(expires_at, to);
        let replaced =
            |at| self.permission.orders.revocations.iter().any(|it| at <= it.committed && it.asked <= until);
        let grants = || self.permission.grants.iter();
        // A renewal binds a relay only once a checkpoint has told of it.
        let granted = grants()
            .any(|grant| grant.at + LEASE < from && lasts(grant.expires_at) && !replaced(grant.asked_at))
            || grants().all(|grant| lasts(grant.expires_at));
        granted
            && self.recipient.is_served(until)
            && self.sender.orders.revoked().asked > until
            && self.suspensions().all(|it| it.start.asked > until || it.end.committed < from)
    }

    /// Whether the recipient had a right to the parcel all the while between the two times.
    pub(crate) fn is_releasable(&self, parcel: &Parcel, from: Micros, to: Micros) -> bool {
        self.lasts(parcel.sent.expires_at, to)
            && self.is_open(from, to)
            && !self.may_be_purged(parcel, to)
            && !self.is_withdrawn(parcel, to)
    }

    pub(crate) fn may_be_cancelled(&self, parcel: &Parcel, by: Micros) -> bool {
        parcel.cancel_asked_at != NEVER
            && parcel.cancel_asked_at <= by.saturating_add(self.context.clock_error)
    }

    /// Neither asking to cancel nor leaving a mission excuses anything until the recipient has had the notice in the bundle's place.
    fn is_withdrawn(&self, parcel: &Parcel, by: Micros) -> bool {
        let has_come = |at| at != NEVER && at <= by;
        has_come(parcel.stopped_at)
            || has_come(parcel.withdrawn_at) && self.may_be_cancelled(parcel, parcel.withdrawn_at)
    }

    /// Whether a notice at that time may stand for the parcel.
    pub(crate) fn may_be_skipped(&self, parcel: &Parcel, by: Micros) -> bool {
        self.may_be_over(parcel.sent.expires_at, by) || self.is_withdrawn(parcel, by)
    }

    pub(crate) fn describe(&self, parcel: &Parcel) -> String {
        let (sent, time) = (parcel.sent, |at| self.context.time(at));
        format!(
            "{self} bundle {} (n {}, sent {}, accepted {}, expires {})",
            sent.id,
            sent.n,
            time(sent.at),
            time(parcel.accepted_at),
            time(sent.expires_at)
        )
    }
}

impl std::fmt::Display for Edge<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} -> {}", self.context.name(self.ends.0), self.context.name(self.ends.1))
    }
}

impl<'a> Parcel<'a> {
    fn new(context: &'a Context, sent: &'a Sent) -> Self {
        let answers =
            run_of(&context.records.answers, (sent.ends.1, sent.id), |answer| (answer.to, answer.id));
        let mut parcel = Self {
            sent,
            may_be_for_others: false,
            replacements: Vec::new(),
            repeated_at: NEVER,
            accepted_at: NEVER,
            refused_at: NEVER,
            withheld_at: NEVER,
            doubted_at: NEVER,
            cancel_asked_at: NEVER,
            cancelled_at: NEVER,
            withdrawn_at: NEVER,
            stopped_at: NEVER,
            handed_at: NEVER,
            delivered_at: NEVER,
            told: None,
            answers,
            given_up_at: NEVER,
        };
        for answer in answers {
            match answer.word {
                Word::Accepted => parcel.accepted_at = parcel.accepted_at.min(answer.at),
                Word::Refused => parcel.refused_at = parcel.refused_at.min(answer.at),
                Word::Withheld => parcel.withheld_at = parcel.withheld_at.min(answer.at),
                Word::InDoubt => parcel.doubted_at = parcel.doubted_at.min(answer.at),
                Word::CancelAsked => parcel.cancel_asked_at = parcel.cancel_asked_at.min(answer.at),
                Word::Repeated => parcel.repeated_at = parcel.repeated_at.min(answer.at),
                Word::Addressed
                | Word::MetStaleRelay
                | Word::Replaced
                | Word::Offered
                | Word::OfferedShrunk => {}
                word => parcel.told = Some(word),
            }
            if answer.word == Word::Cancelled {
                parcel.cancelled_at = parcel.cancelled_at.min(answer.at);
            }
        }
        let sender = &context.timeline.devices[sent.ends.0 as usize];
        let mut addressed = answers.iter().filter(|it| it.word == Word::Addressed).map(|it| sent.at..it.at);
        parcel.may_be_for_others =
            addressed.any(|wait| sender.restores.iter().any(|it| wait.contains(&it.snapshot)));
        parcel.replacements = parcel.replaced_unsent(sender, |_| false).collect();
        // It says "unknown" where another copy may have sent what has expired.
        let is_over = |at: Micros| sent.expires_at <= at + context.clock_error + context.expiry_margin;
        let ends = answers.iter().filter(|answer| match answer.word {
            Word::Undelivered => is_over(answer.at),
            word => matches!(word, Word::Expired | Word::Barred | Word::Doubted | Word::NotMember),
        });
        let forgetful = ends.map(|answer| answer.at).filter(|at| sender.forgot(parcel.accepted_at, *at));
        parcel.given_up_at = forgetful.min().unwrap_or(NEVER);
        parcel.refused_at = parcel.refused_at.min(parcel.withheld_at).min(parcel.doubted_at);
        parcel
    }

    /// When a later value has replaced it in a copy of its sender that has never sent it, nor its header except at the
    /// times that `is_harmless` picks.
    pub(crate) fn replaced_unsent(
        &self,
        sender: &Device,
        is_harmless: impl Fn(Micros) -> bool,
    ) -> impl Iterator<Item = Micros> {
        let times = |word| self.answers.iter().filter(move |it| it.word == word).map(|it| it.at);
        times(Word::Replaced).filter(move |at| {
            let mut offers =
                times(Word::Offered).chain(times(Word::OfferedShrunk).filter(|it| !is_harmless(*it)));
            sender.remembers(self.sent.at, *at) && !offers.any(|offered| sender.has_done_both(offered, *at))
        })
    }

    pub(crate) fn is_accepted(&self) -> bool {
        self.accepted_at != NEVER
    }

    /// Whether it may have come on a standby's branch, and not behind what was sent before it.
    pub(crate) fn is_repeat(&self) -> bool {
        self.repeated_at < self.delivered_at
    }

    pub(crate) fn is_delivered(&self) -> bool {
        self.delivered_at != NEVER
    }
}

/// The items with that key, of a slice that is sorted by it.
fn run_of<T, K: Ord>(sorted: &[T], wanted: K, key: impl Fn(&T) -> K) -> &[T] {
    let rest = &sorted[sorted.partition_point(|item| key(item) < wanted)..];
    &rest[..rest.iter().take_while(|item| key(item) == wanted).count()]
}
