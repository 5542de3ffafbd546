//! What a caller asks to have sent, as it comes and once it is checked.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use postern_device::{Attachment, Draft, Errand, Error, Expiry, Recipients, Ticket};
use postern_rest::{Problem, Whole};
use postern_wire::BundleId;
use postern_wire::limits::VALIDITY_MAX;
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value, json};
use utoipa::ToSchema;

use crate::problems::problem;
use crate::routes::Uploads;

const VALIDITY_DEFAULT: Duration = Duration::from_hours(24);

/// It has one of `to`, `mission` and `ticket`, and one of `payload_base64` and `message`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({"to": ["ana"], "message": {"text": "Hold the bridge", "ask_ack": true}})))]
pub(crate) struct NewBundle {
    /// Devices' names.
    #[schema(min_items = 1)]
    to: Option<Vec<Name>>,
    /// For every member whom this device may reach.
    mission: Option<Name>,
    /// From `POST /v1/tickets`, for the same content. It fixes all else.
    ticket: Option<String>,
    /// Up to 16 MiB, before it is encoded.
    #[schema(pattern = "^([A-Za-z0-9+/]{4})*([A-Za-z0-9+/][AQgw]==|[A-Za-z0-9+/]{2}[AEIMQUYcgkosw048]=)?$")]
    payload_base64: Option<String>,
    #[serde(default, deserialize_with = "from_object")]
    message: Option<Message>,
    /// A day, unless this or `expires_at` is given.
    #[schema(value_type = Option<u32>, minimum = 1, maximum = 2_592_000)]
    valid_for_seconds: Option<Whole>,
    /// In Unix milliseconds, by the network's clock.
    expires_at: Option<Whole>,
    /// Hurries all that waits for the recipient from this device.
    urgent: Option<bool>,
    /// Replaces each earlier bundle with this key and the same recipient that has not left this device.
    #[schema(pattern = r"\S", max_length = 64)]
    latest: Option<String>,
    /// From `POST /v1/uploads`.
    #[schema(max_items = 100)]
    pub files: Option<Vec<String>>,
}

/// What people write to each other. A text alone travels as its own UTF-8.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Message {
    text: Option<String>,
    reply_to: Option<Id>,
    ack: Option<Id>,
    /// Asks a person to acknowledge it.
    ask_ack: Option<bool>,
    /// A call for help. Send it as `urgent`.
    sos: Option<bool>,
    /// With `ack`: that bundle was an SOS, and a person is now dealing with it.
    taken_up: Option<bool>,
    #[schema(value_type = Option<Position>)]
    position: Option<postern_message::Position>,
    /// Who wrote it, at a device that several people share.
    by: Option<String>,
}

/// Where the sender is, in degrees of WGS 84.
#[derive(ToSchema)]
#[expect(dead_code, reason = "only its description is used")]
struct Position {
    #[schema(minimum = -90, maximum = 90)]
    lat: f64,
    #[schema(minimum = -180, maximum = 180)]
    lon: f64,
    /// How many metres off it may be.
    accuracy: Option<f64>,
    /// When it was measured, in Unix milliseconds.
    at: Option<f64>,
}

/// A bundle's id.
#[derive(Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
pub(crate) struct Id(pub BundleId);

#[derive(Deserialize, ToSchema)]
#[serde(try_from = "String")]
#[schema(pattern = r"^[\s\S]+$")]
pub(crate) struct Name(pub String);

impl TryFrom<String> for Name {
    type Error = &'static str;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        if name.is_empty() { Err("a name cannot be empty") } else { Ok(Self(name)) }
    }
}

/// Serde would also take an array, for the fields in order.
fn from_object<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Message>, D::Error> {
    let fields = Option::<Map<String, Value>>::deserialize(from)?;
    fields.map(Message::deserialize).transpose().map_err(serde::de::Error::custom)
}

pub(crate) struct Order {
    pub payload: Vec<u8>,
    pub terms: Terms,
}

impl Order {
    pub(crate) fn is_for_mission(&self) -> bool {
        matches!(self.terms, Terms::Given(Given { mission: Some(_), .. }))
    }

    /// Whether a repeat of it sends nothing new.
    pub(crate) fn is_repeatable(&self) -> bool {
        !matches!(self.terms, Terms::Given(Given { idempotency_key: None, .. }))
    }

    pub(crate) fn sending(&self) -> Errand<'_> {
        match &self.terms {
            Terms::Ticket(ticket) => Errand::SendPrepared(ticket, &self.payload),
            Terms::Given(terms) => Errand::Send(terms.draft(&self.payload)),
        }
    }

    pub(crate) fn preparing(&self) -> Result<Errand<'_>, Error> {
        match &self.terms {
            Terms::Ticket(_) => Err(Error::BadInput("a ticket is for `to` or `mission`")),
            Terms::Given(terms) => Ok(Errand::Prepare(terms.draft(&self.payload))),
        }
    }
}

pub(crate) enum Terms {
    Given(Given),
    Ticket(Ticket),
}

