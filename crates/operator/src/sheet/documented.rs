//! The headings and the words that need no mapping. docs/spreadsheets.md sends its readers here.

use super::mapping::{Field, Verdict};
use super::table::{Column, letters};

pub(super) const DEVICE: Column = &["device", "device name", "devices", "name", "device id"];
/// Each of these is a login, which no two people have at once.
pub(super) const LOGIN: Column = &["user principal name", "upn"];
const FULL_NAME: Column = &[
    "full name",
    "employee name",
    "display name",
    "worker",
    "worker name",
    "employee",
    "legal name",
    "full legal name",
    "first name last name",
    "last name, first name",
    "payroll name",
];
/// Google's, which names the device unless another column does. Other systems leave addresses empty.
pub(super) const GOOGLE_LOGIN: Column = &["email address", "primary email"];
const FIRST_NAME: Column = &["first name", "given name", "legal first name", "forename"];
const LAST_NAME: Column = &["last name", "surname", "family name", "legal last name"];
const EMAIL: Column = &["work email", "email", "mail", "user name", "login"];
pub(super) const MISSION: Column = &["mission", "mission name", "missions"];
const UNIT: Column =
    &["team", "teams", "department", "department name", "home department", "supervisory organization"];
pub(super) const GOOGLE_UNIT: Column = &["org unit path"];
const ZONE: Column = &["zone", "region"];
const LEAD: Column = &["lead", "leads", "is lead", "leader", "team lead", "mission lead"];
const ID: Column = &[
    "person id",
    "employee id",
    "employee number",
    "employee no",
    "emp id",
    "emp no",
    "worker id",
    "staff id",
    "staff number",
    "staff no",
    "personnel number",
    "personnel no",
    "associate id",
    "payroll id",
    "payroll number",
    "eeid",
    "object id",
    "user id",
    "id",
];
const LAST_DAY: Column = &[
    "termination date",
    "term date",
    "date of termination",
    "date terminated",
    "last day",
    "last day of work",
    "last day worked",
    "leaving date",
    "exit date",
    "separation date",
    "employment end date",
    "contract end date",
    "end date",
];
const HIRED: Column = &["most recent hire date", "hire date", "date of hire", "start date"];

/// What HR says of the person.
const STATUS: Column = &[
    "status",
    "employee status",
    "employment status",
    "worker status",
    "position status",
    "assignment status",
    "payroll status",
    "hr status",
    "current status",
    "status code",
    "employee status code",
    "employment status code",
];
const ACTIVE: Column = &["active", "is active", "active status", "currently active", "employed"];
/// What a directory says of her account, which is often closed long after she has left.
const ACCOUNT_STATUS: Column = &["account status", "user status"];
const ENABLED: Column = &["enabled", "account enabled"];
const BLOCKED: Column = &[
    "terminated",
    "is terminated",
    "inactive",
    "suspended",
    "archived",
    "disabled",
    "is deleted",
    "block credential",
    "block sign in",
];

pub(super) const FROM: Column = &["from", "sender", "from device"];
pub(super) const TO: Column = &["to", "recipient", "to device"];
const VALID_FOR: Column = &["valid_for", "duration", "valid days", "days"];
const VALID_UNTIL: Column = &[
    "valid_until",
    "until",
    "expires",
    "expiry",
    "valid to",
    "expires at",
    "expires on",
    "expiry date",
    "expiration date",
    "end date",
];
const APPROVED: Column = &["approved", "active", "enabled"];

const STAYS: &[&str] = &["active", "employed", "on leave", "leave of absence"];
/// A leaver's row may keep these.
const NEUTRAL: &[&str] = &["enabled", "full time", "part time"];
/// These mean the same wherever they stand.
pub(super) const SURELY_GONE: &[&str] = &[
    "terminated",
    "termed",
    "inactive",
    "resigned",
    "retired",
    "deceased",
    "dismissed",
    "fired",
    "deactivated",
    "deprovisioned",
    "offboarded",
];
const GONE: &[&str] = &["left", "not active", "suspended", "disabled", "archived", "deleted", "pre hire"];
/// What exports, and the people who fill them in, write for a value that is missing.
const NO_VALUE: &[&str] =
    &["", "-", "--", "?", "n/a", "n.a.", "none", "null", "\\n", "(blank)", "tbd", "tba", "tbc", "unknown"];

/// What a file's rows are.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Roster,
    Grants,
}

