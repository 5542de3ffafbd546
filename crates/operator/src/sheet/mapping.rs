//! What an operator has declared about a file: what its columns, its words and its dates mean.
//!
//! A saved mapping is TOML with dotted keys and no tables, so that a line can be added anywhere in it.

use std::collections::BTreeMap;
use std::str::FromStr;

use postern_names::name_key;
use serde::Deserialize;
use toml::Spanned;
use toml_writer::{ToTomlKey, TomlKeyBuilder};

use super::Problems;
use super::table::letters;
use crate::DateOrder;

/// What a draft leaves to the operator.
pub(super) const UNDECIDED: &str = "?";

/// What a column says.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Field {
    Device,
    Mission,
    Zone,
    Lead,
    Id,
    FirstName,
    LastName,
    Email,
    From,
    To,
    ValidFor,
    ValidUntil,
    ValidFrom,
    Status,
    LastDay,
    HireDate,
    RehireDate,
    Unread,
}

const FIELDS: [(&str, Field); 18] = [
    ("device", Field::Device),
    ("mission", Field::Mission),
    ("zone", Field::Zone),
    ("lead", Field::Lead),
    ("id", Field::Id),
    ("first-name", Field::FirstName),
    ("last-name", Field::LastName),
    ("email", Field::Email),
    ("from", Field::From),
    ("to", Field::To),
    ("valid-for", Field::ValidFor),
    ("valid-until", Field::ValidUntil),
    ("valid-from", Field::ValidFrom),
    ("status", Field::Status),
    ("last-day", Field::LastDay),
    ("hire-date", Field::HireDate),
    ("rehire-date", Field::RehireDate),
    ("unread", Field::Unread),
];

impl Field {
    pub(super) fn word(self) -> &'static str {
        word_for(&FIELDS, self)
    }

    /// Whether only one column can say it.
    pub(super) fn is_single(self) -> bool {
        !matches!(self, Self::Status | Self::LastDay | Self::HireDate | Self::RehireDate | Self::Unread)
    }

    pub(super) fn is_date(self) -> bool {
        matches!(self, Self::ValidUntil | Self::ValidFrom | Self::LastDay | Self::HireDate | Self::RehireDate)
    }
}

impl FromStr for Field {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        one_of(&FIELDS, text)
    }
}

/// What a word says about its row. Of a row's words, the greatest counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    /// It leaves the matter to the other columns, as an account that is still enabled does.
    Neutral,
    Active,
    Left,
}

pub(super) const VERDICTS: [(&str, Verdict); 4] = [
    ("active", Verdict::Active),
    ("left", Verdict::Left),
    ("ended", Verdict::Left),
    ("neutral", Verdict::Neutral),
];

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum DateForm {
    Written(DateOrder),
    /// Tenths of microseconds since 1601, as in Active Directory.
    FileTime,
    /// Seconds since 1970.
    Unix,
}

pub(super) const DATE_FORMS: [(&str, DateForm); 5] = [
    ("dmy", DateForm::Written(DateOrder::DayFirst)),
    ("mdy", DateForm::Written(DateOrder::MonthFirst)),
    ("ymd", DateForm::Written(DateOrder::YearFirst)),
    ("filetime", DateForm::FileTime),
    ("unix", DateForm::Unix),
];

/// By name keys. One between two `*` stands for every cell that contains it.
#[derive(Debug, Clone, Default)]
pub(super) struct Words(BTreeMap<String, Verdict>);

impl Words {
    pub(super) fn verdict(&self, key: &str) -> Option<Verdict> {
        let patterns = self.0.iter().filter(|(word, _)| is_part_of(word, key)).map(|(_, verdict)| verdict);
        self.0.get(key).or_else(|| patterns.max()).copied()
    }

    /// Whether a word for leaving begins so.
    pub(super) fn may_go_on(&self, key: &str) -> bool {
        self.0
            .iter()
            .any(|(it, verdict)| *verdict == Verdict::Left && (it.starts_with(key) || it.starts_with('*')))
    }
}

