//! What an application hands to a device, and what it gets back.

use std::fmt;
use std::num::NonZero;
use std::time::Duration;

use bytes::Bytes;
use postern_wire::pb::Reason;
use postern_wire::{BootId, BootTime, BundleId, DeviceId, Time};
use serde::{Deserialize, Serialize};

use crate::{FileDelivery, IncomingFile};

/// The machine's clocks when a device starts. The wall clock only bridges a reboot spent offline.
#[derive(Debug, Clone, Copy)]
pub struct Clocks {
    pub now: BootTime,
    pub wall: Time,
    /// Stays the same for as long as `now` counts on, if the system can say so.
    pub boot: Option<BootId>,
}

#[derive(Debug, Clone, Copy)]
pub struct Config {
    /// How long a quiet link waits before it checks that its relay is alive.
    pub idle_ping: Duration,
    /// How long a finished bundle's states and idempotency key are kept. With zero, no outcome is kept either.
    pub remember_sent: Duration,
    /// Whether to follow accepted bundles until their receipts come. If not, `Accepted` is the last state.
    pub track_delivery: bool,
    /// Threads that may open a long backlog together, and sign or check many receipts.
    pub open_threads: usize,
    /// A bundle with more recipients is sealed in steps of so many, between which other mail goes.
    pub copies_a_step: NonZero<usize>,
    /// Threads that may seal such a step together.
    pub seal_threads: usize,
    /// How long the bundles of a catch-up may wait for the rest, so that one sync serves them all. A
    /// [`Client`](crate::Client) allows a second. A store in memory has nothing to gain.
    pub gather_time: Duration,
    /// Whether [unsent](crate::Device::unsent) bundles stay until they are sent again or discarded. If not, they go after
    /// `remember_sent`, or for want of room once their outcomes are confirmed.
    ///
    /// Off, since an application that makes neither call would fill its disk. See `journal/unsent-mail.md`.
    pub sets_aside: bool,
    /// Lets a bundle whose age is unknown after two reboots, and may be more than its validity, end as `Expired` with no
    /// notice and no mark at its custodians. They must still show that it has never left.
    ///
    /// Off, since a backup could then send what was called unsent. Turn it on where no backup can be made. See
    /// `journal/bugs/app-4-dropped-after-a-week-offline.md`.
    pub is_never_restored: bool,
    /// Keeps what [`missions_from`](crate::Device::missions_from) needs. Off, since it costs a record for each sender.
    pub keeps_senders_missions: bool,
    /// Keeps what [`left_on_old_phones`](crate::Device::left_on_old_phones) needs. Off, since it costs 16 bytes for each
    /// copy. Turn it on where a person reads what became of each bundle. See `journal/app-says-who-has-it.md`.
    pub keeps_recipients_phones: bool,
    /// Whether a connect costs kilobytes, as in a browser, where it includes TLS and HTTP. Then fewer of them race.
    /// See `journal/bugs/app-870-slow-link-is-dialled-again-and-again.md`.
    pub connects_are_dear: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            idle_ping: Duration::from_secs(10),
            remember_sent: postern_wire::limits::VALIDITY_MAX,
            track_delivery: true,
            open_threads: 1,
            copies_a_step: const { NonZero::new(2_000).unwrap() },
            seal_threads: 1,
            gather_time: Duration::ZERO,
            sets_aside: false,
            is_never_restored: false,
            keeps_senders_missions: false,
            keeps_recipients_phones: false,
            connects_are_dear: false,
        }
    }
}

/// Kept in the store, so that they hold for every process that opens it, and for a copy of it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Lets a copy of the store take over. Receipts are signed only for what is confirmed, and
    /// [tickets](crate::Ticket) take the place of idempotency keys.
    pub failover: bool,
    /// What relays pass to their webhook when mail waits. Empty once it has been taken back.
    pub wake_token: Option<String>,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mode {
    #[default]
    Offline,
    /// Submits the outbox, and leaves the mailbox alone.
    SendOnly,
    Collect,
}

/// A bundle to send. It has no `Debug`, so that plaintext cannot reach a log.
#[derive(Clone, Copy)]
pub struct Outgoing<'a> {
    /// Device names.
    pub to: &'a [String],
    pub payload: &'a [u8],
    pub valid_for: Duration,
    /// Sending again with the same key queues nothing, and returns the first bundle. With other content,
    /// recipients, validity or urgency it is refused. With [failover](Settings::failover) on, a
    /// [ticket](crate::Ticket) takes its place.
    pub idempotency_key: Option<&'a str>,
}

/// An order: a bundle for every member of a mission whom the device may reach when it next connects. Relays hand it
/// to nobody who has left the mission, and to nobody at all once its sender has.
#[derive(Clone, Copy)]
pub struct ToMission<'a> {
    pub mission: &'a str,
    pub payload: &'a [u8],
    pub valid_for: Duration,
    /// As [`Outgoing::idempotency_key`]. Orders and other bundles share one set of keys.
    pub idempotency_key: Option<&'a str>,
}

