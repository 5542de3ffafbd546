//! The records of a sent bundle and its copies. Changing a layout here needs a new store version.

use std::time::Duration;

use bytes::Bytes;
use postern_wire::{self as wire, BootId, BundleId, GrantId, Hash, Lineage, MissionTag, Time, TimeBounds};
use serde::{Deserialize, Serialize};

use super::Era;
use super::Key;
use crate::added_later::added_later;
use crate::{Cancelled, Error, Result, Sent, State};

/// A recipient marks a ticket's bundle late once its signed time is this far behind an earlier bundle's.
pub(crate) const LATE_BY: Duration = Duration::from_millis(2_003);

#[derive(Serialize, Deserialize)]
pub(crate) struct SentBundle {
    pub number: u64,
    pub dates: Dates,
    pub body_bytes: u32,
    pub body_hash: Hash,
    /// Erased with the body, once no copy is queued.
    pub key: Option<[u8; 32]>,
    /// Its body was sealed for envelopes of version 3. An older one goes out in version 2.
    pub commits_to_key: bool,
    pub recipients: u32,
    pub queued: u32,
    pub unsettled: u32,
    /// For an order.
    pub mission: Option<MissionTag>,
    pub joiners: Joiners,
    /// The hashes under which its idempotency key lists it.
    pub keys: Vec<Hash>,
    pub intent: Option<Intent>,
    #[serde(deserialize_with = "added_later")]
    pub files: u16,
    /// Its body leaves the list out if no recipient could take them.
    #[serde(deserialize_with = "added_later")]
    pub lists_files: bool,
    #[serde(deserialize_with = "added_later")]
    pub is_urgent: bool,
    #[serde(deserialize_with = "added_later")]
    pub floor: Option<Floor>,
    /// In UTC, as a keyed send has asked for it.
    #[serde(deserialize_with = "added_later")]
    pub deadline: Option<Time>,
    /// The time that a server with failover gave it among its tickets, while its expiry had to wait for a prompt answer.
    #[serde(deserialize_with = "added_later")]
    pub turn: Option<Time>,
    /// If it was queued undated: no copy of this device gives it an earlier expiry.
    #[serde(deserialize_with = "added_later")]
    pub least_expiry: Option<Time>,
    /// How far the directory had come when it was queued.
    #[serde(deserialize_with = "added_later")]
    pub directory_through: u64,
    /// The hash of its key for the [latest value](crate::Draft::latest).
    #[serde(deserialize_with = "added_later")]
    pub latest: Option<[u8; 16]>,
}

/// A time that had surely passed when a bundle was queued.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Floor {
    /// Release 0.6.0 stored these three in its place. They rest on clocks that can be ahead, and are not read.
    Recounting(BootId, Duration, Era, TimeBounds),
    Recounted(Time, Era),
    Doubted(Time),
    At(Time, Era),
}

impl Floor {
    pub(crate) fn is_fixed(&self) -> bool {
        matches!(self, Self::At(..))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Dates {
    /// The earliest and the latest that it can have been queued.
    pub queued_after: Time,
    pub queued_by: Time,
    /// That of the time which they were counted from. `None` if they were counted back into another.
    pub era: Option<Era>,
    /// When it was queued by this device's own count. `queued_after` allows for the worst drift, and recipients compare
    /// the times of two bundles to the millisecond.
    pub signed_at: Time,
    pub expires_at: Time,
    /// If copies of this device can have dated it each for itself: the latest expiry that another can have given it.
    pub other_expiry: Option<Time>,
    pub basis: Basis,
    /// Another copy of this device has made its ticket.
    pub is_repeat: bool,
}

/// What fixes a bundle's dates.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) enum Basis {
    Validity,
    /// The application has given its expiry in UTC.
    Deadline,
    Ticket,
    /// Nothing yet. It was queued at this moment, and is valid for so long.
    Undated(Moment, Duration),
}

/// What the clocks said of a moment at which authority time was unknown.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub boot: BootId,
    pub since_boot: Duration,
    pub wall: Time,
    /// The last authority time before it.
    pub floor: Time,
    /// From when a validity counts, if no monotonic clock connects the moment to the next contact.
    pub counts_from: Option<Time>,
}

/// Whether this store, or a backup of it, can give an order to someone who joins its mission later.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Joiners {
    /// It is no order, or its ticket names its recipients.
    None,
    Welcome,
    /// It is cancelled for everyone, and the custodians have yet to keep the mark that says so.
    Marking,
    Barred,
}

/// A copy that relays never took, for which its bundle's body and files are kept.
#[derive(Serialize, Deserialize)]
pub(crate) struct SetAside {
    pub copy: CopyId,
    /// The bundle's, and the size of its body and files.
    pub number: u64,
    pub bytes: u64,
    pub at: Time,
    pub resending_since: Option<Time>,
}

/// What a send with an idempotency key asked for.
#[derive(Serialize, Deserialize)]
pub(crate) struct Intent {
    pub payload: Hash,
    pub valid_for: Duration,
}

#[derive(Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CopyId {
    pub bundle: BundleId,
    pub index: u32,
}

