//! What officers do. Each act is one fact, which is on the disk before its answer, and which the courier then carries out.

use std::time::Duration;

use axum::Extension;
use axum::http::StatusCode;
use postern_login::Session;
use postern_message::Message;
use postern_rest::{Json, Path, Problem};
use postern_wire::{Hash, Time};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{State, not_found, scope_of, work};
use crate::book::{Book, Scope};
use crate::fact::{Audience, Fact, Number, Order, Sending, TEXT_CHARS_MAX, Target};

/// Short of the network's limit, which counts by another clock.
const VALIDITY_MAX: Duration = Duration::from_hours(28 * 24);
const ACKNOWLEDGEMENT_VALIDITY: Duration = Duration::from_hours(7 * 24);

type Answer = Result<Json<Value>, Problem>;
type Login = Extension<Session>;

/// One officer's request, with the book as it stays until her fact is stored.
struct Act<'a> {
    book: &'a Book,
    scope: Scope,
    officer: &'a str,
    now: Time,
    key: Hash,
}

/// A repeat of a request that has sent something gets the same order's number.
async fn act(
    desk: &State,
    Extension(session): Login,
    request: String,
    decide: impl FnOnce(&Act) -> Result<Fact, Problem> + Send + 'static,
) -> Answer {
    work(desk, move |desk| {
        let (officer, mut writer) = (&*session.person.name, desk.history.writer());
        let key = Hash::of(&[json!([officer, request]).to_string().as_bytes()]);
        let (book, now) = (desk.history.book(), desk.clock.now());
        if let Some(number) = book.order_of_request(key) {
            return Ok(Json(json!({ "number": number })));
        }
        let fact = decide(&Act { book: &book, scope: scope_of(&book, &session), officer, now, key })?;
        drop(book);
        let unstored = |why| Problem::new(StatusCode::INSUFFICIENT_STORAGE, "not_stored", format!("{why:#}"));
        writer.add(now, vec![fact]).map_err(unstored)?;
        desk.gateway.ordered.raise();
        Ok(Json(json!({ "number": desk.history.book().order_of_request(key) })))
    })
    .await
}

fn refusal(code: &'static str, why: impl ToString) -> Problem {
    Problem::new(StatusCode::CONFLICT, code, why)
}

fn outside_her_missions() -> Problem {
    Problem::new(StatusCode::FORBIDDEN, "forbidden", "that reaches beyond your missions")
}