/// Whom a bundle is for.
#[derive(Debug, Clone, Copy)]
pub enum Recipients<'a> {
    Names(&'a [String]),
    /// It is an [order](ToMission).
    Mission(&'a str),
    /// An order for those of the mission's members who have these names. It takes no idempotency key and no ticket.
    Members(&'a str, &'a [String]),
}

/// A device that this one has a grant to.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Contact {
    pub name: String,
    pub missions: Vec<String>,
    /// When the grant lapses unless it is renewed. Unknown until a store from release 0.1.0 has connected.
    pub until: Option<Time>,
    /// Until it has, bundles for it wait on this device.
    pub has_joined: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Sent {
    pub id: BundleId,
    /// Rises with each bundle that this store queues.
    pub number: u64,
    /// Only a guess while the device is unsure of the time, as after a reboot or slow answers. It is dated once that ends.
    pub expires_at: Time,
}

/// A sent bundle's state for one recipient.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    Queued,
    /// On disk in two zones, with everything before it on the edge.
    Accepted,
    /// The recipient has signed for it.
    Delivered,
    /// Its validity has ended, and the custodians vouch that it was never handed over.
    Expired,
    /// The edge or one of its devices was revoked before a receipt came.
    Withheld,
    /// The same, and the name now belongs to another device.
    RecipientReplaced,
    /// The recipient got it and could not open it.
    Unopenable,
    /// This device sends it no more, but it may have been delivered, or may yet be. A receipt can still settle that.
    Unknown,
    /// No grant leads to that name.
    NoGrant,
    /// The edge was revoked and granted again, and the bundle may be from before that. Or it is an order that a later
    /// bundle has passed in an outage. Or it has expired by the earliest date that it can have. No copy of this
    /// device has sent it, and sending it anew works.
    InDoubt,
    /// Every custodian has fenced it, and vouches that it was never handed over.
    Cancelled,
    /// It is an order, and the sender or the recipient has left its mission.
    NotMember,
    /// It is accepted, but nothing permits its edge at present. Relays keep it until it expires, in case that changes.
    Held,
    /// A later bundle with the same [key](crate::Draft::latest) has replaced it, and no copy of this device has sent it.
    Superseded,
}

impl State {
    /// Whether relays keep it for its recipient.
    pub fn is_in_custody(self) -> bool {
        matches!(self, Self::Accepted | Self::Held)
    }
}

/// What became of a request to take a bundle back from one recipient.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Cancellation {
    pub to: String,
    pub answer: Cancelled,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cancelled {
    /// The recipient has not had it, and gets a notice in its place.
    Yes,
    /// Relays hand it over no more, but may have done so. Its state tells, once that is known.
    Maybe,
    /// The recipient has signed for it.
    TooLate,
    /// Not every custodian has answered. The request is stored, and goes on with each connection.
    Pending,
    /// Nothing is blocked, since this device is revoked or suspended.
    Barred,
    /// Nothing is blocked, since the edge is at its limit of cancelled bundles.
    OverLimit,
    /// This device was revoked or suspended before its request had an answer. The bundle may be blocked or not.
    Unknown,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub id: BundleId,
    pub to: String,
    pub state: State,
}

/// A bundle that has ended for one recipient before relays accepted it, and can be sent again.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Unsent {
    pub id: BundleId,
    pub to: String,
    /// With `Unknown` the recipient may have it all the same.
    pub state: State,
    /// How many it has.
    pub files: u16,
    /// The edge was revoked after it was queued, or may have been, or one end has left its mission. It goes again only
    /// [despite that](crate::Resend::despite_revocation).
    pub is_revoked: bool,
    /// The device has never learnt when it was queued, so it may still be valid.
    pub is_undated: bool,
}