/// All that is known of a bundle's copy for one recipient.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SentCopy {
    pub name: String,
    /// It can end at any stage, since its header or a receipt may take much longer.
    pub state: State,
    pub stage: Stage,
    pub caveat: Option<Caveat>,
    pub take_back: TakeBack,
    /// How many requests to take it back have left, and were not refused.
    pub requests_out: u8,
    /// Its header has left alone, before the request to take it back was answered.
    pub has_left_bare: bool,
    /// A backup may have held it without a position. The phone that was backed up can have sent it at a position of its
    /// own, of which no receipt tells this one.
    pub is_inherited: bool,
    /// A primary on release 0.4.0 may have sent it where no custodian would know.
    pub is_unvouchable: bool,
    /// A later bundle has passed it in its line, while it waited for a fresh relay.
    #[serde(deserialize_with = "added_later")]
    pub is_overtaken: bool,
    /// The edge on which it last got a position, if the device keeps recipients' phones.
    #[serde(deserialize_with = "added_later")]
    pub placed_on: Option<GrantId>,
    /// A later bundle with its key was queued while it had no position.
    #[serde(deserialize_with = "added_later")]
    pub is_replaced: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// In its recipient's line, with no position.
    Waiting(Waiting),
    /// It has an [`Entry`]. If it `is_unanswered`, it is *unknown* only because no custodian has answered.
    Placed {
        grant: GrantId,
        seq: u64,
        is_unanswered: bool,
    },
    /// A receipt skips its position. It gets that word if the custodians vouch for it.
    Claimed {
        grant: GrantId,
        run: u64,
        seq: u64,
        word: State,
    },
    /// It will not go. It gets that word once the custodians keep its mark.
    GivingUp(State),
    Settled,
}

#[derive(Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Waiting {
    /// The grant that was in force when it was queued.
    pub meant_for: Option<GrantId>,
    /// If there was none: the last one, which the device knew to have ended.
    pub known_dead: Option<GrantId>,
    /// It went out under the grant that it was meant for, and so may have been delivered.
    pub was_submitted: bool,
    /// The position that it had there, if a receipt can exist for that.
    pub recalled: Option<Recalled>,
    /// It is an order that custodians may have blocked, since its recipient had left.
    pub is_left_behind: bool,
    /// Until then it waits for nothing but its recipient to join.
    pub parked_until: Option<Time>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Recalled {
    pub run: u64,
    pub seq: u64,
    pub lineage: Option<Lineage>,
}

/// Why the application is shown another state.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Caveat {
    /// Only a relay without a fresh lease has called it stored, as while the authority is out. That is *accepted*. But a
    /// revoked relay looks the same, so the copy keeps its body, and is submitted until a relay with a lease says so too.
    Unconfirmed,
    /// It has expired before it was accepted, so relays get only its header. It is *queued* until the custodians vouch
    /// for it, since a machine that is rolled back may have delivered it.
    Lapsed,
}

/// The application's request to cancel a copy.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum TakeBack {
    No,
    Asked,
    /// A fence is not enough, and the custodians have yet to keep its mark.
    Marking,
    Marked,
    Refused(Cancelled),
    Blocked,
}

/// A waiting copy's row in its recipient's line.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct InLine {
    pub copy: CopyId,
    pub number: u64,
    pub name: String,
    pub parked_until: Option<Time>,
    /// The edge on which a receipt can exist for it.
    pub recalled_from: Option<GrantId>,
}

/// A position on an edge.
#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    pub copy: CopyId,
    pub run: u64,
    pub seq: u64,
    /// Empty once accepted, or shrunk if its recipient may need it in place of a lost bundle.
    pub envelope: Bytes,
    /// `None` for an envelope before version 3.
    #[serde(deserialize_with = "added_later")]
    pub lineage: Option<Lineage>,
    /// Its run was drawn after its bundle was fixed, so no copy of this device has another bundle there.
    #[serde(deserialize_with = "added_later")]
    pub is_proven: bool,
}

/// What custodians are asked about a copy, the most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Topic {
    /// To keep a mark: for a cancelled order's joiners, for a cancelled copy, or for one that is given up.
    MarkJoiners,
    MarkCancelled,
    MarkGivenUp,
    TakeBack,
    /// Whether they keep its mark, or its order's.
    Seek,
    SeekJoiners,
    /// Whether it was handed over: it cannot go, its edge has ended, or a receipt skips it.
    Vouch,
    /// The same, since it has expired at its position.
    Overdue,
    /// The same, after it has been called *unknown* for want of an answer.
    Unanswered,
    /// To keep a mark that it is given up, before later mail passes it.
    MarkPassed,
    /// Whether another copy of this device has sent anything that waits in the line of this replaced value.
    Line,
    /// To keep a mark that a later value has replaced it. Only its word waits for that.
    MarkReplaced,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Subject {
    pub topic: Topic,
    /// The bundle's, so that a line's copies are asked about in their order.
    pub number: u64,
    pub copy: CopyId,
}

/// The end of a sent copy, which the application has not confirmed.
#[derive(Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub number: u64,
    pub at: Time,
    pub id: BundleId,
    pub to: String,
    pub state: State,
}

