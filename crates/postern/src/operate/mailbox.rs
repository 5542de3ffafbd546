//! The part of `device show` that relays tell.

use postern_admin::{LastContact, Mailbox, WaitingEdge};

use crate::human::{self, count};
use crate::table::table;

pub(super) fn last_seen(&LastContact { is_connected, last_seen_at, known_since }: &LastContact) -> String {
    let Some(at) = last_seen_at.filter(|_| !is_connected) else {
        return if is_connected { "connected now" } else { "never" }.into();
    };
    let doubt = match known_since {
        None => ", or later: a custodian has not answered".into(),
        Some(since) if since > at => {
            format!(", or until {}, when a custodian started and forgot whom it had seen", human::time(since))
        }
        Some(_) => String::new(),
    };
    human::time(at) + &doubt
}

pub(super) fn describe(Mailbox { waiting, senders, sender_count, .. }: &Mailbox) -> String {
    let mut text = match (sender_count, waiting.uncounted_edges) {
        (0, 0) => return "Nothing waits for it.".into(),
        (0, _) => "Nothing is known to wait for it".into(),
        _ => format!(
            "Waiting: {} from {}",
            human::mail(waiting.bundles, waiting.files),
            count(*sender_count, "sender")
        ),
    };
    if waiting.uncounted_edges > 0 {
        text += &format!(". Not counted: {}", count(waiting.uncounted_edges, "edge"));
    }
    match senders.is_empty() {
        true => text + ".",
        false => format!("{text}.\n{}", table(["from", "waiting", "why"], senders.iter().map(cells))),
    }
}

fn cells(WaitingEdge { from, bundles, files, obstacles }: &WaitingEdge) -> [String; 3] {
    let reasons = Vec::from_iter(obstacles.iter().map(|it| &*it.message));
    let why = if reasons.is_empty() { "it is being collected".into() } else { reasons.join("; ") };
    [from.clone(), human::mail(*bundles, *files), why]
}
