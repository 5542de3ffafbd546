//! The headings under which directories and HR systems export their people.

use std::str::FromStr;

use crate::sheet::table::Column;
use crate::sheet::{DEVICE, Reading};

/// Each of these is a login, which no two people have at once.
pub(super) const LOGIN: Column = &["user principal name", "upn"];
pub(super) const FULL_NAME: Column = &[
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
/// Google's. Other systems leave their addresses empty for those who have no desk.
pub(super) const GOOGLE_LOGIN: Column = &["email address", "primary email"];
pub(super) const FIRST_NAME: Column = &["first name", "given name", "legal first name", "forename"];
pub(super) const LAST_NAME: Column = &["last name", "surname", "family name", "legal last name"];
pub(super) const EMAIL: Column = &["work email", "email", "mail", "user name", "login"];

pub(super) const MISSION: Column = &["mission", "mission name", "missions"];
/// Stands in for a mission where the file has none.
pub(super) const UNIT: Column =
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
pub(super) const LAST_DAY: Column = &[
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
pub(super) const REHIRED: Column = &["rehire date", "most recent hire date"];
const HIRED: Column = &["hire date", "date of hire", "start date"];

/// What a roster's column says.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Field {
    Device,
    Mission,
    Zone,
    Lead,
    Id,
    Status,
    LastDay,
    /// It says nothing about who has left, whatever it looks like.
    Unread,
}

impl Field {
    const ALL: [Self; 8] = [
        Self::Device,
        Self::Mission,
        Self::Zone,
        Self::Lead,
        Self::Id,
        Self::Status,
        Self::LastDay,
        Self::Unread,
    ];

    pub(super) fn word(self) -> &'static str {
        ["device", "mission", "zone", "lead", "id", "status", "last-day", "unread"][self as usize]
    }
}

impl FromStr for Field {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let known = Self::ALL.into_iter().find(|field| field.word().eq_ignore_ascii_case(text));
        known.ok_or_else(|| format!("a column is one of {}", Self::ALL.map(Self::word).join(", ")))
    }
}

/// The places of a row's cells. The first are those of [`Field`] up to the id, and the others only serve them.
pub(super) const COUNT: usize = 9;
pub(super) const FIRST: usize = 5;
pub(super) const LAST: usize = 6;
pub(super) const ADDRESS: usize = 7;
pub(super) const HIRE_DATE: usize = 8;

/// For each place, its headings with the best first. There may be several statuses and last days, so those are found apart.
pub(super) fn headings<'a>(reading: &'a Reading) -> [Vec<&'a str>; COUNT] {
    let mut all: [Vec<&str>; COUNT] = [
        &[DEVICE, LOGIN, FULL_NAME, GOOGLE_LOGIN][..],
        &[MISSION, UNIT, GOOGLE_UNIT],
        &[ZONE],
        &[LEAD],
        &[ID],
        &[FIRST_NAME],
        &[LAST_NAME],
        &[GOOGLE_LOGIN, EMAIL],
        &[REHIRED, HIRED],
    ]
    .map(<[_]>::concat);
    all.iter_mut().for_each(|headings| headings.retain(|heading| !reading.is_left_unread(heading)));
    for (field, heading) in reading.columns.iter().filter(|(field, _)| *field <= Field::Id) {
        all[*field as usize] = Vec::from_iter((!heading.is_empty()).then_some(heading.as_str()));
    }
    all
}