impl Act<'_> {
    fn sending(&self, expires_at: Time, targets: Vec<Target>) -> Sending {
        Sending { key: self.key, by: self.officer.into(), expires_at, targets }
    }

    fn after(&self, time: Duration) -> Time {
        Time(self.now.0 + time.as_millis() as u64)
    }

    /// The audience as it is spelt, whose officers may read the order, and its bundles' recipients.
    fn resolve(&self, to: Audience) -> Result<(Audience, Vec<String>, Vec<Target>), Problem> {
        let unknown = || refusal("contacts_unknown", "the gateway has not yet said whom it can reach");
        let contacts = self.book.contact_names().ok_or_else(unknown)?;
        let nobody = |name: &str| refusal("nobody", format!("the desk can reach nobody in {name}"));
        match to {
            Audience::Everyone if self.scope.is_limited() => Err(outside_her_missions()),
            Audience::Everyone => match Vec::from_iter(contacts.map(String::from)) {
                names if names.is_empty() => Err(nobody("any mission")),
                names => Ok((Audience::Everyone, Vec::new(), vec![Target::Names(names)])),
            },
            Audience::Missions(names) if names.is_empty() => Err(Problem::bad_input("name a mission")),
            Audience::Missions(names) => {
                let spelt = |name: &String| self.book.mission(name, &self.scope).ok_or_else(|| nobody(name));
                let names = names.iter().map(spelt).collect::<Result<std::collections::BTreeSet<_>, _>>()?;
                let names = Vec::from_iter(names.into_iter().map(String::from));
                let targets = names.iter().cloned().map(Target::Mission).collect();
                Ok((Audience::Missions(names.clone()), names, targets))
            }
            Audience::Person(name) => {
                let unreachable = || refusal("nobody", format!("the desk cannot reach {name}"));
                let (name, missions) = self.book.contact(&name, &self.scope).ok_or_else(unreachable)?;
                Ok((Audience::Person(name.into()), missions, vec![Target::Names(vec![name.into()])]))
            }
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewOrder {
    /// The page draws it anew whenever she changes the order, and keeps it for a repeat.
    key: String,
    to: Audience,
    text: String,
    #[serde(default)]
    urgent: bool,
    #[serde(default)]
    ask_ack: bool,
    valid_for_seconds: u64,
    /// A report of the person whom it is for.
    answers: Option<Number>,
}

pub(super) async fn give(desk: State, session: Login, Json(new): Json<NewOrder>) -> Answer {
    let NewOrder { key, to, text, urgent, ask_ack, valid_for_seconds, answers } = new;
    let validity = Duration::from_secs(valid_for_seconds);
    if text.trim().is_empty() || text.chars().count() > TEXT_CHARS_MAX {
        return Err(Problem::bad_input(format!("an order has 1 to {TEXT_CHARS_MAX} characters")));
    }
    if validity.is_zero() || validity > VALIDITY_MAX {
        return Err(Problem::bad_input("an order is valid for 1 second to 28 days"));
    }
    let request = json!(["order", key, to, text, urgent, ask_ack, valid_for_seconds, answers]).to_string();
    act(&desk, session, request, move |act| {
        let (audience, mut missions, targets) = act.resolve(to)?;
        let mut message = Message { ask_ack, by: Some(act.officer.into()), ..Message::text(text) };
        if let Some(report) = answers {
            let (received, from, readers) = act.book.received(report, &act.scope).ok_or_else(not_found)?;
            if !matches!(&audience, Audience::Person(name) if name == from) {
                return Err(Problem::bad_input("an answer goes to the report's sender"));
            }
            (message.reply_to, missions) = (Some(received.report.id), readers);
        }
        let order = Order { message, urgent, audience, missions, answers };
        Ok(Fact::Order(order, act.sending(act.after(validity), targets)))
    })
    .await
}

/// Acknowledges a report, or takes up an SOS. Of two officers, the second is told who was first.
pub(super) async fn acknowledge(desk: State, session: Login, Path(number): Path<Number>) -> Answer {
    act(&desk, session, format!("acknowledge {number}"), move |act| {
        let (received, from, missions) = act.book.received(number, &act.scope).ok_or_else(not_found)?;
        if let Some((first, _)) =
            received.acknowledged_by.and_then(|it| act.book.orders().get(&it)?.sendings.first())
        {
            return Err(refusal("taken_up", first));
        }
        let (id, is_sos) = (received.report.id, received.report.message.sos);
        let message = if is_sos {
            Message::taking_up(id, act.officer)
        } else {
            Message { ack: Some(id), ..Message::default() }
        };
        let audience = Audience::Person(from.into());
        let order = Order { message, urgent: is_sos, audience, missions, answers: Some(number) };
        let targets = vec![Target::Names(vec![from.into()])];
        Ok(Fact::Order(order, act.sending(act.after(ACKNOWLEDGEMENT_VALIDITY), targets)))
    })
    .await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Repeat {
    key: String,
}

/// An order that is still valid keeps its deadline. One that has expired gets its first validity anew.
pub(super) async fn send_again(
    desk: State,
    session: Login,
    Path(number): Path<Number>,
    Json(Repeat { key }): Json<Repeat>,
) -> Answer {
    act(&desk, session, format!("again {number} {key}"), move |act| {
        let sent = act.book.visible_order(number, &act.scope).ok_or_else(not_found)?;
        if sent.taken_back.is_some() {
            return Err(refusal("taken_back", "the order has been taken back"));
        }
        let names = act.book.outstanding(sent, &act.scope);
        if names.is_empty() {
            return Err(refusal("nobody", "nobody is left whom the desk can reach"));
        }
        let expires_at = Some(sent.expires_at()).filter(|end| act.now < *end);
        let expires_at = expires_at.unwrap_or_else(|| act.after(sent.first_validity()));
        Ok(Fact::Again(number, act.sending(expires_at, vec![Target::Names(names)])))
    })
    .await
}

pub(super) async fn take_back(desk: State, session: Login, Path(order): Path<Number>) -> Answer {
    act(&desk, session, format!("take back {order}"), move |act| {
        let sent = act.book.visible_order(order, &act.scope).ok_or_else(not_found)?;
        let fact = Fact::TakenBack { order, by: act.officer.into() };
        act.book.is_within(&sent.order, &act.scope).then_some(fact).ok_or_else(outside_her_missions)
    })
    .await
}

/// Anyone may end her own logins, and an officer of all missions may end anyone's.
pub(super) async fn end_login(desk: State, Extension(own): Login, Path(id): Path<u64>) -> Answer {
    let other = desk.logins.sessions().into_iter().find(|session| session.id == id);
    if own.person.missions.is_some() && other.is_some_and(|other| other.person.name != own.person.name) {
        return Err(outside_her_missions());
    }
    tracing::info!(by = ?own.person.name, "an officer ends a login");
    desk.logins.end(id);
    desk.news.raise();
    Ok(Json(json!({})))
}