impl Kind {
    /// Each field that it can have, with its headings, the best first.
    pub(super) fn headings(self) -> &'static [(Field, &'static [Column])] {
        match self {
            Self::Roster => &[
                (Field::Device, &[DEVICE, LOGIN, FULL_NAME]),
                (Field::Mission, &[MISSION, UNIT, GOOGLE_UNIT]),
                (Field::Zone, &[ZONE]),
                (Field::Lead, &[LEAD]),
                (Field::Id, &[ID]),
                (Field::FirstName, &[FIRST_NAME]),
                (Field::LastName, &[LAST_NAME]),
                (Field::Email, &[GOOGLE_LOGIN, EMAIL]),
                (Field::Status, &[STATUS, ACCOUNT_STATUS, ACTIVE, ENABLED, BLOCKED]),
                (Field::LastDay, &[LAST_DAY]),
                (Field::HireDate, &[HIRED]),
                (Field::RehireDate, &[&["rehire date"]]),
                (Field::Unread, &[]),
            ],
            Self::Grants => &[
                (Field::From, &[FROM]),
                (Field::To, &[TO]),
                (Field::ValidFor, &[VALID_FOR]),
                (Field::ValidUntil, &[VALID_UNTIL]),
                (Field::ValidFrom, &[&["valid_from", "start date"]]),
                (Field::Status, &[&["status"], APPROVED]),
                (Field::Unread, &[]),
            ],
        }
    }

    /// A file has one field of each group.
    pub(super) fn needs(self) -> &'static [&'static [Field]] {
        match self {
            Self::Roster => &[&[Field::Device, Field::LastName, Field::Email], &[Field::Mission]],
            Self::Grants => &[&[Field::From], &[Field::To], &[Field::ValidFor, Field::ValidUntil]],
        }
    }

    pub(super) fn drafting(self) -> String {
        let noun = if self == Self::Roster { "device" } else { "grant" };
        format!("`postern {noun} mapping FILE` drafts one for --mapping")
    }

    pub(super) fn word_for_gone(self) -> &'static str {
        if self == Self::Roster { "left" } else { "ended" }
    }

    pub(super) fn words_under(self, heading: &str) -> Vocabulary {
        let heading = letters(heading);
        let known: &[_] = match self {
            Self::Roster => &[
                (STATUS, Vocabulary::Employment),
                (ACTIVE, Vocabulary::IsActive),
                (ACCOUNT_STATUS, Vocabulary::Account),
                (ENABLED, Vocabulary::IsEnabled),
                (BLOCKED, Vocabulary::IsBlocked),
            ],
            Self::Grants if is_among(&heading, APPROVED) => return Vocabulary::IsApproved,
            Self::Grants => return Vocabulary::Grant,
        };
        known.iter().find(|(column, _)| is_among(&heading, column)).map_or(Vocabulary::Other, |it| it.1)
    }
}

/// What the words under a heading mean.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Vocabulary {
    Employment,
    Account,
    IsActive,
    IsEnabled,
    IsBlocked,
    /// Under a heading that only a mapping explains.
    Other,
    Grant,
    IsApproved,
}

impl Vocabulary {
    /// These take a cell's name key.
    pub(super) fn yes_or_no(self, key: &str) -> Option<Verdict> {
        Some(match (self, yes_or_no(key)?) {
            (Self::IsActive | Self::IsApproved, true) => Verdict::Active,
            (Self::IsEnabled, true) | (Self::IsBlocked, false) => Verdict::Neutral,
            (Self::IsActive | Self::IsEnabled, false) | (Self::IsBlocked, true) => Verdict::Left,
            _ => return None,
        })
    }

    pub(super) fn word(self, key: &str) -> Option<Verdict> {
        let key = &&*key.replace(['-', '_'], " ");
        match self {
            Self::Grant | Self::IsApproved => ["active", "approved"].contains(key).then_some(Verdict::Active),
            // Workday writes nothing for "no", but so does someone who adds a server's row.
            Self::IsActive | Self::IsEnabled | Self::Other if key.is_empty() => None,
            _ if key.is_empty() || NEUTRAL.contains(key) => Some(Verdict::Neutral),
            _ if SURELY_GONE.contains(key) || GONE.contains(key) => Some(Verdict::Left),
            Self::Account | Self::IsEnabled | Self::IsBlocked => {
                STAYS.contains(key).then_some(Verdict::Neutral)
            }
            _ => STAYS.contains(key).then_some(Verdict::Active),
        }
    }

    /// Whether an export gives everyone a status there, if it is whole.
    pub(super) fn is_worded(self) -> bool {
        matches!(self, Self::Employment | Self::Account | Self::Other)
    }
}

pub(super) fn yes_or_no(key: &str) -> Option<bool> {
    match key {
        "yes" | "y" | "true" | "1" | "x" => Some(true),
        "no" | "n" | "false" | "0" => Some(false),
        _ => None,
    }
}

pub(super) fn has_no_value(cell: &str) -> bool {
    NO_VALUE.iter().any(|it| cell.eq_ignore_ascii_case(it))
}

/// For the [`letters`] of a heading.
pub(super) fn is_among(heading: &str, column: Column) -> bool {
    column.iter().any(|known| letters(known) == heading)
}
