//! What changes have set out to do, until their operators have heard that they are done.
//!
//! A command that is run again after *pending* finds nothing left to do. Its answer has the counts of its first run.
//! The plans are in the log too, for the next leader.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_admin::{Plan, Response};
use postern_wire::{Hash, Time, pb};

use super::proposer::Proposer;
use super::turn::Turn;
use crate::proto::Proto;
use crate::state::{Change, OperatorIndex, State};

/// The next day's sync of the same file is no repeat.
const REPEATS_WITHIN: Duration = Duration::from_secs(3600);
const PLANS_MAX: usize = 256;

/// Who asks, and a hash of the request and its rows.
pub(crate) type Gist = (OperatorIndex, Hash);

/// Absent until the log's have been read.
#[derive(Default)]
pub(crate) struct Plans(Option<BTreeMap<Gist, Unheard>>);

#[derive(Default)]
struct Unheard {
    plan: Plan,
    asked_at: Time,
    shown: Option<Hash>,
    logged: Option<pb::PlanDossier>,
    /// Once it is answered, the revocation that its operator has yet to see committed.
    awaits: Option<u64>,
}

impl Unheard {
    fn read(state: &State, noted: &pb::PlanDossier) -> Option<(Gist, Self)> {
        let issue = noted.issue.as_ref()?;
        let (by, plan) = (state.operators.by_id(&issue.issuer), Plan::from_json(&noted.answer));
        let is_own =
            |it: &u64| plan.needs_commit() && state.revocations.get(*it).is_some_and(|it| it.issue.by == by);
        let awaits = Some(noted.next_revocation).filter(is_own);
        let shown = Hash::parse(&noted.shown).ok();
        Some((
            (by, Hash::parse(&noted.gist).ok()?),
            Self { plan, asked_at: Time(issue.at), shown, logged: Some(noted.clone()), awaits },
        ))
    }

    fn is_overtaken(&self) -> bool {
        self.logged.as_ref().is_some_and(|it| it.is_overtaken)
    }

    /// For as long as it is pending, and for a while after that.
    fn is_recent(&self, state: &State, now: Time) -> bool {
        let awaited = self.awaits.and_then(|it| state.revocations.get(it));
        now - awaited.map_or(self.asked_at, |it| it.committed_at.unwrap_or(now).max(self.asked_at))
            < REPEATS_WITHIN
    }
}

impl Plans {
    fn all(&mut self, state: &State) -> &mut BTreeMap<Gist, Unheard> {
        self.0.get_or_insert_with(|| state.noted_plans().filter_map(|it| Unheard::read(state, it)).collect())
    }

    /// Without a `log`, only this leader will know.
    pub(super) fn note(
        &mut self,
        (turn, log): (&Turn, Option<&mut Proposer>),
        gist: Gist,
        plan: Response,
        shown: Option<Hash>,
        now: Time,
    ) {
        let (state, all) = (turn.state, self.all(turn.state));
        // However late it comes, a command that finds its work done repeats the one that was never answered.
        let has_work = !Plan::of(plan.clone()).is_empty();
        let is_over = |(own, it): (&Gist, &Unheard)| {
            it.plan.is_of_rows() || it.plan.is_empty() || (*own == gist && has_work)
        };
        all.retain(|own, it| it.is_recent(state, now) || !is_over((own, it)));
        if all.len() >= PLANS_MAX
            && let Some((&oldest, _)) = all.iter().min_by_key(|(_, it)| it.asked_at)
        {
            all.remove(&oldest);
        }
        let unheard = all.entry(gist).or_default();
        unheard.plan.hear(plan);
        let is_news = (shown.is_some() && (shown != unheard.shown || unheard.is_overtaken()))
            || (!unheard.plan.is_empty() && unheard.logged.is_none());
        (unheard.asked_at, unheard.shown) = (now, shown.or(unheard.shown));
        if let Some(log) = log.filter(|_| is_news) {
            let noted = pb::PlanDossier {
                gist: gist.1.to_bytes(),
                issue: Some(pb::Issue { issuer: state.operators.id(gist.0).to_bytes(), at: now.0 }),
                shown: unheard.shown.map(|it| it.to_bytes()).unwrap_or_default(),
                next_revocation: state.revocations.latest() + 1,
                answer: unheard.plan.to_brief_json(),
                is_overtaken: false,
            };
            unheard.logged = Some(noted.clone());
            log.send_along(Change::NotePlan(Proto(noted)));
        }
    }

    /// The audit trail cannot tell one operator's syncs apart, so her previewed plans must know of her later changes.
    pub(super) fn overtake(
        &mut self,
        (turn, log): (&Turn, &mut Proposer),
        by: OperatorIndex,
        own: Option<Gist>,
    ) {
        let others = self.all(turn.state).iter_mut().filter(|(gist, _)| gist.0 == by && Some(**gist) != own);
        let logged = others.filter_map(|(_, it)| it.logged.as_mut());
        for noted in logged.filter(|it| !it.shown.is_empty() && !it.is_overtaken) {
            noted.is_overtaken = true;
            log.propose(turn.now, vec![Change::NotePlan(Proto(noted.clone()))]);
        }
    }

    /// When the request last set out with that preview, and whether it has been overtaken since.
    pub(super) fn begun_at(
        &mut self,
        state: &State,
        gist: Gist,
        shown: Option<Hash>,
        now: Time,
    ) -> Option<(Time, bool)> {
        let unheard = self.all(state).get(&gist)?;
        (unheard.shown == shown && unheard.is_recent(state, now))
            .then_some((unheard.asked_at, unheard.is_overtaken()))
    }

    /// Gives an answer the counts of all its runs.
    pub(super) fn complete(
        &mut self,
        (turn, log): (&Turn, &mut Proposer),
        gist: Gist,
        answer: Response,
    ) -> Response {
        let Some(unheard) = self.all(turn.state).get_mut(&gist) else { return answer };
        unheard.awaits = match &answer {
            Response::MembersChanged(it) => it.revocation,
            Response::MissionsSet(it) => it.revocation,
            Response::GrantsAdded(it) => it.revocation,
            Response::DevicesAdded(it) => it.members.revocation,
            _ => None,
        };
        let whole = unheard.plan.clone().complete(answer);
        if unheard.awaits <= Some(turn.state.revocations.committed()) {
            self.forget((turn, log), gist);
        }
        whole
    }

    pub(super) fn note_commit_heard(
        &mut self,
        (turn, log): (&Turn, &mut Proposer),
        operator: OperatorIndex,
        number: u64,
    ) {
        let heard =
            self.all(turn.state).iter().filter(|(gist, it)| (gist.0, it.awaits) == (operator, Some(number)));
        for gist in Vec::from_iter(heard.map(|(gist, _)| *gist)) {
            self.forget((turn, log), gist);
        }
    }

    pub(super) fn forget(&mut self, (turn, log): (&Turn, &mut Proposer), gist: Gist) {
        if self.all(turn.state).remove(&gist).is_some_and(|it| it.logged.is_some()) {
            let heard = pb::PlanDossier { gist: gist.1.to_bytes(), ..Default::default() };
            log.propose(turn.now, vec![Change::NotePlan(Proto(heard))]);
        }
    }
}
