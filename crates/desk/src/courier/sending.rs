//! Hands officers' orders to the gateway, each part exactly once.

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use postern_wire::BundleId;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{IDLE_TIME, directory};
use crate::Desk;
use crate::book::{Part, Stage};
use crate::fact::{Fact, PartId, Target};
use crate::peer::Refusal;

/// The gateway's answers which mean that it has queued nothing, and never will.
const FINAL: [u16; 3] = [400, 409, 413];
/// The gateway takes no more in one call.
const BATCH_PARTS_MAX: usize = 100;
/// A batch ends once it is this long, so that it has one order to a whole fleet at most.
const BATCH_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
struct Sent {
    id: BundleId,
}

#[derive(Deserialize)]
struct Prepared {
    ticket: String,
}

#[derive(Default)]
pub(super) struct Sender {
    acknowledgements: Queue,
    orders: Queue,
}

#[derive(Default)]
struct Queue {
    /// Its last turn has succeeded. A part that has been offered cannot be taken back with certainty, so a gateway that
    /// is failing is offered only one.
    may_batch: bool,
}

impl Queue {
    fn take_turn(&mut self, desk: &Desk, parts: &[PartId]) -> Result<()> {
        let parts_max = if self.may_batch { BATCH_PARTS_MAX } else { 1 };
        let result = send_first(desk, &parts[..parts.len().min(parts_max)]);
        self.may_batch = result.is_ok();
        result
    }
}

pub(super) fn step(desk: &Desk, sender: &mut Sender) -> Result<()> {
    let seen = desk.gateway.ordered.count();
    let (mut acknowledgements, mut orders) = (Vec::new(), Vec::new());
    for (number, sent) in desk.history.book().orders() {
        let queue = if sent.order.message.ack.is_some() { &mut acknowledgements } else { &mut orders };
        queue.extend(
            sent.parts.iter().filter(|part| sent.must_send(part)).map(|part| PartId(*number, part.key)),
        );
    }
    // Orders leave in the order in which they were given. One that cannot leave holds up no answer to an SOS.
    let results =
        [sender.acknowledgements.take_turn(desk, &acknowledgements), sender.orders.take_turn(desk, &orders)];
    results.into_iter().collect::<Result<()>>()?;
    desk.gateway.ordered.wait(seen, IDLE_TIME);
    Ok(())
}

/// A call waits behind the gateway's other commits, so each takes as many parts as fit.
fn send_first(desk: &Desk, parts: &[PartId]) -> Result<()> {
    let (mut count, mut bytes) = (0, 0);
    while count < parts.len() && bytes < BATCH_BYTES {
        bytes += request(desk, parts[count])?.to_string().len();
        count += 1;
    }
    if count == 0 {
        return Ok(());
    }
    // While the gateway is down this fails, so nothing is offered to it.
    let needs_tickets = directory::ask_device(desk)?.failover;
    send(desk, &parts[..count], needs_tickets)
}

/// An answer that cannot be stored leaves its part offered, so the gateway is asked again.
fn send(desk: &Desk, parts: &[PartId], needs_tickets: bool) -> Result<()> {
    let answers = match offer(desk, parts, needs_tickets).and_then(|offered| submit(desk, &offered)) {
        Ok(answers) => answers,
        Err(error) => match (Refusal::with(&error, &FINAL).ok_or(error)?, parts) {
            (code, &[part]) => vec![Fact::Refused(part, code)],
            // The gateway refuses all for one.
            _ => {
                return parts
                    .chunks(parts.len().div_ceil(2))
                    .try_for_each(|half| send(desk, half, needs_tickets));
            }
        },
    };
    desk.history.writer().add(desk.clock.now(), answers)?;
    desk.gateway.sent.raise();
    // More may wait, and these may have been taken back meanwhile.
    desk.gateway.ordered.raise();
    Ok(())
}

/// Records that the gateway may have these parts, but for those that have been taken back first. Returns the others.
fn offer(desk: &Desk, parts: &[PartId], needs_tickets: bool) -> Result<Vec<PartId>> {
    let those = |is_wanted: &dyn Fn(&Part) -> bool| {
        let book = desk.history.book();
        let is_due =
            |id: &PartId| book.part(*id).is_some_and(|(sent, part)| sent.must_send(part) && is_wanted(part));
        Vec::from_iter(parts.iter().copied().filter(is_due))
    };
    let new = those(&|part| part.stage == Stage::Waiting);
    let tickets: Vec<Prepared> = ask(desk, "/v1/batches/tickets", if needs_tickets { &new } else { &[] })?;
    let (mut tickets, mut writer) = (tickets.into_iter().map(|it| it.ticket), desk.history.writer());
    let due = those(&|_| true);
    let offers = new.into_iter().map(|id| (id, tickets.next())).filter(|(id, _)| due.contains(id));
    let last =
        writer.add(desk.clock.now(), offers.map(|(id, ticket)| Fact::Offered(id, ticket)).collect())?;
    drop(writer);
    // A standby that had the order and not its ticket would make another, and send the order twice. A standby that is
    // down must not stop orders, though.
    desk.mirror.iter().filter(|_| needs_tickets).for_each(|mirror| mirror.try_to_copy(last));
    Ok(due)
}

/// Safe to repeat, at this gateway by the keys, and at its standby by the tickets.
pub(super) fn submit(desk: &Desk, parts: &[PartId]) -> Result<Vec<Fact>> {
    let bundles: Vec<Sent> = ask(desk, "/v1/batches/bundles", parts)?;
    Ok(parts.iter().zip(bundles).map(|(part, sent)| Fact::Sent(*part, sent.id)).collect())
}

fn ask<T: DeserializeOwned>(desk: &Desk, path: &str, parts: &[PartId]) -> Result<Vec<T>> {
    if parts.is_empty() {
        return Ok(Vec::new());
    }
    let batched = |id: &PartId| {
        let bundle = request(desk, *id)?;
        Ok(
            json!({ "key": bundle.get("ticket").is_none().then(|| format!("desk-{}", id.1)), "bundle": bundle }),
        )
    };
    let bundles = parts.iter().map(batched).collect::<Result<Vec<_>>>()?;
    let answers: Vec<T> = desk.gateway.peer.post(path, &json!({ "bundles": bundles }))?;
    ensure!(
        answers.len() == parts.len(),
        "the gateway has answered for {} of {} bundles",
        answers.len(),
        parts.len()
    );
    Ok(answers)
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
