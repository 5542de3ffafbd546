//! A file under its mapping. Whatever neither that nor the manual explains stops the run, with the line to add.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;

use jiff::Timestamp;
use postern_names::name_key;

use super::Problems;
use super::documented::{GOOGLE_LOGIN, Kind, Vocabulary, has_no_value, is_among};
use super::mapping::{DateForm, Field, Mapping, Verdict, Words, heading_key, line};
use super::table::{Layout, Row, Text, letters};
use crate::date::{self, DateOrders};

/// A layout has a place for each field that is read: that of its first column.
pub(super) const PLACES: usize = Field::Unread as usize;
const SECONDS_FROM_1601_TO_1970: i64 = 11_644_473_600;
/// In seconds since 1970.
const YEAR_3000: i64 = 32_503_680_000;
const YEAR_9999: Range<i64> = 253_370_764_800..253_402_387_200;
/// The largest number stands for never, also once a spreadsheet has rounded it.
const NEARLY_LARGEST: i64 = 9_223_372_000_000_000_000;

pub(super) struct Column<'a> {
    pub place: usize,
    pub heading: String,
    /// `None` if nothing says what it means.
    pub field: Option<Field>,
    pub is_declared: bool,
    pub vocabulary: Vocabulary,
    pub words: Option<&'a Words>,
    pub form: Option<DateForm>,
}

pub(super) struct Sheet<'a> {
    pub text: Text,
    pub layout: Layout<PLACES>,
    pub kind: Kind,
    pub mapping: &'a Mapping,
    pub columns: Vec<Column<'a>>,
    pub orders: DateOrders,
}

impl<'a> Sheet<'a> {
    /// Fails unless every column and every status is explained.
    pub(super) fn open(bytes: &[u8], kind: Kind, mapping: &'a Mapping) -> Result<Self, Problems> {
        let sheet = Self::find(Text::decode(bytes)?, kind, mapping, |_| None)?;
        sheet.check_columns()?;
        sheet.check_words()?;
        Ok(sheet)
    }

    /// `otherwise` may find a header that lacks what is needed.
    pub(super) fn find(
        text: Text,
        kind: Kind,
        mapping: &'a Mapping,
        otherwise: impl FnOnce(&Text) -> Option<Layout<PLACES>>,
    ) -> Result<Self, Problems> {
        let meanings = Meanings::new(kind, mapping);
        let layout = text.find_layout(|row| meanings.places(row)).or_else(|| otherwise(&text));
        let layout = layout.ok_or_else(|| meanings.missing(&text))?;
        let headings = Vec::from_iter(layout.headings());
        let column = |(place, (field, is_declared)): (usize, (Option<Field>, bool))| {
            let heading = headings[place];
            let is_status = field == Some(Field::Status);
            Column {
                place,
                heading: heading.to_owned(),
                field,
                is_declared,
                vocabulary: if is_status { kind.words_under(heading) } else { Vocabulary::Other },
                words: under(&mapping.words, heading),
                form: under(&mapping.dates, heading).copied().or(mapping.date_order.map(DateForm::Written)),
            }
        };
        let columns = Vec::from_iter(meanings.of(&headings).into_iter().enumerate().map(column));
        let dated = columns.iter().filter(|it| it.field.is_some_and(Field::is_date) && it.form.is_none());
        let (dated, mut orders) = (Vec::from_iter(dated), DateOrders::default());
        if !dated.is_empty() {
            // Whoever reads the rows reports their faults.
            _ = text.read_rows(&layout, |_, _, row| {
                let cells = dated.iter().map(|it| (it, row.cell(it.place)));
                cells.filter(|(it, cell)| !it.has_no_date(cell)).for_each(|(_, cell)| orders.learn(cell));
                Ok(())
            });
        }
        Ok(Self { text, layout, kind, mapping, columns, orders })
    }