pub(crate) struct Given {
    names: Vec<String>,
    mission: Option<String>,
    expiry: Expiry,
    is_urgent: bool,
    latest: Option<String>,
    idempotency_key: Option<String>,
    pub files: Vec<Attachment>,
}

impl Given {
    fn draft<'a>(&'a self, payload: &'a [u8]) -> Draft<'a> {
        let to = self.mission.as_deref().map_or(Recipients::Names(&self.names), Recipients::Mission);
        Draft {
            idempotency_key: self.idempotency_key.as_deref(),
            files: &self.files,
            urgent: self.is_urgent,
            latest: self.latest.as_deref(),
            ..Draft::new(to, payload, self.expiry)
        }
    }
}

impl NewBundle {
    /// Which fields go together, as [`check`](Self::check) has it, in JSON Schema.
    pub(crate) fn rules() -> Value {
        let without = |fields: &[&str]| {
            let nulls = fields.iter().map(|field| (field.to_string(), json!({ "type": "null" })));
            json!({ "properties": Map::from_iter(nulls) })
        };
        let with = |field: &str, kind: &str, others: &[&str]| {
            let mut rule = without(others);
            rule["properties"][field] = json!({ "type": kind });
            rule["required"] = json!([field]);
            rule
        };
        let fixed = ["to", "mission", "valid_for_seconds", "expires_at", "urgent", "latest", "files"];
        json!([
            { "anyOf": [
                with("to", "array", &["mission", "ticket"]),
                with("mission", "string", &["to", "ticket"]),
                with("ticket", "string", &fixed),
            ] },
            { "anyOf": [with("payload_base64", "string", &["message"]), with("message", "object", &["payload_base64"])] },
            { "anyOf": [without(&["valid_for_seconds"]), without(&["expires_at"])] },
        ])
    }

    pub(crate) fn check(self, idempotency_key: Option<String>, uploads: &Uploads) -> Result<Order, Problem> {
        let Self {
            to,
            mission,
            ticket,
            payload_base64,
            message,
            valid_for_seconds,
            expires_at,
            urgent,
            latest,
            files,
        } = self;
        let payload = match (payload_base64, message) {
            (Some(text), None) => BASE64_STANDARD.decode(text).map_err(|_| {
                Problem::bad_input("`payload_base64` is not base64, with padding and in one line")
            })?,
            (None, Some(message)) => postern_message::Message::from(message).to_payload(),
            _ => return Err(Problem::bad_input("give one of `payload_base64` and `message`")),
        };
        let expiry = expiry_of(valid_for_seconds, expires_at)?;
        let (names, mission) = match (to, mission, ticket) {
            (Some(names), None, None) if !names.is_empty() => {
                (names.into_iter().map(|it| it.0).collect(), None)
            }
            (None, Some(Name(mission)), None) => (Vec::new(), Some(mission)),
            (None, None, Some(_))
                if expiry.is_some() || urgent.is_some() || latest.is_some() || files.is_some() =>
            {
                return Err(Problem::bad_input("with `ticket`, give only the content"));
            }
            (None, None, Some(ticket)) => {
                return Ok(Order { payload, terms: Terms::Ticket(ticket.parse().map_err(problem)?) });
            }
            _ => return Err(Problem::bad_input("give names in `to`, or a `mission`, or a `ticket`")),
        };
        let files = files.unwrap_or_default();
        Attachment::check_count(files.len()).map_err(Problem::bad_input)?;
        let files = files.iter().map(|upload| uploads.find(upload)).collect::<Result<_, _>>()?;
        let (expiry, is_urgent) = (expiry.unwrap_or(Expiry::After(VALIDITY_DEFAULT)), urgent == Some(true));
        Ok(Order {
            payload,
            terms: Terms::Given(Given { names, mission, expiry, is_urgent, latest, idempotency_key, files }),
        })
    }
}

pub(crate) fn expiry_of(
    valid_for_seconds: Option<Whole>,
    expires_at: Option<Whole>,
) -> Result<Option<Expiry>, Problem> {
    match (valid_for_seconds.map(|it| Duration::from_secs(it.0)), expires_at) {
        (Some(_), Some(_)) => Err(Problem::bad_input("give `valid_for_seconds` or `expires_at`, not both")),
        (Some(time), _) if time.is_zero() || time > VALIDITY_MAX => {
            Err(Problem::bad_input("a bundle is valid for 1 second to 30 days"))
        }
        (time, at) => Ok(time.map(Expiry::After).or(at.map(|at| Expiry::At(postern_wire::Time(at.0))))),
    }
}

impl From<Message> for postern_message::Message {
    fn from(Message { text, reply_to, ack, ask_ack, sos, taken_up, position, by }: Message) -> Self {
        let [reply_to, ack] = [reply_to, ack].map(|id| id.map(|id| id.0));
        let [ask_ack, sos, taken_up] = [ask_ack, sos, taken_up].map(|mark| mark == Some(true));
        Self { text: text.unwrap_or_default(), reply_to, ack, ask_ack, sos, taken_up, position, by }
    }
}
