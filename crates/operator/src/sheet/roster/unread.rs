//! Notices a column that is not read, and may yet say who has left.
//!
//! No list has every heading under which that can be said. So a column is judged by what it holds: statuses, marks
//! that set some rows apart, past days in some rows and not in others, a few codes that most rows share, or, where nothing
//! else says who has left, a few such words. The headings that are listed here are mainly those that are known to be
//! about something else, so that a gap in the list stops a run and keeps no leaver.

use std::collections::{BTreeMap, HashSet};

use postern_names::name_key;

use super::columns::{Field, LAST_DAY};
use super::is_among;
use super::last_day::is_no_date;
use super::status::{Standing, Statuses};
use super::words::{
    has_any, hints_at_leaving, is_word_for_leaving, says_left, split_from_name, words, yes_or_no,
};
use crate::sheet::table::{Row, letters};
use crate::sheet::{Problems, Reading};

/// Parts of headings that speak of leaving, so that even a column in which all rows agree is a sign.
const OF_LEAVING: &str = "terminat leaver leaving leavedate exitdate resign offboard departure departed separation \
                          dismiss disabled deleted deactivat inactive suspend lastday lastworking enddate nolonger";
const WORDS_OF_LEAVING: &str =
    "left exit exited gone quit fired retired deceased separated revoked removed blocked locked archived ex";
/// Words of headings that are about something else.
const OF_OTHER_THINGS: &str = "\
    birth birthday birthdate born dob age hire hired rehire start started joined since seniority service anniversary \
    created creation modified updated changed login logon sign seen sync synced synchronized effective review reviewed \
    promotion training trained certified certificate certification qualified vaccinated passport visa permit licence \
    license licensed licenses licences clearance probation leave vacation holiday pto balance marital civil married \
    gender veteran citizen citizenship tax flsa exempt overtime union benefits pension bonus salary salaried pay hourly fte \
    time remote hybrid onsite travel driver drives driving vehicle car parking aid aider medic warden volunteer \
    manager supervisor supervisory reports lead admin administrator mfa 2sv 2fa password protection verified consent \
    gemini usage eligible dependents children contact invitation mailbox storage phone mobile email mail radio laptop tablet equipment uniform shift call \
    name title job role grade level floor room desk building office site location address street city province country \
    language languages speaks diet vegetarian department division company cost id number prefix suffix initial \
    salutation anrede hours land locale entity blood";
/// Those of them that head a leaving too, as in `Last Date of Service`. They count only without [`OF_STANDING`].
const EVERYDAY: &str = "service effective volunteer login logon sign pay salary phone mobile email mail job role \
                        company office site department division time since hire";
const OF_STANDING: &str = "active enabled allowed still state term final fin to";
/// An everyday word is not enough to make a status harmless: `Pay Status` says who has left.
const OF_OTHER_STATUSES: &str = "marital civil visa tax flsa exempt veteran citizen citizenship disability union leave \
                                 training vaccination 2sv 2fa mfa gemini";
/// Headings that sort people by something else, unless their words are those of statuses.
const OF_KINDS: &str = "group team unit branch region area district zone sector base \
                        station position function rank skill skills sex size colour color model platform os carrier \
                        vendor priority tier band project organization organisation nationality timezone currency";
/// The same, but a code under them may as well be a status.
const OF_CLASSES: &str = "type kind category class state";
/// Kinds of contract, and the states of the United States, Canada and Australia.
const HARMLESS_CODES: &str = "ft pt fte reg w2 \
    al ak az ar ca co ct dc de fl ga hi id il in ia ks ky la me md ma mi mn ms mo mt ne nv nh nj nm ny nc nd oh ok or pa \
    pr ri sc sd tn tx ut vt va wa wv wi wy ab bc mb nb nl ns nt nu on pe qc sk yt act nsw qld sa tas vic";
/// A status has no more values than this.
const CLASSES_MAX: usize = 6;
const CODE_LETTERS_MAX: usize = 3;
/// Headings over free text.
const OF_NOTES: &str = "note notes comment comments remark remarks description";
/// Ticks, and yes and no as spreadsheets write them in other languages.
const MARKS: &str = "ja j nein nee nej oui non si sí sì sim não tak nie да нет wahr falsch vrai faux verdadero falso \
                     t f checked unchecked";
const NOTHING: &str = "no n false 0";

#[derive(Clone, Copy, PartialEq)]
enum Topic {
    Leaving,
    Status,
    Unknown,
    Class,
    Kind,
    Notes,
    Other,
}