/// A bundle that one recipient has not signed for yet.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Pending {
    pub sent: Sent,
    pub to: String,
    pub state: State,
    pub waits_for: Wait,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    Connection,
    Grant,
    RecipientToJoin,
    /// It cannot go, and the custodians have yet to say whether it was handed over before.
    Custodians,
    /// Submitted, or next in line.
    Relay,
    /// Refused for the time being.
    Retry(Reason),
    RecipientToCollect,
    /// It is an order, or follows one, and a relay has yet to tell who is in the mission now.
    Members,
    /// Nothing permits the edge at present.
    Held,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// Comes again after each start, until it is confirmed.
    Bundle(Bundle),
    /// Comes again after each start, until it is confirmed.
    Skipped(Skipped),
    /// Bundles that relays keep back or that wait for their sender, and that do not stand in the way of `CaughtUp`.
    Held {
        from: String,
        count: u64,
        reason: Reason,
    },
    CaughtUp,
    /// The device keeps trying, and `CaughtUp` follows when the reason ends.
    Delayed(Delay),
    /// A sent bundle has left `Queued`, or moved on. Any state but `Accepted` is an outcome, and comes
    /// again after each start until it is confirmed.
    Delivery(Delivery),
    /// More of a file has come, or its state has changed. Its end comes again after each start, until the file is removed.
    File(IncomingFile),
    /// The same for a sent file. Its end comes again until that is confirmed.
    FileDelivery(FileDelivery),
    Joined,
    /// The invite is unknown, expired, used or a leaver's. The device has gone offline.
    JoinRefused {
        detail: String,
    },
    /// Signed by the authority, so it is safe to wipe on. The device has gone offline for good.
    Revoked,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    /// Its place in the inbox, to confirm it by.
    pub number: u64,
    pub id: BundleId,
    pub from: String,
    /// Its sequence number on the edge.
    pub seq: u64,
    pub expires_at: Time,
    pub payload: Bytes,
    /// For an order.
    #[serde(default, deserialize_with = "crate::added_later::added_later")]
    pub mission: Option<String>,
    /// When it was queued, in authority time by its sender's count. Unknown for a bundle from an old release, and
    /// for one that has `sent_after`.
    #[serde(default, deserialize_with = "crate::added_later::added_later")]
    pub sent_at: Option<Time>,
    /// Its sender was restored from a backup, and a bundle that has come already may have been queued after this one.
    #[serde(default, deserialize_with = "crate::added_later::added_later")]
    pub late: bool,
    /// As they were when the bundle came.
    #[serde(default, deserialize_with = "crate::added_later::added_later")]
    pub files: Vec<IncomingFile>,
    /// Its sender has marked it so. No relay can change that.
    #[serde(default, deserialize_with = "crate::added_later::added_later")]
    pub urgent: bool,
    /// The earliest that it can have been queued, if its sender could not tell the time. It may be days newer.
    #[serde(default, deserialize_with = "crate::added_later::added_later")]
    pub sent_after: Option<Time>,
    /// In place of `late`, where its sender could not date it. It may be older than a bundle that has come, or the newest.
    #[serde(default, deserialize_with = "crate::added_later::added_later")]
    pub maybe_late: bool,
}

impl fmt::Debug for Bundle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Bundle").field("id", &self.id).field("seq", &self.seq).finish_non_exhaustive()
    }
}

/// Stands in the place of bundles that the application will not get.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skipped {
    /// Its place in the inbox, to confirm it by.
    pub number: u64,
    pub from: String,
    /// 0 where the notice moves no position.
    pub count: u64,
    pub reason: Skip,
    /// Those that the device knows.
    pub ids: Vec<BundleId>,
    /// The device cannot rule out that it stands for more than `count`, which may then be 0.
    #[serde(default, deserialize_with = "crate::added_later::added_later")]
    pub at_least: bool,
    /// Names its edge and its position there, as every copy of the device does. `None` for damage, and before release 0.6.0.
    #[serde(default, deserialize_with = "crate::added_later::added_later")]
    pub spot: Option<[u8; 16]>,
    /// If the bundle that it names was an order.
    #[serde(default, deserialize_with = "crate::added_later::added_later")]
    pub mission: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Skip {
    Expired,
    Unopenable,
    /// Its header came alone, long before its expiry, and not as cancelled.
    Abandoned,
    /// This device collected them before it was restored from a backup.
    Restored,
    /// The sender was restored from a backup. Order holds within each of its branches.
    Branched,
    /// The edge is revoked, and whatever waited on it is gone.
    Revoked,
    /// The sender is revoked. Whatever waited comes only if an operator releases it.
    Quarantined,
    /// The sender took it back.
    Cancelled,
    /// It was an order, and this device or the sender has left its mission.
    NotMember,
    /// It was collected, and this device's disk has lost or changed it since. `from` is empty if that is lost too.
    Damaged,
    /// It was accepted, and its custodians have lost every copy.
    Lost,
    /// Its sender could not tell when it had queued it, and it has expired by the earliest date. It may have been valid.
    Unknown,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Delay {
    /// No custodian has answered.
    Unreachable,
    /// A custodian is still sending, or comparing with its peers.
    Collecting,
    Relay(Reason),
    /// The device's own store cannot be written, or has lost a bundle that the next connection fetches again.
    Store,
    /// The rest waits at the relays until there is room. Confirming the inbox makes some.
    DiskFull,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Status {
    pub id: DeviceId,
    /// Known once the device has joined.
    pub name: Option<String>,
    pub revoked: bool,
    /// The address of the custodian in use.
    pub relay: Option<String>,
    /// Whether that custodian has sent the latest grants and cards.
    pub synced: bool,
    /// `None` once caught up.
    pub delay: Option<Delay>,
    /// Whether any bundle or file is still `Queued` for any recipient.
    pub queued: bool,
    /// Why that custodian accepts none of them, if the cause lies with the relays and not with a recipient.
    pub refusal: Option<Reason>,
    /// Bytes of frames since the device was opened, in both directions.
    pub traffic_bytes: u64,
}
