//! A dispatch server's application, which follows `docs/dispatch.md`. Its own records outlast a takeover.

use std::collections::BTreeSet;

use postern_device::{Error, Ticket};
use postern_history::Event;

use crate::clock::Micros;
use crate::trace;
use crate::world::World;
use crate::world::drafts::{Audience, Draft, Term};
use crate::world::hosts::HostId;

#[derive(Default)]
pub(crate) struct Server {
    /// Oldest first.
    orders: Vec<Order>,
    /// Those of them that this copy is yet to send.
    unsent: BTreeSet<usize>,
    /// It takes no events, so reports pile up unconfirmed.
    pub(crate) is_hung: bool,
}

#[derive(Clone)]
struct Order {
    draft: Draft,
    ticket: String,
    prepared_at: postern_history::Micros,
    /// Whether the copy that sends it next takes it back afterwards.
    is_regretted: bool,
}

impl World {
    pub(crate) fn server(&mut self, host: HostId) -> Option<&mut Server> {
        self.phone(host)?.server.as_mut()
    }

    /// At each start, since an older backup may lack the setting. A server cannot run without it, so whoever starts one
    /// on a full disk makes room.
    pub(crate) fn turn_failover_on(&mut self, host: HostId) {
        // Every other server is a gateway.
        if self.server(host).is_some() && host.is_multiple_of(2) {
            self.act(host, |device| device.sign_once_confirmed());
        }
        if self.server(host).is_none() || self.device(host).is_none_or(|it| it.settings().failover) {
            return;
        }
        let answer = self.act(host, |device| device.set_failover(true));
        match (answer, self.phone(host).filter(|phone| phone.has_small_disk)) {
            (Some(Err(Error::DiskFull)), Some(phone)) => {
                trace::count("room made to turn failover on");
                phone.leave_free(None);
                self.turn_failover_on(host);
            }
            (Some(Err(error)), _) => {
                self.fail("device", format!("{} cannot turn failover on: {error}", self.name(host)))
            }
            _ => {}
        }
    }

    /// Records a ticket. The next [`send_orders`](Self::send_orders) sends from it.
    pub(crate) fn prepare_order(&mut self, host: HostId, audience: Audience, validity: Micros) -> Option<()> {
        let end = self.time_on(host)? + std::time::Duration::from_micros(validity);
        let draft = Draft { term: Term::Until(end), ..self.draft(audience, validity) };
        let to = draft.audience.recipients();
        let ticket =
            match self.try_call(host, &draft, |device, now| device.prepare(now, to, &draft.payload, end))? {
                Ok(ticket) => ticket.with_urgency(draft.urgent).to_string(),
                // It has not heard of any member yet.
                Err(Error::BadInput(_)) if draft.audience == Audience::Mission => return None,
                Err(error) => {
                    self.fail("device", format!("{} cannot prepare: {error}", self.name(host)));
                    return None;
                }
            };
        let (prepared_at, is_regretted) = (self.phone_time(), self.dice.percent(15));
        let server = self.server(host)?;
        server.unsent.insert(server.orders.len());
        server.orders.push(Order { draft, ticket, prepared_at, is_regretted });
        Some(())
    }

    /// For a copy that takes over: it sends each order that is not noted as accepted, and some that it wants to follow.
    pub(crate) fn plan_repeats(&mut self, host: HostId) {
        let Some(mut server) = self.phone(host).and_then(|phone| phone.server.take()) else { return };
        let followed = self.dice.one_of([0, 50, 100]);
        for (index, order) in server.orders.iter_mut().enumerate() {
            let ticket = order.ticket();
            let is_accepted = |to: &str| self.observer.accepted.contains(&(ticket.id(), to.into()));
            if !ticket.recipients().all(is_accepted) || self.dice.percent(followed) {
                server.unsent.insert(index);
                order.is_regretted = self.dice.percent(15);
            }
        }
        self.phone(host).expect("it is a phone").server = Some(server);
    }

    /// Oldest first, as far as the device can take them now.
    pub(crate) fn send_orders(&mut self, host: HostId) {
        while let Some(server) = self.server(host)
            && let Some(&index) = server.unsent.first()
        {
            let order = server.orders[index].clone();
            let has_expired = self.time_on(host) >= Some(order.ticket().expires_at());
            if self.send_order_from_ticket(host, &order).is_none() && !has_expired {
                return;
            }
            self.server(host).map(|server| server.unsent.remove(&index));
        }
    }

    fn send_order_from_ticket(&mut self, host: HostId, order: &Order) -> Option<()> {
        let (ticket, draft) = (order.ticket(), &order.draft);
        let id = ticket.id();
        let sent =
            match self.try_call(host, draft, |it, now| it.send_prepared(now, &ticket, &draft.payload))? {
                Ok(sent) if sent.id == id => sent,
                answer => {
                    self.fail("standby", format!("sending from the ticket of {id} got {answer:?}"));
                    return None;
                }
            };
        let (at, is_first) = (self.phone_time(), !self.observer.senders.contains_key(&id));
        if is_first {
            let line = self.observer.history.len();
            self.record_sent(host, draft, sent, order.prepared_at);
            if ticket.is_open() {
                self.note_order(host, id, line);
            }
        }
        if !is_first || at > order.prepared_at {
            trace::count(if is_first {
                "order first sent after its preparation"
            } else {
                "order repeated by a standby"
            });
            for to in ticket.recipients() {
                self.observer.record(Event::Repeated { at, id: id.to_string(), to: to.into() });
            }
        }
        if order.is_regretted {
            let delay = self.dice.spread(10..crate::clock::SECOND);
            self.after(delay, move |world| world.take_back(host, id, Vec::new()));
        }
        self.wake(host);
        Some(())
    }
}

impl Order {
    fn ticket(&self) -> Ticket {
        self.ticket.parse().expect("a ticket's text can be read")
    }
}
