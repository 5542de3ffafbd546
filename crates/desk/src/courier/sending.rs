//! Hands officers' orders to the gateway, each part exactly once.

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use postern_wire::BundleId;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{IDLE_TIME, directory};
use crate::Desk;
use crate::book::Stage;
use crate::fact::{Fact, PartId, Target};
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
    let results = [
        acknowledgements.into_iter().try_for_each(|part| send(desk, part)),
        orders.into_iter().try_for_each(|part| send(desk, part)),
    ];
    results.into_iter().collect::<Result<()>>()?;
    desk.gateway.ordered.wait(seen, IDLE_TIME);
    Ok(())
}

fn send(desk: &Desk, part: PartId) -> Result<()> {
    let fact = match offer(desk, part).and_then(|may_go| may_go.then(|| submit(desk, part)).transpose()) {
        Ok(None) => return Ok(()),
        Ok(Some(id)) => Fact::Sent(part, id),
        Err(error) => Fact::Refused(part, Refusal::with(&error, &FINAL).ok_or(error)?),
    };
    desk.history.writer().add(desk.clock.now(), vec![fact])?;
    desk.gateway.sent.raise();
    // It may have been taken back meanwhile.
    desk.gateway.ordered.raise();
    Ok(())
}

/// Records that the gateway may have the part, unless it has been taken back first. Returns whether it may go.
fn offer(desk: &Desk, id: PartId) -> Result<bool> {
    if desk.history.book().part(id).is_some_and(|(_, part)| part.stage == Stage::Offered) {
        return Ok(true);
    }
    // While the gateway is down this fails, so the part stays one that can be taken back with certainty.
    let ticket = match directory::ask_device(desk)?.failover {
        true => Some(desk.gateway.peer.post::<Prepared>("/v1/tickets", None, &request(desk, id)?)?.ticket),
        false => None,
    };
    let mut writer = desk.history.writer();
    let may_go = desk.history.book().part(id).is_some_and(|(sent, part)| sent.must_send(part));
    if may_go {
        let (has_ticket, record) =
            (ticket.is_some(), writer.add(desk.clock.now(), vec![Fact::Offered(id, ticket)])?);
        drop(writer);
        // A standby that had the order and not its ticket would make another, and send the order twice. A standby
        // that is down must not stop orders, though.
        desk.mirror.iter().filter(|_| has_ticket).for_each(|mirror| mirror.try_to_copy(record));
    }
    Ok(may_go)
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
