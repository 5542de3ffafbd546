//! The library's types in a form that other languages can hold: ids are hexadecimal, times are Unix
//! milliseconds of authority time, and reasons are the stable codes that the command prints too.

use postern_device as device;
pub use postern_device::{Cancelled, Settings, State};

use crate::{FileDelivery, IncomingFile, list};

#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum PosternError {
    /// The same call can succeed later.
    #[error("{detail}")]
    Temporary { code: String, detail: String },
    #[error("{detail}")]
    Permanent { code: String, detail: String },
}

#[uniffi::remote(Enum)]
pub enum State {
    Queued,
    Accepted,
    Delivered,
    Expired,
    Withheld,
    RecipientReplaced,
    Unopenable,
    Unknown,
    NoGrant,
    InDoubt,
    Cancelled,
    NotMember,
    Held,
    Superseded,
}

#[uniffi::remote(Enum)]
pub enum Cancelled {
    Yes,
    Maybe,
    TooLate,
    Pending,
    Barred,
    OverLimit,
    Unknown,
}

#[derive(uniffi::Record)]
pub struct Cancellation {
    pub recipient: String,
    pub answer: Cancelled,
}

/// A bundle to send. Give `to` or `mission`, and `valid_for` or `deadline`.
#[derive(uniffi::Record)]
pub struct Outgoing {
    #[uniffi(default)]
    pub to: Vec<String>,
    pub payload: Vec<u8>,
    #[uniffi(default = None)]
    pub valid_for: Option<std::time::Duration>,
    /// Sending again with the same key queues nothing, and returns the first bundle. With other content,
    /// recipients, validity or urgency it is refused.
    #[uniffi(default = None)]
    pub idempotency_key: Option<String>,
    /// Makes it an order, to those who are in the mission when the device next connects.
    #[uniffi(default = None)]
    pub mission: Option<String>,
    /// When it expires: Unix milliseconds, as `time` gives them. It is refused once that has passed.
    #[uniffi(default = None)]
    pub deadline: Option<u64>,
    /// Paths of files that follow the bundle. They are copied, and may change once it is queued.
    #[uniffi(default)]
    pub attach: Vec<String>,
    /// Its edge goes ahead of others and of all files, and its recipient is told. It passes nothing on its own edge.
    #[uniffi(default = false)]
    pub urgent: bool,
    /// Replaces each earlier bundle with this key and the same recipient that has not left the device.
    #[uniffi(default = None)]
    pub latest: Option<String>,
}

#[uniffi::remote(Record)]
pub struct Settings {
    pub failover: bool,
    pub wake_token: Option<String>,
}

#[derive(uniffi::Record)]
pub struct Sent {
    pub id: String,
    pub expires_at: u64,
}

#[derive(uniffi::Record)]
pub struct Ticket {
    /// What to record, and to give to `send_prepared`.
    pub text: String,
    pub id: String,
    pub expires_at: u64,
    pub recipients: Vec<String>,
}

#[derive(uniffi::Record)]
pub struct Contact {
    pub name: String,
    pub missions: Vec<String>,
    /// When the grant lapses unless it is renewed.
    pub until: Option<u64>,
    /// Until it has, bundles for it wait on this device.
    pub has_joined: bool,
}

#[derive(uniffi::Record)]
pub struct Delivery {
    pub id: String,
    pub recipient: String,
    pub state: State,
}

/// A bundle that has ended for one recipient before relays accepted it, and can be sent again.
#[derive(uniffi::Record)]
pub struct Unsent {
    pub id: String,
    pub recipient: String,
    /// With `Unknown` the recipient may have it all the same.
    pub state: State,
    /// How many it has.
    pub files: u16,
    /// The edge was revoked after it was queued, or may have been, or one end has left its mission.
    pub is_revoked: bool,
}

impl From<device::Unsent> for Unsent {
    fn from(device::Unsent { id, to, state, files, is_revoked, .. }: device::Unsent) -> Self {
        Self { id: id.to_string(), recipient: to, state, files, is_revoked }
    }
}

#[derive(uniffi::Record)]
pub struct Pending {
    pub sent: Sent,
    pub recipient: String,
    pub state: State,
    pub waits_for: String,
}

#[derive(uniffi::Record)]
pub struct Status {
    pub id: String,
    pub name: Option<String>,
    pub revoked: bool,
    /// The address of the custodian in use.
    pub relay: Option<String>,
    /// Absent once caught up.
    pub delay: Option<String>,
    /// Whether any bundle is still queued for any recipient.
    pub queued: bool,
    pub traffic_bytes: u64,
}

#[derive(uniffi::Enum)]
pub enum Synced {
    Done,
    OutOfTime { reason: String },
    OutOfBytes,
}

#[derive(uniffi::Enum)]
pub enum Event {
    /// Comes again after each start, until its number is confirmed.
    Bundle {
        number: u64,
        id: String,
        sender: String,
        seq: u64,
        expires_at: u64,
        payload: Vec<u8>,
        /// For an order.
        mission: Option<String>,
        /// When it was queued, by its sender's count. Absent if its sender could not tell the time.
        sent_at: Option<u64>,
        /// Its sender was restored, and a bundle that has come already may have been queued after this one.
        late: bool,
        /// Each has `File` events from now on.
        files: Vec<IncomingFile>,
        /// Its sender has marked it so. No relay can change that.
        urgent: bool,
        /// In place of `late`, where its sender could not date it. It may be older than one that has come, or the newest.
        maybe_late: bool,
    },
    /// Stands in the place of bundles that will not come, and is confirmed like one.
    Skipped {
        number: u64,
        sender: String,
        count: u64,
        reason: String,
        ids: Vec<String>,
        /// It may stand for more than `count`.
        at_least: bool,
    },
    /// Bundles that relays keep back, and that do not stand in the way of being caught up.
    Held {
        sender: String,
        count: u64,
        reason: String,
    },
    CaughtUp,
    /// The device keeps trying.
    Delayed {
        reason: String,
    },
    /// A sent bundle's state has changed for one recipient. Any but `Accepted` comes again after each
    /// start, until it is confirmed.
    StateChanged {
        id: String,
        recipient: String,
        state: State,
    },
    /// More of a file has come, or its state has changed. Its end comes again after each start, until the file is removed.
    File {
        file: IncomingFile,
    },
    /// The same for a sent file. Its end comes again until that is confirmed.
    FileStateChanged {
        file: FileDelivery,
    },
    /// Signed by the authority, so it is safe to wipe on.
    Revoked,
}