impl SentBundle {
    pub(crate) fn id(&self) -> BundleId {
        BundleId(self.body_hash.first_half())
    }

    pub(crate) fn summary(&self) -> Sent {
        Sent { id: self.id(), number: self.number, expires_at: self.dates.expires_at }
    }

    pub(crate) fn envelope_version(&self) -> u8 {
        if self.commits_to_key { wire::ENVELOPE_VERSION } else { 2 }
    }

    pub(crate) fn key_if(&self, is_whole: bool) -> Result<Option<[u8; 32]>> {
        is_whole
            .then(|| self.key.ok_or_else(|| Error::Damaged("a queued bundle has no key".into())))
            .transpose()
    }
}

impl Dates {
    /// For its headers. With a close time, relays would hand a standby's repeats over in turns with the primary's bundles.
    pub(crate) fn signed(&self) -> TimeBounds {
        let late = if self.is_repeat {
            Time(u64::MAX)
        } else {
            self.signed_at + (self.queued_by - self.queued_after)
        };
        TimeBounds { early: self.signed_at, late }
    }

    /// No copy of this device has signed an earlier time for it.
    pub(crate) fn earliest_signed(&self) -> Time {
        match self.basis {
            _ if self.may_differ() => Time(0),
            Basis::Undated(..) => Time(0),
            Basis::Ticket => self.signed_at.before(LATE_BY),
            // A copy that finds the count ahead of the time moves it back, by the clock's drift at most.
            Basis::Validity | Basis::Deadline => self.signed_at.min(self.queued_after),
        }
    }

    /// Whether another copy of this device can have dated it otherwise.
    pub(crate) fn may_differ(&self) -> bool {
        self.other_expiry.is_some()
    }

    /// Whether they are only the earliest that it can have, since the device rebooted before it learnt the time,
    /// or learnt it only from slow answers.
    pub(crate) fn is_unsure(&self) -> bool {
        wire::is_unsure_time(self.signed_at) && wire::is_unsure_time(self.expires_at)
    }

    /// The time before which no later header may stand for this bundle without naming it.
    ///
    /// Say one copy of the phone makes it expire at 12:00 and another at 12:30. If a notice at 12:10 merely counted it among
    /// others, the recipient could not know the second copy's envelope for the same bundle, and would deliver what it had
    /// called expired.
    pub(crate) fn latest_expiry(&self) -> Time {
        self.other_expiry.unwrap_or_default().max(self.expires_at)
    }
}

impl CopyId {
    pub(crate) fn key(self) -> Key<SentCopy> {
        super::copies().id(&self.bundle.0).number(self.index)
    }
}

impl SentCopy {
    pub(crate) fn new(name: &str, state: State, stage: Stage) -> Self {
        let (name, take_back) = (name.into(), TakeBack::No);
        Self {
            name,
            state,
            stage,
            caveat: None,
            take_back,
            requests_out: 0,
            has_left_bare: false,
            is_inherited: false,
            is_unvouchable: false,
            is_overtaken: false,
            placed_on: None,
            is_replaced: false,
        }
    }

    /// What the application is told.
    pub(crate) fn shown(&self) -> State {
        match self.caveat {
            Some(Caveat::Unconfirmed) => State::Accepted,
            Some(Caveat::Lapsed) if self.is_open() => State::Queued,
            _ => self.state,
        }
    }

    /// Whether it has not ended.
    pub(crate) fn is_open(&self) -> bool {
        self.state == State::Queued || self.state.is_in_custody()
    }

    /// Whether its position is to be submitted without its body.
    pub(crate) fn is_withdrawn(&self) -> bool {
        self.state != State::Queued || self.take_back.is_pending()
    }

    /// Whether it waits in its line, and is to end there for a later value.
    pub(crate) fn gives_way(&self) -> bool {
        let is_waiting = self.state == State::Queued && matches!(self.stage, Stage::Waiting(_));
        self.is_replaced && is_waiting && !self.take_back.is_pending()
    }

    pub(crate) fn waiting_mut(&mut self) -> Option<&mut Waiting> {
        if let Stage::Waiting(waiting) = &mut self.stage { Some(waiting) } else { None }
    }
}

impl TakeBack {
    pub(crate) fn may_have_blocked(self) -> bool {
        self.is_pending() || matches!(self, Self::Blocked | Self::Refused(Cancelled::Unknown))
    }

    pub(crate) fn is_pending(self) -> bool {
        matches!(self, Self::Asked | Self::Marking | Self::Marked)
    }
}

impl Topic {
    pub(crate) const MARKS: [Self; 7] = [
        Self::MarkJoiners,
        Self::MarkCancelled,
        Self::MarkGivenUp,
        Self::Seek,
        Self::SeekJoiners,
        Self::MarkPassed,
        Self::MarkReplaced,
    ];

    pub(crate) fn is_mark(self) -> bool {
        Self::MARKS.contains(&self)
    }
}

impl Subject {
    pub(crate) fn new(topic: Topic, sent: &SentBundle, copy: CopyId) -> Self {
        Self { topic, number: sent.number, copy }
    }
}