/// What the words of a column stand for, by name keys. A word between two `*` matches every cell that contains it, and `*`
/// alone any other cell.
#[derive(Debug, Clone)]
pub(super) struct Glossary<T>(BTreeMap<String, T>);

impl<T> Default for Glossary<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> Glossary<T> {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The cell's own line counts first, and then the longest that matches.
    pub(super) fn get(&self, cell: &str) -> Option<&T> {
        let key = name_key(cell);
        let parts = self.0.iter().filter(|(word, _)| *word == "*" || is_part_of(word, &key));
        self.0.get(&*key).or_else(|| parts.max_by_key(|(word, _)| word.len()).map(|it| it.1))
    }

    /// Returns whether the word was there already.
    fn add(&mut self, word: &str, meaning: T) -> bool {
        self.0.insert(name_key(word.trim()).into(), meaning).is_some()
    }
}

fn is_part_of(word: &str, key: &str) -> bool {
    word.strip_prefix('*').and_then(|it| it.strip_suffix('*')).is_some_and(|it| key.contains(it))
}

/// The empty one leaves a file to the documented headings and words.
#[derive(Debug, Clone, Default)]
pub struct Mapping {
    /// These three are by [`heading_key`]. The first has the heading as it was written too.
    pub(super) columns: BTreeMap<String, (Field, String)>,
    pub(super) words: BTreeMap<String, Words>,
    pub(super) dates: BTreeMap<String, DateForm>,
    /// For the column of leads, if that holds job titles. Any other title is a member's.
    pub(super) leads: Glossary<bool>,
    /// For the column of zones, if that holds offices.
    pub(super) zones: Glossary<String>,
    /// The fields whose documented headings are not read.
    pub(super) passed_over: Vec<Field>,
    /// For any column, and for the names of people whose rows leave it open.
    pub(super) loose_words: Words,
    /// For the columns that have no form of their own.
    pub date_order: Option<DateOrder>,
    /// An empty mission means that the person is in none, and is no error.
    pub skips_unassigned: bool,
    /// No name ever passes to another person, so a row needs no id to give a phone another mission.
    pub moves_by_name: bool,
    /// No id ever passes to another person, so a known one may come with any new name.
    pub(super) renames_by_id: bool,
    /// A person may have several rows, and one that says "left" ends only its own post.
    pub(super) has_row_per_post: bool,
    /// The files are known to be whole, though no line break ends them.
    pub(super) ends_open: bool,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
struct Saved {
    column: BTreeMap<String, Spanned<String>>,
    word: BTreeMap<String, BTreeMap<String, Spanned<String>>>,
    date: BTreeMap<String, Spanned<String>>,
    lead: BTreeMap<String, Spanned<String>>,
    zone: BTreeMap<String, Spanned<String>>,
    skip_unassigned: bool,
    move_by_name: bool,
    rename_by_id: bool,
    row_per_post: bool,
    no_final_line_break: bool,
}

impl Mapping {
    /// What can change a file's meaning. The other settings only let a file pass that would be refused.
    pub(super) fn gist(&self) -> String {
        let Self { columns, words, dates, passed_over, loose_words, date_order, has_row_per_post, .. } = self;
        let glossaries = (&self.leads, &self.zones);
        format!(
            "{:?}",
            (columns, words, dates, passed_over, loose_words, date_order, has_row_per_post, glossaries)
        )
    }