impl Event {
    pub(crate) fn convert_all(events: Vec<device::Event>) -> Vec<Self> {
        events.into_iter().filter_map(Self::convert).collect()
    }

    /// `None` for the events that joining consumes.
    fn convert(event: device::Event) -> Option<Self> {
        Some(match event {
            device::Event::Bundle(device::Bundle {
                number,
                id,
                from,
                seq,
                expires_at,
                payload,
                mission,
                sent_at,
                late,
                files,
                urgent,
                sent_after: _,
                maybe_late,
            }) => Self::Bundle {
                number,
                id: id.to_string(),
                sender: from,
                seq,
                expires_at: expires_at.0,
                payload: payload.into(),
                mission,
                sent_at: sent_at.map(|time| time.0),
                late,
                files: list(files),
                urgent,
                maybe_late,
            },
            device::Event::Skipped(device::Skipped {
                number, from, count, reason, ids, at_least, ..
            }) => {
                let ids = ids.iter().map(ToString::to_string).collect();
                Self::Skipped { number, sender: from, count, reason: reason.code().into(), ids, at_least }
            }
            device::Event::Held { from, count, reason } => {
                Self::Held { sender: from, count, reason: reason.code() }
            }
            device::Event::CaughtUp => Self::CaughtUp,
            device::Event::Delayed(delay) => Self::Delayed { reason: delay.code() },
            device::Event::Delivery(device::Delivery { id, to, state }) => {
                Self::StateChanged { id: id.to_string(), recipient: to, state }
            }
            device::Event::File(file) => Self::File { file: file.into() },
            device::Event::FileDelivery(file) => Self::FileStateChanged { file: file.into() },
            device::Event::Revoked => Self::Revoked,
            device::Event::Joined | device::Event::JoinRefused { .. } => return None,
        })
    }
}

impl From<device::Error> for PosternError {
    fn from(error: device::Error) -> Self {
        let (code, detail) = (error.code(), error.to_string());
        if error.is_retryable() { Self::Temporary { code, detail } } else { Self::Permanent { code, detail } }
    }
}

impl Outgoing {
    pub(crate) fn draft(&self) -> device::Result<device::Draft<'_>> {
        let to = match &self.mission {
            None => device::Recipients::Names(&self.to),
            Some(mission) if self.to.is_empty() => device::Recipients::Mission(mission),
            Some(_) => return Err(device::Error::BadInput("give recipients or a mission, not both")),
        };
        let expiry = match (self.valid_for, self.deadline) {
            (Some(valid_for), None) => device::Expiry::After(valid_for),
            (None, Some(deadline)) => device::Expiry::At(device::Time(deadline)),
            _ => return Err(device::Error::BadInput("give either a validity or a deadline")),
        };
        Ok(device::Draft {
            idempotency_key: self.idempotency_key.as_deref(),
            urgent: self.urgent,
            latest: self.latest.as_deref(),
            ..device::Draft::new(to, &self.payload, expiry)
        })
    }
}

impl From<device::Contact> for Contact {
    fn from(device::Contact { name, missions, until, has_joined }: device::Contact) -> Self {
        Self { name, missions, until: until.map(|until| until.0), has_joined }
    }
}

impl From<device::Cancellation> for Cancellation {
    fn from(device::Cancellation { to, answer }: device::Cancellation) -> Self {
        Self { recipient: to, answer }
    }
}

impl From<device::Sent> for Sent {
    fn from(sent: device::Sent) -> Self {
        Self { id: sent.id.to_string(), expires_at: sent.expires_at.0 }
    }
}

impl From<device::Ticket> for Ticket {
    fn from(ticket: device::Ticket) -> Self {
        let (text, recipients) = (ticket.to_string(), ticket.recipients().map(str::to_owned).collect());
        Self { text, id: ticket.id().to_string(), expires_at: ticket.expires_at().0, recipients }
    }
}

impl From<device::Delivery> for Delivery {
    fn from(delivery: device::Delivery) -> Self {
        Self { id: delivery.id.to_string(), recipient: delivery.to, state: delivery.state }
    }
}

impl From<device::Pending> for Pending {
    fn from(pending: device::Pending) -> Self {
        Self {
            sent: pending.sent.into(),
            recipient: pending.to,
            state: pending.state,
            waits_for: pending.waits_for.code(),
        }
    }
}

impl From<device::Status> for Status {
    fn from(status: device::Status) -> Self {
        let device::Status { id, name, revoked, relay, delay, queued, traffic_bytes, .. } = status;
        Self {
            id: id.to_string(),
            name,
            revoked,
            relay,
            delay: delay.map(device::Delay::code),
            queued,
            traffic_bytes,
        }
    }
}

impl From<device::Synced> for Synced {
    fn from(synced: device::Synced) -> Self {
        match synced {
            device::Synced::Done => Self::Done,
            device::Synced::OutOfTime(delay) => Self::OutOfTime { reason: delay.code() },
            device::Synced::OutOfBytes => Self::OutOfBytes,
        }
    }
}