    pub(super) fn check_columns(&self) -> Result<(), Problems> {
        let (mut problems, header) = (Problems::default(), self.layout.line());
        let is_of_kind = |field| self.kind.headings().iter().any(|it| it.0 == field);
        for (key, (field, heading)) in self.mapping.columns.iter().filter(|it| it.1.0 != Field::Unread) {
            let has_key = |it: &Column| [heading_key(&it.heading), letters(&it.heading)].contains(key);
            if !is_of_kind(*field) {
                problems.push(
                    header,
                    format!("this kind of file has no {:?}, so {heading:?} cannot be that", field.word()),
                );
            } else if !self.all(*field).any(has_key) {
                problems.push(header, format!("the header has no column {heading:?}"));
            }
        }
        let Mapping { leads, zones, .. } = self.mapping;
        for (field, is_unused) in [(Field::Lead, leads.is_empty()), (Field::Zone, zones.is_empty())] {
            if !is_unused && self.first(field).is_none() {
                let (word, advice) = (field.word(), line("column", &["HEADING"], field.word()));
                problems.push(
                    header,
                    format!("the mapping has `{word}` lines, and no column for them: add `{advice}`"),
                );
            }
        }
        let mut seen = HashSet::new();
        for Column { heading, field, words, .. } in &self.columns {
            let message = match field {
                None if heading.is_empty() => continue,
                None => {
                    format!("nothing says what the column {heading:?} means: {}", self.advice_on(heading))
                }
                Some(field) if field.is_single() && !seen.insert(field) => {
                    format!("two columns could be {:?}: rename one, or map it as \"unread\"", field.word())
                }
                Some(Field::Status | Field::Mission) => continue,
                Some(field) if words.is_some() && !field.is_date() => format!(
                    "the mapping has words for {heading:?}, which count only with {}",
                    line("column", &[heading], "status")
                ),
                Some(_) => continue,
            };
            problems.push(header, message);
        }
        if let Some(first) = problems.0.first_mut().filter(|_| self.mapping.columns.is_empty()) {
            first.message += &format!(". {}", self.kind.drafting());
        }
        problems.into_result(())
    }

    fn advice_on(&self, heading: &str) -> String {
        let (matter, others) = match self.kind {
            Kind::Roster => ("who has left", "\"status\" or \"last-day\""),
            Kind::Grants => ("which rows are in force", "\"status\", \"valid-from\" or \"valid-until\""),
        };
        let line = line("column", &[heading], "unread");
        format!("add `{line}` to the mapping, with {others} in place of \"unread\" if it says {matter}")
    }

    /// Reports each word once, where it first comes.
    fn check_words(&self) -> Result<(), Problems> {
        let watched = self.columns.iter().filter(|it| matches!(it.field, None | Some(Field::Status)));
        let mut watched = Vec::from_iter(watched.map(|it| (it, HashSet::new())));
        if watched.is_empty() {
            return Ok(());
        }
        let mut problems = Problems::default();
        self.text.read_rows(&self.layout, |line, _, row| {
            for (column, seen) in &mut watched {
                let cell = row.cell(column.place);
                if column.field.is_none() {
                    if !cell.is_empty() && seen.insert(String::new()) {
                        problems.push(line, format!("{cell:?} is under no heading: {}", self.advice_on("")));
                    }
                } else if self.verdict(column, cell).is_none() && seen.insert(name_key(cell).into()) {
                    problems.push(line, self.unknown_word(column, cell));
                }
            }
            Ok(())
        })?;
        problems.into_result(())
    }

    pub(super) fn unknown_word(&self, Column { heading, .. }: &Column, cell: &str) -> String {
        let line = line("word", &[heading, cell], self.kind.word_for_gone());
        format!(
            "nothing says what {cell:?} under {heading:?} means: add `{line}` to the mapping, or the same with \"active\"; \
             for one run, pass --left {cell:?} or --active {cell:?}"
        )
    }

