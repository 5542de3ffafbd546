//! A receipt that calls a copy expired, or stopped by a leaving, is only a claim.
//!
//! Whoever signed may be a thief, a standby or a restored phone, and another copy of the recipient may have read the
//! bundle. So the position is let go, but the copy keeps its state until the custodians have said whether they handed it
//! over. It is *unknown* if they did, or do not answer. The next link then asks again.

use std::time::Duration;

use postern_wire::{GrantId, Time, pb};

use super::Outbox;
use super::bundles::sent_bundle;
use super::overdue::question;
use crate::records::{self, Claim, Entry, Key};
use crate::transaction::Transaction;
use crate::{Result, State};

const ASKED_AGAIN_MAX: usize = 256;
/// A notice can come 4 s before the expiry. To wait for that saves a fence, which would use up the edge's limit.
const EXPIRY_AWAITED_MAX: Duration = Duration::from_secs(6);

fn key(grant: GrantId, seq: u64) -> Key<Claim> {
    records::claims().id(&grant.0).number(seq)
}

/// The claim that the question is about.
pub(super) fn find_claim(tx: &mut Transaction, asked: &pb::Cancel) -> Result<Option<Claim>> {
    let Ok(grant) = GrantId::parse(&asked.grant) else { return Ok(None) };
    Ok(tx.records.find(&key(grant, asked.seq))?.filter(|claim| asked.bundle == claim.copy.bundle.0[..]))
}

/// One that is not about to expire is taken back too, or a custodian that lacks the receipt could still hand it over.
fn question_about(tx: &mut Transaction, claim: &Claim) -> Result<pb::Cancel> {
    let asked = question(tx, claim.grant, (claim.run, claim.seq), claim.copy)?;
    Ok(pb::Cancel {
        take_back: Time(asked.expires_at) > tx.clock.passed(tx.now) + EXPIRY_AWAITED_MAX,
        ..asked
    })
}

/// The latest expiry that these questions must wait for.
pub(super) fn awaited_expiry(tx: &mut Transaction, questions: &[pb::Cancel]) -> Result<Time> {
    let mut latest = Time(0);
    for asked in questions.iter().filter(|it| !it.take_back) {
        if find_claim(tx, asked)?.is_some() {
            latest = latest.max(Time(asked.expires_at));
        }
    }
    Ok(latest)
}

pub(super) fn new_questions(tx: &mut Transaction, grant: GrantId) -> Result<Vec<pb::Cancel>> {
    let claims = tx.records.all(&records::claims().id(&grant.0))?;
    claims.iter().filter(|it| !it.was_asked).map(|it| question_about(tx, it)).collect()
}

/// At most `count`. If that leaves some out, they are taken from a random start, so that many links cover them all.
pub(super) fn unanswered_questions(tx: &mut Transaction, count: usize) -> Result<Vec<pb::Cancel>> {
    let mut claims = tx.records.between(&records::claims(), &records::claims(), ASKED_AGAIN_MAX)?;
    claims.retain(|it| it.was_asked);
    if claims.len() > count {
        let start = tx.entropy.below(claims.len() as u64);
        claims.rotate_left(start as usize);
    }
    claims.iter().take(count).map(|it| question_about(tx, it)).collect()
}

fn or_unknown(before: State) -> State {
    if before.is_in_custody() { State::Unknown } else { before }
}

impl Outbox {
    pub(super) fn note_claim(
        &mut self,
        tx: &mut Transaction,
        grant: GrantId,
        &Entry { copy, run, seq, .. }: &Entry,
        state: State,
    ) -> Result<()> {
        self.unvouched.insert(grant);
        tx.records.put(&key(grant, seq), &Claim { copy, grant, run, seq, state, was_asked: false })
    }

    pub(super) fn decide_claim(
        &mut self,
        tx: &mut Transaction,
        claim: &Claim,
        never_handed: bool,
    ) -> Result<()> {
        tx.records.delete(&key(claim.grant, claim.seq))?;
        self.advance(tx, claim.copy, true, |before| match or_unknown(before) {
            State::Unknown if never_handed => claim.state,
            state => state,
        })
    }

    /// For a question that has had no answer.
    pub(super) fn doubt_claim(&mut self, tx: &mut Transaction, claim: Claim) -> Result<()> {
        self.advance(tx, claim.copy, false, or_unknown)?;
        tx.records.put(&key(claim.grant, claim.seq), &Claim { was_asked: true, ..claim })
    }

    /// For the bundles that had expired by then.
    pub(super) fn give_up_claims(&mut self, tx: &mut Transaction, by: Time) -> Result<()> {
        for claim in tx.records.all(&records::claims())? {
            if sent_bundle(tx, claim.copy.bundle)?.expires_at <= by {
                self.decide_claim(tx, &claim, false)?;
            }
        }
        Ok(())
    }
}
