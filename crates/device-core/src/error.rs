use postern_wire::pb::Reason;

use crate::Delay;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Over a limit, which the reason names.
    #[error("{0}")]
    Limit(Reason),
    #[error("{0}")]
    BadInput(&'static str),
    #[error("the invite was refused: {0}")]
    InviteRefused(String),
    #[error("this device has not joined a network")]
    NotJoined,
    #[error("this store already belongs to another device")]
    AlreadyJoined,
    #[error("this device is revoked")]
    Revoked,
    #[error("the store's key is missing or wrong")]
    WrongKey,
    #[error("the store is damaged, or was written by a later release: {0}")]
    Damaged(String),
    #[error("another process is collecting for this device")]
    AlreadyCollecting,
    #[error("the device has been closed")]
    Closed,
    #[error("no relay has told this device the time since it booted, so nothing is queued")]
    TimeUnknown,
    #[error("no relay has told in time who is in the mission now, so no ticket is made")]
    MembersUnknown,
    #[error("the device was opened before this process was forked; open it again here")]
    Forked,
    /// Nothing was changed.
    #[error("another process is writing to the device's store, and has not finished in time")]
    Busy,
    #[error("not finished in time: {0}")]
    TimedOut(Delay),
    /// A timeout too, with the addresses that were tried and what became of each.
    #[error("not finished in time: {delay} ({0})", delay = Delay::Unreachable)]
    Unreachable(String),
    /// Nothing was changed. Confirming the inbox and getting the outbox accepted make room.
    #[error("the device's disk is too full")]
    DiskFull,
    /// The disk or the operating system failed. Nothing was changed, unless it says that a write may or may not last.
    #[error("{0}")]
    Io(String),
}

impl Error {
    pub const KEY_TAKEN: Self = Self::BadInput(
        "that idempotency key belongs to another bundle, with other content, recipients, validity or urgency",
    );
    /// Refusing on the primary too shows the mistake on an ordinary day, and not in the middle of a takeover.
    pub const NEEDS_TICKET: Self = Self::BadInput(
        "with failover on, a standby could not know an idempotency key: get a ticket from `prepare`, record it, and \
         send from that",
    );
    pub const PAST_DEADLINE: Self = Self::BadInput("its deadline has passed, so nothing is queued");
    pub const NOT_ATTACHED: Self = Self::BadInput("this is no repeat, so its files have to be attached");
    pub const NO_SUCH_BUNDLE: Self =
        Self::BadInput("this device has sent no such bundle, or has forgotten it");
    pub const NOT_KEPT: Self = Self::BadInput(
        "nothing of that bundle is unsent: it is still queued, relays have accepted it, or it was let go of",
    );
    pub const ENDED_BY_REVOCATION: Self = Self::BadInput(
        "a revocation or a leaving has ended that bundle, or may have, so it goes again only if you ask for that \
         despite the revocation",
    );
    pub const NOT_SHOWN: Self =
        Self::BadInput("this store has shown no item with that number, so nothing is erased");
    pub const NEEDS_CONSUMER: Self = Self::BadInput(
        "this device has named consumers, so only they can read and confirm its events, through the gateway",
    );
    pub const NO_SUCH_CONSUMER: Self = Self::BadInput("this device has no consumer of that name");

    /// For stored bytes that do not decode.
    pub fn damaged(cause: impl std::fmt::Display) -> Self {
        Self::Damaged(cause.to_string())
    }

    /// The transaction has met a damaged page, and the store is mended as that is rolled back.
    pub fn mending() -> Self {
        Self::Io("the device's store had a damaged page; try again".into())
    }

    /// The transaction's work is undone, since its commit would have stayed in the store's log.
    pub fn being_read() -> Self {
        Self::Io("another process keeps reading the device's store".into())
    }

    /// Whether the same call can succeed later.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::AlreadyCollecting
                | Self::TimeUnknown
                | Self::MembersUnknown
                | Self::TimedOut(_)
                | Self::Unreachable(_)
                | Self::DiskFull
                | Self::Busy
                | Self::Io(_)
        )
    }

    /// A stable name for programs.
    pub fn code(&self) -> String {
        String::from(match self {
            Self::Limit(reason) => return reason.code(),
            Self::BadInput(_) => "bad_input",
            Self::InviteRefused(_) => "invite_refused",
            Self::NotJoined => "not_joined",
            Self::AlreadyJoined => "already_joined",
            Self::Revoked => "revoked",
            Self::WrongKey => "wrong_key",
            Self::Damaged(_) => "damaged",
            Self::AlreadyCollecting => "already_collecting",
            Self::Closed | Self::Forked => "closed",
            Self::TimeUnknown => "time_unknown",
            Self::MembersUnknown => "members_unknown",
            Self::TimedOut(_) | Self::Unreachable(_) => "timed_out",
            Self::DiskFull => "disk_full",
            Self::Busy | Self::Io(_) => "io",
        })
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Io(error.to_string())
    }
}