    pub(super) fn all(&self, field: Field) -> impl Iterator<Item = &Column<'a>> {
        self.columns.iter().filter(move |it| it.field == Some(field))
    }

    pub(super) fn first(&self, field: Field) -> Option<&Column<'a>> {
        self.layout.place(field as usize).map(|place| &self.columns[place])
    }

    pub(super) fn heading(&self, field: Field) -> &str {
        self.layout.heading(field as usize)
    }

    /// Of a status.
    pub(super) fn verdict(&self, column: &Column, cell: &str) -> Option<Verdict> {
        let key = &*name_key(cell);
        let is_unmarked =
            || key.is_empty() && column.vocabulary == Vocabulary::Other && self.mapping.marks_leavers();
        (column.words.and_then(|it| it.verdict(key)))
            // `--active 1` is about a column of codes, and must not turn `Suspended` round.
            .or_else(|| column.vocabulary.yes_or_no(key))
            .or_else(|| self.mapping.loose_words.verdict(key))
            .or_else(|| column.vocabulary.word(key))
            .or_else(|| is_unmarked().then_some(Verdict::Neutral))
    }

    /// What a row's statuses and the words for its dates say together. One "left" is enough: an account may be blocked
    /// before HR has heard of it, or after.
    pub(super) fn standing(&self, row: &Row) -> Verdict {
        let said = self.columns.iter().filter_map(|it| match it.field? {
            Field::Status => self.verdict(it, row.cell(it.place)),
            field if field.is_date() => it.declared(row.cell(it.place)).filter(|it| *it == Verdict::Left),
            _ => None,
        });
        said.max().unwrap_or(Verdict::Neutral)
    }

    /// Each moment that the cell may mean, the earliest first.
    pub(super) fn readings(&self, column: &Column, cell: &str) -> Result<Vec<Timestamp>, String> {
        let count = |per_second: i64, zero: i64| {
            let count = cell.parse::<i64>().ok().filter(|it| *it > 0);
            let count =
                count.ok_or_else(|| format!("{cell:?} is not a whole number, as the mapping says it is"))?;
            match count / per_second - zero {
                second if YEAR_9999.contains(&second) || count >= NEARLY_LARGEST => Ok(vec![Timestamp::MAX]),
                // A count in a smaller unit would put every last day far ahead.
                YEAR_3000.. => Err(format!(
                    "{cell:?} is too large for the form that the mapping gives it: if it counts in a smaller unit, \
                     such as milliseconds, export dates instead"
                )),
                second => Ok(vec![Timestamp::from_second(second).unwrap_or(Timestamp::MIN)]),
            }
        };
        match column.form {
            Some(DateForm::FileTime) => count(10_000_000, SECONDS_FROM_1601_TO_1970),
            Some(DateForm::Unix) => count(1, 0),
            Some(DateForm::Written(order)) => self.orders.readings(cell, Some(order)),
            None => self.orders.readings(cell, None),
        }
        .map_err(|fault| match !column.is_count() && cell.len() > 8 && cell.parse::<u64>().is_ok() {
            true => {
                let line = line("date", &[&column.heading], "filetime");
                format!(
                    "{cell:?} is a number, not a date: add `{line}` to the mapping, or the same with \"unix\""
                )
            }
            false => fault,
        })
    }

    /// Answers a question about a date, if all its readings give one answer.
    pub(super) fn judge<T: PartialEq>(
        &self,
        column: &Column,
        cell: &str,
        question: impl Fn(Timestamp) -> T,
    ) -> Result<T, String> {
        let readings = self.readings(column, cell)?;
        let answer = question(readings[0]);
        if readings[1..].iter().all(|it| question(*it) == answer) {
            return Ok(answer);
        }
        let (doubt, line) = (date::doubt(cell, &readings), line("date", &[&column.heading], "dmy"));
        Err(format!(
            "{doubt}, or pass --date-order dmy, mdy or ymd, or add a line like `{line}` to the mapping"
        ))
    }
}

impl Column<'_> {
    pub(super) fn is_count(&self) -> bool {
        matches!(self.form, Some(DateForm::FileTime | DateForm::Unix))
    }

    /// What the mapping says of this very cell.
    pub(super) fn declared(&self, cell: &str) -> Option<Verdict> {
        self.words?.verdict(&name_key(cell))
    }

    /// BambooHR writes 0000-00-00 for no date, and others the last day of the year 9999.
    pub(super) fn has_no_date(&self, cell: &str) -> bool {
        // A time of day may have those digits too, as a fraction of a second.
        let mut day = cell.split([' ', 'T']).map(|part| part.split(':').next().unwrap_or_default());
        let is_never = day.any(|part| part.split(['-', '/', '.']).any(|part| part == "9999"));
        is_never
            || has_no_value(cell)
            || cell.chars().all(|it| "0-/.".contains(it))
            || self.declared(cell).is_some()
    }
}