    /// Reads a saved one.
    pub fn parse(bytes: &[u8]) -> Result<Self, Problems> {
        let text = encoding_rs::UTF_8.decode(bytes).0;
        let line_at = |at: usize| text.bytes().take(at).filter(|it| *it == b'\n').count() as u64 + 1;
        let saved: Saved = toml::from_str(&text).map_err(|error| {
            Problems::one(line_at(error.span().map_or(0, |it| it.start)), error.message())
        })?;
        let mut mapping = Self {
            skips_unassigned: saved.skip_unassigned,
            moves_by_name: saved.move_by_name,
            renames_by_id: saved.rename_by_id,
            has_row_per_post: saved.row_per_post,
            ends_open: saved.no_final_line_break,
            ..Self::default()
        };
        let mut problems = Problems::default();
        let mut note = |key: &str, value: &Spanned<String>, is_repeat: Result<bool, String>| {
            let repeat = "another line has the same in another spelling: keep one";
            // It would match nothing, and so keep a leaver in. But a column's heading may be as garbled in the sheet,
            // and where it is not, the unknown column stops the run.
            if key.contains(char::REPLACEMENT_CHARACTER) && !saved.column.contains_key(key) {
                let fault = format!("{key:?} has a letter that cannot be read: save the mapping as UTF-8");
                problems.push(line_at(value.span().start), fault);
            } else if let Some(fault) = is_repeat.map_or_else(Some, |it| it.then(|| repeat.into())) {
                problems.push(line_at(value.span().start), format!("{key:?}: {fault}"));
            }
        };
        for (heading, field) in &saved.column {
            let add = |it| mapping.columns.insert(heading_key(heading), (it, heading.clone())).is_some();
            note(heading, field, one_of(&FIELDS, field.get_ref()).map(add));
        }
        for (heading, words) in &saved.word {
            let own = &mut mapping.words.entry(heading_key(heading)).or_default().0;
            for (word, verdict) in words {
                let add = |it| own.insert(name_key(word.trim()).into(), it).is_some_and(|old| old != it);
                note(heading, verdict, Ok(false));
                note(word, verdict, one_of(&VERDICTS, verdict.get_ref()).map(add));
            }
        }
        for (heading, form) in &saved.date {
            let add = |it| mapping.dates.insert(heading_key(heading), it).is_some();
            note(heading, form, one_of(&DATE_FORMS, form.get_ref()).map(add));
        }
        for (title, leads) in &saved.lead {
            let add = |it| mapping.leads.add(title, it);
            note(title, leads, one_of(&[("yes", true), ("no", false)], leads.get_ref()).map(add));
        }
        for (office, zone) in &saved.zone {
            note(office, zone, Ok(mapping.zones.add(office, zone.get_ref().trim().to_owned())));
        }
        problems.0.sort_by_key(|problem| problem.line);
        problems.into_result(mapping)
    }

    /// As `--column` does. With no heading, the field is not read.
    pub fn choose(&mut self, field: Field, heading: &str) {
        if heading.is_empty() || field.is_single() {
            self.passed_over.push(field);
            self.columns.values_mut().filter(|it| it.0 == field).for_each(|it| it.0 = Field::Unread);
        }
        if !heading.is_empty() {
            self.columns.insert(heading_key(heading), (field, heading.to_owned()));
        }
    }

    /// As `--active` and `--left` do.
    pub fn add_words(&mut self, active: &[String], left: &[String]) {
        for (words, verdict) in [(active, Verdict::Active), (left, Verdict::Left)] {
            self.loose_words.0.extend(words.iter().map(|it| (name_key(it.trim()).into(), verdict)));
        }
    }

    /// `--left yes` speaks of a column that marks the leavers and is empty for the rest.
    pub(super) fn marks_leavers(&self) -> bool {
        self.loose_words.0.values().any(|it| *it == Verdict::Left)
    }
}

/// A heading without its case and its punctuation. Its note counts, since `Status (Visa)` is not `Status`.
pub(super) fn heading_key(heading: &str) -> String {
    letters(&heading.replace(['(', '['], ""))
}

/// A line of a saved mapping.
pub(super) fn line(section: &str, keys: &[&str], value: &str) -> String {
    let keys = keys.iter().map(|it| format!(".{}", TomlKeyBuilder::new(it).as_basic().to_toml_key()));
    format!("{section}{} = \"{value}\"", String::from_iter(keys))
}

pub(super) fn word_for<T: PartialEq>(words: &[(&'static str, T)], value: T) -> &'static str {
    words.iter().find(|it| it.1 == value).map_or(UNDECIDED, |it| it.0)
}

fn one_of<T: Copy>(words: &[(&str, T)], text: &str) -> Result<T, String> {
    let known = words.iter().find(|(word, _)| letters(word) == letters(text));
    let all = || Vec::from_iter(words.iter().map(|it| it.0)).join(", ");
    known.map(|it| it.1).ok_or_else(|| format!("in place of {text:?}, write one of {}", all()))
}
