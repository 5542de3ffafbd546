//! What keeps the authority from giving leases, in words: a restore or a blackout.

use postern_admin::Problem;
use postern_wire::RelayId;

use super::{View, naming};
use crate::leader::opening::{MISLED, lacks_key};
use crate::leader::wording::{argument, count, problem};

const NAMED_MAX: usize = 8;

pub(super) fn as_problem(view: View) -> Option<Problem> {
    let (message, mend) = view.state.restore.is_closed.then(|| explain(view))?;
    Some(problem("restoring", message, mend))
}

pub(super) fn blackout(view: View) -> Option<Problem> {
    let opening = view.reign.opening();
    let unheard = opening.stragglers(view.state);
    // Relays that are on their way are no reason to act.
    if unheard.is_empty() || view.now < opening.wait(view.state).expects_relays_until() {
        return None;
    }
    let message = format!(
        "the authority's nodes and too many relays have restarted, and may be on old disks, so nothing is delivered \
         until it has heard {}; start {}, and write off only what is lost for good",
        naming::subject(view, &unheard),
        if unheard.len() == 1 { "it" } else { "them" }
    );
    let names = Vec::from_iter(unheard.iter().map(|relay| view.state.roster.name(*relay)));
    Some(problem("blackout", message, write_off(&names)))
}

fn write_off(relays: &[String]) -> String {
    let names = Vec::from_iter(relays.iter().map(|name| argument(name)));
    format!("postern relay write-off {} --root-key FILE", names.join(" "))
}

/// What it waits for, and the one command that ends the wait.
pub(in crate::leader) fn explain(view: View) -> (String, Option<String>) {
    let (state, wait) = (view.state, view.reign.opening().wait(view.state));
    let resume = "postern authority resume --root-key FILE".to_owned();
    let (unheard, needed) = (unheard(view), sorted_names(view, wait.needed()));
    let heard = format!("it has heard {} ({})", count(unheard.len(), "more relay"), listed(&unheard));
    let them = if unheard.len() == 1 { "it" } else { "them" };
    let (until, mend) = if state.restore.is_misled {
        return (MISLED.to_owned(), Some("postern authority restore BACKUP --dir FOLDER".to_owned()));
    } else if !view.is_new() && state.roster.placed.is_none() {
        ("a relay has told it who the relays are; start them".to_owned(), None)
    } else if unheard.is_empty() && !wait.has_past() {
        let until = "it finds some of its data: every node and relay has started on an empty `data`; mount their \
            disks, or restore a backup if those are lost";
        (until.to_owned(), None)
    } else if wait.needs_nobody() && view.reign.timekeeping().is_unknown() {
        ("it knows the time".to_owned(), None)
    } else if wait.needs_nobody() {
        ("it has taken back what the relays have, which needs no operator".to_owned(), None)
    } else if unheard.is_empty() && !wait.is_resumed() && lacks_key(state) {
        let mend = "postern authority rotate-key --root-key FILE".to_owned();
        ("it has a new signing key, since it lacks the latest".to_owned(), Some(mend))
    } else if unheard.is_empty() {
        ("the `resume` that was begun is finished".to_owned(), Some(resume))
    } else if view.now < wait.expects_relays_until() {
        // Relays that are on their way are no reason to act.
        (heard, None)
    } else if wait.unheard().into_iter().any(|relay| view.reign.opening().is_sending(relay)) {
        (format!("{heard}; answers are still coming in"), None)
    } else if may_go_on(view) || !wait.unvouched().is_empty() {
        (format!("{heard}; start {them}, or go on without {them}"), Some(resume))
    } else if has_majority(view) && wait.needed().iter().all(|relay| state.roster.refusal(*relay).is_some()) {
        let until = format!(
            "the root key has given up {}: a revoked relay is not heard, and too few of the others have kept running \
             to show that they have every revocation, device and grant",
            listed(&needed)
        );
        (until, Some(write_off(&needed)))
    } else if has_majority(view) {
        let until = format!(
            "{heard}; start {}, and write off only what is lost for good: too few of the others have kept running to \
             show that they have every revocation, device and grant",
            listed(&needed)
        );
        (until, Some(write_off(&needed)))
    } else {
        (
            format!("{heard}; start {them}, and write off only what is lost for good"),
            Some(write_off(&unheard)),
        )
    };
    (format!("the authority was restored, and nothing is delivered until {until}"), mend)
}

/// Whether the root key can have it go on without the unheard relays.
pub(in crate::leader) fn may_go_on(view: View) -> bool {
    has_majority(view) && view.reign.opening().wait(view.state).needed().is_empty()
}

fn has_majority(view: View) -> bool {
    view.reign
        .opening()
        .wait(view.state)
        .has_majority(|relay| view.reign.relays().tracker.is_up(relay, view.now))
}

pub(in crate::leader) fn unheard(view: View) -> Vec<String> {
    sorted_names(view, view.reign.opening().wait(view.state).unheard())
}

fn sorted_names(view: View, relays: impl IntoIterator<Item = RelayId>) -> Vec<String> {
    let mut names: Vec<_> = relays.into_iter().map(|relay| view.state.roster.name(relay)).collect();
    names.sort();
    names
}

fn listed(names: &[String]) -> String {
    let mut list = names.iter().take(NAMED_MAX).map(|name| argument(name)).collect::<Vec<_>>().join(", ");
    list.extend((names.len() > NAMED_MAX).then(|| format!(" and {} more", names.len() - NAMED_MAX)));
    list
}
