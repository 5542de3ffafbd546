//! Learns what became of each copy: from its recipient's receipt, or else by asking custodians.

mod asker;
mod cancel;
mod folds;
mod judge;
mod marks;
mod questions;
mod readings;
mod receipts;
mod signatures;
mod vouching;

pub(crate) use asker::Asker;
pub(super) use cancel::adopt_fence;
pub(crate) use cancel::{cancel, cancellations};
pub(super) use marks::{give_up, has_noted_passing, has_offered_mark_if_passed, was_given_up};
pub(crate) use marks::{joiners_mark, set_joiners};
use postern_wire::Time;
pub(super) use questions::Questions;
pub(crate) use readings::Readings;
pub(crate) use receipts::ReceiptWatcher;
pub(crate) use signatures::check_receipts_ahead;
pub(super) use vouching::{last_word, may_have_left};

use super::Sender;
use super::bundles::sent_bundle;
use super::copies::{self, or_unknown, settle};
use crate::Result;
use crate::records::{Stage, Topic};

/// Ends the copies that only wait for an answer, of the bundles that had expired by then.
pub(super) fn stop_asking(s: &mut Sender, expired_by: Time) -> Result<()> {
    use Topic::*;
    let topics = [MarkJoiners, MarkCancelled, MarkGivenUp, MarkReplaced, Vouch, Unanswered];
    for subject in Vec::from_iter(topics.into_iter().flat_map(|topic| s.questions.of(topic))) {
        match copies::find(s, subject.copy)?.filter(|_| s.questions.is_open(subject)) {
            Some(_) if sent_bundle(s.tx, subject.copy.bundle)?.dates.expires_at > expired_by => {}
            Some(_) if subject.topic.is_mark() => _ = marks::take_answer(s, subject, false)?,
            Some(copy) if matches!(copy.stage, Stage::Claimed { .. }) => settle(s, subject.copy, or_unknown)?,
            _ => {}
        }
    }
    Ok(())
}