impl Topic {
    fn of(heading: &str) -> Self {
        // As in `lastSignInDateTime`.
        let (mut spaced, mut is_in_word) = (String::new(), false);
        for letter in heading.split(['(', '[']).next().unwrap_or_default().chars() {
            spaced.extend((is_in_word && letter.is_uppercase()).then_some(' ').into_iter().chain([letter]));
            is_in_word = letter.is_lowercase();
        }
        let (words, letters) = (words(&spaced), letters(heading));
        let is_of_standing = has_any(&words, OF_STANDING)
            || letters == "inservice"
            || (has_any(&words, "last") && has_any(&words, "service pay"));
        let is_other = words
            .chunks(1)
            .any(|word| has_any(word, OF_OTHER_THINGS) && !(is_of_standing && has_any(word, EVERYDAY)));
        // The end of a probation or of a leave is not that of the employment.
        let is_of_a_spell = has_any(&words, "probation leave visa permit training shift vacation holiday");
        let is_of_leaving = |part: &str| letters.contains(part) && !(is_of_a_spell && part == "enddate");
        if OF_LEAVING.split(' ').any(is_of_leaving)
            || has_any(&words, WORDS_OF_LEAVING)
            || words == ["date", "of", "leave"]
            || is_among(&letters, LAST_DAY)
        {
            Self::Leaving
        } else if letters.contains("status") && has_any(&words, "date") {
            // Since when a status holds.
            Self::Other
        } else if letters.contains("status") || has_any(&words, "stat statut stato estado") {
            if has_any(&words, OF_OTHER_STATUSES) { Self::Other } else { Self::Status }
        } else if is_other && (is_of_a_spell || !has_any(&words, "end ended ends until")) {
            Self::Other
        } else if has_any(&words, OF_NOTES) {
            Self::Notes
        } else if has_any(&words, OF_KINDS) {
            Self::Kind
        } else if has_any(&words, OF_CLASSES) {
            Self::Class
        } else {
            Self::Unknown
        }
    }
}

/// The first row that is taken to stay, and has such a cell.
type Sign = Option<(u64, String)>;

struct Column {
    place: usize,
    heading: String,
    topic: Topic,
    /// Of the row's person, and not of her manager.
    is_own_name_or_title: bool,
    /// Its heading is so near to the matter that no status outweighs it.
    is_of_employment: bool,
    /// Whether it has a word such as `Active`.
    has_statuses: bool,
    has_more_than_marks: bool,
    marks: HashSet<String>,
    /// Its first few values, each with its count and its first row.
    classes: BTreeMap<String, (usize, (u64, String))>,
    is_always_past: bool,
    /// Each of these is a sign of leaving by itself.
    sure_status: Sign,
    sure_day: Sign,
    /// And these are, if the rest of the column fits.
    unknown_word: Sign,
    mark: Sign,
    past_day: Sign,
}

/// What the rest of the file is like.
#[derive(Clone, Copy)]
pub(super) struct Surroundings {
    /// No column that is read has a word on who has left.
    pub is_silent: bool,
    pub lists_people: bool,
}

pub(super) struct Unread(Vec<Column>);

impl Unread {
    pub(super) fn new<'a>(columns: impl Iterator<Item = (usize, &'a str)>) -> Self {
        let column = |(place, heading): (usize, &str)| Column {
            place,
            heading: heading.to_owned(),
            topic: Topic::of(heading),
            is_own_name_or_title: ["name", "title"].iter().any(|it| letters(heading).ends_with(it))
                && !["manager", "supervis"].iter().any(|it| letters(heading).contains(it)),
            is_of_employment: ["employ", "activ", "account", "last", "final", "contract"]
                .iter()
                .any(|it| letters(heading).contains(it)),
            has_statuses: false,
            has_more_than_marks: false,
            marks: HashSet::new(),
            classes: BTreeMap::new(),
            is_always_past: true,
            sure_status: None,
            sure_day: None,
            unknown_word: None,
            mark: None,
            past_day: None,
        };
        Self(columns.map(column).collect())
    }

    /// For each row that is taken to stay.
    pub(super) fn take(&mut self, statuses: &Statuses, line: u64, row: &Row, standing: Standing) {
        self.0.iter_mut().for_each(|column| column.take(statuses, line, row.cell(column.place), standing));
    }

    /// `read` has the columns that are read for who has left.
    pub(super) fn check(
        self,
        reading: &Reading,
        read: &[(Field, &str)],
        surroundings: Surroundings,
    ) -> Result<(), Problems> {
        let mut problems = Problems::default();
        for column in &self.0 {
            let is_wanted = |field| reading.chosen(field).is_none_or(|headings| !headings.is_empty());
            let odd_class = (Field::Status, column.odd_class(surroundings));
            let mut signs =
                column.signs().into_iter().chain([odd_class]).filter(|(field, _)| is_wanted(*field));
            if let Some((field, (line, cell))) = signs.find_map(|(field, sign)| Some((field, sign?))) {
                let heading = &*column.heading;
                let all = read.iter().filter(|(it, _)| *it == field).map(|(_, it)| *it).chain([heading]);
                let options: Vec<_> = all.map(|it| format!("--column {}={it:?}", field.word())).collect();
                let options = options.join(" ");
                problems.push(
                    *line,
                    format!(
                        "{heading:?} is not read, and holds {cell:?}: pass {options} if that column says who has left, \
                         or else --column unread={heading:?}"
                    ),
                );
            }
        }
        problems.0.sort_by_key(|problem| problem.line);
        problems.into_result(())
    }
}