fn under<'a, T>(declared: &'a BTreeMap<String, T>, heading: &str) -> Option<&'a T> {
    declared.get(&heading_key(heading)).or_else(|| declared.get(&letters(heading)))
}

/// What headings mean: the mapping's word, or else the manual's.
struct Meanings<'a> {
    kind: Kind,
    mapping: &'a Mapping,
    /// By their letters, each with its rank.
    documented: HashMap<String, (Field, usize)>,
}

impl<'a> Meanings<'a> {
    fn new(kind: Kind, mapping: &'a Mapping) -> Self {
        let documented = kind.headings().iter().flat_map(|(field, columns)| {
            columns.concat().into_iter().enumerate().map(|(rank, it)| (letters(it), (*field, rank)))
        });
        Self { kind, mapping, documented: documented.collect() }
    }

    /// For each column its field, and whether the mapping gives it.
    fn of(&self, headings: &[&str]) -> Vec<(Option<Field>, bool)> {
        let keys = HashSet::<_>::from_iter(headings.iter().map(|it| heading_key(it)));
        let declared = |heading: &&str| {
            let field = |key: &String| self.mapping.columns.get(key).map(|it| it.0);
            // `Org Unit Path` may stand for `Org Unit Path [Required]`, but excuses no such column.
            let without_note = Some(letters(heading)).filter(|it| !keys.contains(it));
            field(&heading_key(heading)).or_else(|| field(&without_note?).filter(|it| *it != Field::Unread))
        };
        let mut all = Vec::from_iter(headings.iter().map(declared).map(|it| (it, it.is_some())));
        let taken = HashSet::<_>::from_iter(all.iter().filter_map(|it| it.0));
        let documented = |place: usize| self.documented.get(&letters(headings[place])).copied();
        let open = (0..all.len()).filter(|place| all[*place].0.is_none());
        let mut open = Vec::from_iter(open.filter_map(|place| Some((place, documented(place)?))));
        if !taken.contains(&Field::Device) && open.iter().all(|it| it.1.0 != Field::Device) {
            let login = open.iter_mut().find(|it| is_among(&letters(headings[it.0]), GOOGLE_LOGIN));
            login.into_iter().for_each(|it| it.1.0 = Field::Device);
        }
        let mut best = HashMap::new();
        for &(_, (field, rank)) in &open {
            best.entry(field).and_modify(|it| *it = rank.min(*it)).or_insert(rank);
        }
        for (place, (field, rank)) in open {
            // A second column of last days may be about a leave or a probation.
            let is_alone = !taken.contains(&field) && best[&field] == rank;
            all[place].0 = match field {
                _ if self.mapping.passed_over.contains(&field) => Some(Field::Unread),
                Field::Status | Field::HireDate => Some(field),
                _ => is_alone.then_some(field),
            };
        }
        all
    }

    /// `None` unless the row is a header with all that is needed.
    fn places(&self, row: &Row) -> Option<[Option<usize>; PLACES]> {
        let fields = self.of(&Vec::from_iter(row.cells()));
        let places =
            std::array::from_fn(|at| fields.iter().position(|it| it.0.map(|it| it as usize) == Some(at)));
        let has = |field: Field| places[field as usize].is_some();
        let counts = |field: &Field| has(*field) && (*field != Field::LastName || has(Field::FirstName));
        self.kind.needs().iter().all(|group| group.iter().any(counts)).then_some(places)
    }

    fn missing(&self, text: &Text) -> Problems {
        let headings = |group: &&[Field]| {
            let declared = self.mapping.columns.values().filter(|it| group.contains(&it.0));
            let declared = Vec::from_iter(declared.map(|it| &*it.1));
            let documented = self.kind.headings().iter().filter(|it| group.contains(&it.0));
            if declared.is_empty() { documented.flat_map(|it| it.1.concat()).collect() } else { declared }
        };
        let needed = Vec::from_iter(self.kind.needs().iter().map(headings));
        text.missing_header(&Vec::from_iter(needed.iter().map(Vec::as_slice))).with_advice(&format!(
            "--column FIELD=HEADING or a mapping names other columns. {}",
            self.kind.drafting()
        ))
    }
}
