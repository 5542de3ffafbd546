//! Hands officers' orders to the gateway, each part exactly once.

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use postern_wire::BundleId;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{IDLE_TIME, directory};
use crate::Desk;
use crate::book::Stage;
use crate::fact::{Fact, Number, PartId, Target};
use crate::history::Writer;
use crate::peer::Refusal;

/// The gateway's answers which mean that it has queued nothing, and never will.
const FINAL: [u16; 3] = [400, 409, 413];

#[derive(Deserialize)]
struct Sent {
    id: BundleId,
}

#[derive(Deserialize)]
struct Prepared {
    ticket: String,
}

pub(super) fn step(desk: &Desk) -> Result<()> {
    let seen = desk.gateway.ordered.count();
    let (mut acknowledgements, mut orders) = (Vec::new(), Vec::new());
    for (number, sent) in desk.history.book().orders() {
        let queue = if sent.order.message.ack.is_some() { &mut acknowledgements } else { &mut orders };
        queue.extend(
            sent.parts.iter().filter(|part| sent.must_send(part)).map(|part| PartId(*number, part.key)),
        );
    }
    // Orders leave in the order in which they were given. One that cannot leave holds up no answer to an SOS.
    let results = [send_all(desk, &acknowledgements), send_all(desk, &orders)];
    results.into_iter().collect::<Result<()>>()?;
    desk.gateway.ordered.wait(seen, IDLE_TIME);
    Ok(())
}

/// Only one part at a time is in doubt, so the others can still be taken back with certainty. To spare the disk, one
/// write has a part's answer and the next one's offer.
fn send_all(desk: &Desk, parts: &[PartId]) -> Result<()> {
    if parts.is_empty() {
        return Ok(());
    }
    // While the gateway is down this fails, so nothing is offered to it.
    let needs_tickets = directory::ask_device(desk)?.failover;
    let mut answers = Vec::new();
    let sent = parts.iter().try_for_each(|&part| {
        let bundle = offer(desk, part, needs_tickets, &mut answers)
            .and_then(|may_go| may_go.then(|| submit(desk, part)).transpose());
        answers.extend(match bundle {
            Ok(bundle) => bundle.map(|id| Fact::Sent(part, id)),
            Err(error) => Some(Fact::Refused(part, Refusal::with(&error, &FINAL).ok_or(error)?)),
        });
        Ok(())
    });
    record(desk, desk.history.writer(), answers)?;
    sent
}

/// Records the `answers` so far, and that the gateway may have the part, unless it has been taken back first.
/// Returns whether it may go.
fn offer(desk: &Desk, id: PartId, needs_ticket: bool, answers: &mut Vec<Fact>) -> Result<bool> {
    if desk.history.book().part(id).is_some_and(|(_, part)| part.stage == Stage::Offered) {
        return Ok(true);
    }
    let ticket = match needs_ticket {
        true => Some(desk.gateway.peer.post::<Prepared>("/v1/tickets", None, &request(desk, id)?)?.ticket),
        false => None,
    };
    let writer = desk.history.writer();
    let may_go = desk.history.book().part(id).is_some_and(|(sent, part)| sent.must_send(part));
    if may_go {
        let offer = record(desk, writer, answers.drain(..).chain([Fact::Offered(id, ticket)]).collect())?;
        // A standby that had the order and not its ticket would make another, and send the order twice. A standby
        // that is down must not stop orders, though.
        desk.mirror.iter().filter(|_| needs_ticket).for_each(|mirror| mirror.try_to_copy(offer));
    }
    Ok(may_go)
}

/// An answer that cannot be stored leaves its part offered, so the gateway is asked again.
fn record(desk: &Desk, mut writer: Writer, facts: Vec<Fact>) -> Result<Number> {
    let has_answer = facts.iter().any(|fact| !matches!(fact, Fact::Offered(..)));
    let last = writer.add(desk.clock.now(), facts)?;
    if has_answer {
        desk.gateway.sent.raise();
        // It may have been taken back meanwhile.
        desk.gateway.ordered.raise();
    }
    Ok(last)
}

/// Safe to repeat, at this gateway by the key, and at its standby by the ticket.
pub(super) fn submit(desk: &Desk, id: PartId) -> Result<BundleId> {
    let request = request(desk, id)?;
    let key = request.get("ticket").is_none().then(|| format!("desk-{}", id.1));
    Ok(desk.gateway.peer.post::<Sent>("/v1/bundles?wait=0", key.as_deref(), &request)?.id)
}

fn request(desk: &Desk, id: PartId) -> Result<Value> {
    let book = desk.history.book();
    let (sent, part) = book.part(id).context("the order is erased")?;
    let mut request = json!({ "payload_base64": BASE64_STANDARD.encode(sent.order.message.to_payload()) });
    if let Some(ticket) = &part.ticket {
        request["ticket"] = json!(ticket);
        return Ok(request);
    }
    match &part.target {
        Target::Mission(name) => request["mission"] = json!(name),
        Target::Names(names) => request["to"] = json!(names),
    }
    request["expires_at"] = json!(part.expires_at);
    request["urgent"] = json!(sent.order.urgent);
    Ok(request)
}