impl Column {
    fn take(&mut self, statuses: &Statuses, line: u64, cell: &str, standing: Standing) {
        let note = |sign: &mut Sign, is_sign: bool| {
            if is_sign && sign.is_none() {
                *sign = Some((line, cell.to_owned()));
            }
        };
        if self.topic == Topic::Other {
            let is_marked = self.is_own_name_or_title && split_from_name(cell).1;
            return note(&mut self.sure_status, is_marked || is_word_for_leaving(cell));
        }
        let (is_blank, is_past) = (is_no_date(cell) && cell != "0", statuses.calendar.may_be_past(cell));
        self.is_always_past &= is_past;
        let may_be_a_status = matches!(self.topic, Topic::Unknown | Topic::Class);
        if may_be_a_status && standing != Standing::Employed && self.classes.len() <= CLASSES_MAX {
            let key = if is_blank { String::new() } else { name_key(cell).into_owned() };
            self.classes.entry(key).or_insert_with(|| (0, (line, cell.to_owned()))).0 += 1;
        }
        if is_blank {
            self.marks.insert(String::new());
            return;
        }
        let (key, words) = (name_key(cell), words(cell));
        let is_mark = yes_or_no(cell).is_some()
            || MARKS.split(' ').any(|mark| mark == key)
            || (words.is_empty() && cell.chars().count() <= 2);
        self.has_more_than_marks |= !is_mark && says_left(cell).is_none();
        self.marks.extend(is_mark.then(|| key.to_string()));
        let own = statuses.is_said_to_be_gone(cell).filter(|_| !is_mark);
        let is_gone = own.or_else(|| says_left(cell));
        self.has_statuses |= is_gone == Some(false) && has_any(&words, "active employed enabled current");
        let opens_with_leaving = words.first().is_some_and(|it| says_left(it) == Some(true));
        let is_hint = own.unwrap_or_else(|| {
            hints_at_leaving(cell)
                || opens_with_leaving
                || key.contains("no longer")
                || key.contains("last day")
        });
        note(&mut self.sure_status, is_hint);
        match self.topic {
            Topic::Leaving => {
                let is_date = statuses.calendar.is_over(cell, "").is_ok();
                // Days that are left are few, and a date that a spreadsheet has left as a number is not.
                let is_count = !is_mark && cell.parse::<f64>().is_ok_and(|it| it < 10_000.0);
                let is_nothing = NOTHING.split(' ').any(|word| word == key) || is_gone == Some(false);
                note(&mut self.sure_day, is_past);
                note(&mut self.sure_status, !(is_past || is_date || is_count || is_nothing || cell == "1"));
                note(&mut self.mark, cell == "1");
                self.marks.insert(String::new());
            }
            Topic::Status => note(&mut self.sure_status, is_gone != Some(false)),
            // Where HR says in so many words that she is employed, a mere mark or date is about something else.
            Topic::Unknown | Topic::Class | Topic::Kind | Topic::Notes
                if self.is_of_employment || standing != Standing::Employed =>
            {
                note(&mut self.mark, is_mark);
                note(&mut self.past_day, is_past);
            }
            _ => {}
        }
        note(
            &mut self.unknown_word,
            matches!(self.topic, Topic::Unknown | Topic::Class | Topic::Kind) && is_gone != Some(false),
        );
    }

    /// The rarest value of a column that has the shape of a status. Words beside devices' names describe the devices.
    fn odd_class(&self, Surroundings { is_silent, lists_people }: Surroundings) -> Option<&(u64, String)> {
        let counts = || self.classes.values().map(|(count, _)| *count);
        let is_shared = counts().max().is_some_and(|most| most > 1 && 2 * most >= counts().sum());
        let values = || self.classes.keys().filter(|it| !it.is_empty());
        let are_harmless = self.topic == Topic::Class
            && values().all(|it| HARMLESS_CODES.split_whitespace().any(|code| code == it));
        let has_codes = !are_harmless && values().all(|it| it.chars().count() <= CODE_LETTERS_MAX);
        let do_words_count = self.topic == Topic::Unknown && is_silent && lists_people;
        let is_status =
            (2..=CLASSES_MAX).contains(&self.classes.len()) && is_shared && (do_words_count || has_codes);
        let filled = self.classes.iter().filter(|(key, _)| is_status && !key.is_empty());
        filled.map(|(_, class)| class).min().map(|(_, first)| first)
    }

    fn signs(&self) -> [(Field, Option<&(u64, String)>); 5] {
        let sets_apart = !self.has_more_than_marks && self.marks.len() > 1;
        [
            (Field::LastDay, self.sure_day.as_ref()),
            (Field::Status, self.sure_status.as_ref()),
            (Field::Status, self.unknown_word.as_ref().filter(|_| self.has_statuses)),
            (Field::Status, self.mark.as_ref().filter(|_| sets_apart)),
            (Field::LastDay, self.past_day.as_ref().filter(|_| !self.is_always_past)),
        ]
    }
}
