//! What operations have done, in the form that decisions read. The audit trail's words are written from these records,
//! and are only for people.
//!
//! A grant, a membership, a rule or a zone names the record that it rests on by its [`Issue`]: the same key and time.

use postern_admin::{AuditEntry, FirstTargets, Talk};
use postern_wire::{OperatorId, RequestId, Time};
use serde::{Deserialize, Serialize};

use super::operators::{Issue, OperatorIndex, Operators, UNKNOWN_OPERATOR};

/// Goes before the words of a request that is given up.
pub(crate) const GIVEN_UP: &str = "without: ";

macro_rules! verbs {
    ($($(#[$doc:meta])* $verb:ident = $words:literal,)*) => {
        /// Logs and cards have each by its place, so a new one goes at the end.
        #[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
        pub(crate) enum Verb {
            $($(#[$doc])* $verb,)*
        }

        impl Verb {
            pub(super) const ALL: &[Self] = &[$(Self::$verb,)*];

            pub(crate) fn words(self) -> &'static str {
                match self {
                    $(Self::$verb => $words,)*
                }
            }
        }
    };
}

verbs! {
    /// What the network does by itself, or what only an earlier release did.
    Other = "",
    /// Tells what this log has believed, so it gets no card and no other log takes it.
    Adopt = "adopt",
    /// Goes ahead of the acts that bear its date because the time is unknown.
    Backdate = "time unknown",
    /// The request has changed nothing.
    Refused = "refused",
    /// Stands in for a revocation's own record, until that is back from the relays.
    Revocation = "revocation",
    Revoke = "revoke",
    Suspend = "suspend",
    Resume = "resume",
    Withdraw = "withdraw",
    Reopen = "reopen",
    Shorten = "shorten",
    EndHold = "end hold",
    DeviceAdd = "device add",
    DeviceImport = "device import",
    DeviceSync = "device sync",
    DeviceInvite = "device invite",
    DeviceIdentify = "device identify",
    DeviceReplace = "device replace",
    DismissRoster = "device dismiss-roster",
    MissionSet = "mission set",
    MissionJoin = "mission join",
    MissionLeave = "mission leave",
    MissionMove = "mission move",
    GrantAdd = "grant add",
    GrantImport = "grant import",
    GrantSync = "grant sync",
    GrantRenew = "grant renew",
    QuarantineRelease = "quarantine release",
    QuarantineDiscard = "quarantine discard",
    OperatorAdd = "operator add",
    OperatorRevoke = "operator revoke",
    RelayAdd = "relay add",
    RelayActivate = "relay activate",
    RelayMaintenance = "relay maintenance",
    RelayDrain = "relay drain",
    RelayRemove = "relay remove",
    RelaySetAddress = "relay set-address",
    RelayRevoke = "relay revoke",
    RelayWriteOff = "relay write-off",
    /// Any other `authority` command of an earlier release.
    Upkeep = "authority",
    Backup = "authority backup",
    ReplaceNode = "authority replace",
    RotateKey = "authority rotate-key",
    ConfirmTime = "authority confirm-time",
    ResumeAuthority = "authority resume",
    ResumeDeliveries = "authority resume-deliveries",
    DeviceRename = "device rename",
    MarkServer = "device mark-server",
    UnmarkServer = "device unmark-server",
}

impl Verb {
    /// Backups and the like undo nothing.
    pub(crate) fn may_undo(self) -> bool {
        use Verb::*;
        !matches!(
            self,
            Refused
                | Upkeep
                | Backup
                | ReplaceNode
                | RotateKey
                | ConfirmTime
                | ResumeAuthority
                | ResumeDeliveries
        )
    }

    /// Whether it can give a change of members or of grants more to do than its preview has shown.
    pub(crate) fn may_outdate_preview(self) -> bool {
        use Verb::*;
        self.is_regrouping()
            || matches!(self, DeviceAdd | DeviceInvite | DeviceIdentify | DeviceReplace | DismissRoster)
            || matches!(self, DeviceRename | MarkServer | UnmarkServer)
            || matches!(self, MissionSet | GrantAdd | GrantImport | GrantSync | GrantRenew | Resume)
    }

    /// The lines of these name their devices themselves, and several share one revocation.
    pub(crate) fn is_regrouping(self) -> bool {
        self.is_of_roster() || matches!(self, Self::MissionJoin | Self::MissionLeave | Self::MissionMove)
    }

    pub(crate) fn is_of_roster(self) -> bool {
        matches!(self, Self::DeviceSync | Self::DeviceImport)
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    /// Absent for what the network does by itself, and before release 0.7.0.
    pub operation: Option<RequestId>,
    pub by: Author,
    pub at: Time,
    pub verb: Verb,
    pub detail: Detail,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Author {
    Network,
    Key(OperatorId),
    /// Releases before 0.7.0 noted only the operator's name, which may have had several keys, or be no operator's.
    Name(String),
}

/// What a decision needs to know besides the verb, and finds nowhere else.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Detail {
    None,
    /// The one device that was added by name.
    Added(String),
    /// A confirmation has moved the time.
    TimeStep,
    /// A held-up request was given up, and no resumption says whom that has spared.
    GivenUp(FirstTargets),
    /// Only before 0.6.0: this device was added by name, or by an import of one row.
    AddedOrImported(String),
    /// Only before 0.6.0: the leads were appointed by name, or by an import.
    AppointedOrImported,
    /// Only before 0.6.0, which kept no author of a zone: so many devices were added or corrected.
    MayHaveRezoned(usize),
    /// Only before 0.7.0, whose rules' cards may not say who has set what.
    Rules(Vec<Setting>),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Setting {
    pub mission: String,
    pub talk: Option<Talk>,
    /// If `--members` was given: whether the mission then took anyone in by itself.
    pub fills: Option<bool>,
}

impl Record {
    /// The keys that may have done it, the oldest first.
    pub(crate) fn keys(&self, operators: &Operators) -> Vec<OperatorIndex> {
        match &self.by {
            Author::Network => Vec::new(),
            Author::Key(id) => {
                Vec::from_iter(Some(operators.by_id(&id.0)).filter(|it| *it != UNKNOWN_OPERATOR))
            }
            Author::Name(name) => operators.named(name),
        }
    }

    pub(crate) fn issue(&self, operators: &Operators) -> Issue {
        Issue { by: self.keys(operators).first().copied().unwrap_or(UNKNOWN_OPERATOR), at: self.at }
    }

    /// Whether it may be one of these acts.
    pub(crate) fn is_among(&self, operators: &Operators, is_hit: impl Fn(&Issue) -> bool) -> bool {
        self.keys(operators).into_iter().any(|by| is_hit(&Issue { by, at: self.at }))
    }

    pub(crate) fn is_converted(&self) -> bool {
        matches!(self.by, Author::Name(_))
    }
}

/// A record on its way through the log, with its words.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Line {
    pub record: Record,
    pub words: AuditEntry,
    /// Of its revocation, if it has one.
    pub request: Option<RequestId>,
}

impl Line {
    pub(crate) fn new(operators: &Operators, Issue { by, at }: Issue, verb: Verb, subject: String) -> Self {
        let author = if by == UNKNOWN_OPERATOR { Author::Network } else { Author::Key(operators.id(by)) };
        Self::written(
            Record { operation: None, by: author, at, verb, detail: Detail::None },
            operators.name(by),
            verb.words(),
            subject,
        )
    }

    /// For what no operator has asked for. `by` says who has brought it about.
    pub(crate) fn of_network(at: Time, by: &str, verb: Verb, action: &str, subject: String) -> Self {
        Self::written(
            Record { operation: None, by: Author::Network, at, verb, detail: Detail::None },
            &format!("({by})"),
            action,
            subject,
        )
    }

    pub(crate) fn backdating(date: Time) -> Self {
        let subject = "changes bear this date until the time is known".to_owned();
        Self::of_network(date, "authority", Verb::Backdate, Verb::Backdate.words(), subject)
    }

    fn written(record: Record, operator: &str, action: &str, subject: String) -> Self {
        let (at, operator, action) = (record.at, operator.to_owned(), action.to_owned());
        let words = AuditEntry { at, operator, action, subject, reason: String::new(), revocation: None };
        Self { record, words, request: None }
    }

    pub(crate) fn because(mut self, reason: &str) -> Self {
        reason.clone_into(&mut self.words.reason);
        self
    }

    pub(crate) fn with(mut self, detail: Detail) -> Self {
        self.record.detail = detail;
        self
    }

    pub(crate) fn of_revocation(self, request: impl Into<Option<RequestId>>) -> Self {
        Self { request: request.into(), ..self }
    }

    pub(crate) fn redate(&mut self, at: Time) {
        (self.record.at, self.words.at) = (at, at);
    }
}
