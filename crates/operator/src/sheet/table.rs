//! From a saved file to rows of the wanted columns, whatever surrounds them.

use std::cell::OnceCell;
use std::cmp::Reverse;

use csv::{ReaderBuilder, StringRecord};
use encoding_rs::{UTF_8, UTF_16BE, UTF_16LE};

use super::{OpenEnd, Problems, quotes};
use crate::normal_name;

const SEPARATORS: [u8; 4] = *b",;\t|";
/// How far down the header may stand.
const TITLE_ROWS_MAX: usize = 50;
/// Any other word behind a code fence may be the first name of the list.
const FENCE_LABELS: [&str; 7] = ["", "csv", "tsv", "text", "txt", "plain", "plaintext"];
/// Ends the text as a row of its own, unless a quote that was never closed swallows it.
const END: &str = "\u{0}end";

/// The headings that mean one column, the usual one first.
pub(super) type Column = &'static [&'static str];

pub(super) struct Text(String);

/// Where the header stands, and which cells hold the wanted columns.
pub(super) struct Layout<const N: usize> {
    separator: u8,
    header_line: u64,
    header: StringRecord,
    places: [Option<usize>; N],
}

pub(super) struct Row<'a>(&'a StringRecord);

impl Row<'_> {
    pub(super) fn cell(&self, place: usize) -> &str {
        clean(self.0.get(place).unwrap_or_default())
    }

    /// With the line breaks at its ends.
    pub(super) fn whole_cell(&self, place: usize) -> &str {
        self.0.get(place).unwrap_or_default()
    }

    pub(super) fn cells(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(clean)
    }

    /// Whether it is a sentence with a comma in it.
    pub(super) fn is_prose(&self) -> bool {
        self.0.iter().skip(1).any(|cell| cell.starts_with(' '))
            || self.cells().any(|cell| cell.ends_with(':'))
    }
}

impl Text {
    /// Bytes that cannot be read matter only in the wanted cells.
    pub(super) fn decode(bytes: &[u8]) -> Result<Self, Problems> {
        if bytes.starts_with(b"PK\x03\x04") || bytes.starts_with(b"\xD0\xCF\x11\xE0") {
            return Err(Problems::one(1, "this is a workbook: save the sheet as \"CSV UTF-8\""));
        }
        let encoding = match bytes {
            [_, 0, _, 0, ..] => UTF_16LE,
            [0, _, 0, _, ..] => UTF_16BE,
            _ => UTF_8,
        };
        let text = encoding.decode(bytes).0.replace("\r\n", "\n").replace('\r', "\n");
        if let Some(bad) = text.find('\0') {
            let line = text[..bad].matches('\n').count() as u64 + 1;
            return Err(Problems::one(line, "this is not text: save the sheet as \"CSV UTF-8\""));
        }
        // DOS programs end a file with Ctrl-Z.
        Ok(Self(format!("{}\n{END}", text.trim_end_matches('\u{1a}'))))
    }

    /// Finds the first row whose headings `suffice`, under whichever separator shows the most of them.
    pub(super) fn find_header<const N: usize>(
        &self,
        columns: [&[&str]; N],
        suffice: impl Fn([bool; N]) -> bool,
    ) -> Result<Option<Layout<N>>, Problems> {
        let found = self.find_layout(|row| {
            let headings = Headings::of(row.0);
            let places = columns.map(|column| headings.places_of(column).first().copied());
            suffice(places.map(|place| place.is_some())).then_some(places)
        });
        let Some(layout) = found else { return Ok(None) };
        let headings = Headings::of(&layout.header);
        match columns.iter().map(|column| headings.places_of(column)).find(|places| places.len() > 1) {
            Some(places) => Err(Problems::one(
                layout.header_line,
                format!("two columns could be {:?}: rename or delete one", layout.heading_at(places[0])),
            )),
            None => Ok(Some(layout)),
        }
    }

    /// The same for the first row in which `place` finds the wanted columns.
    pub(super) fn find_layout<const N: usize>(
        &self,
        place: impl Fn(&Row) -> Option<[Option<usize>; N]>,
    ) -> Option<Layout<N>> {
        let under = |separator| {
            self.records(separator).take(TITLE_ROWS_MAX).find_map(|(header_line, header)| {
                Some(Layout { separator, header_line, places: place(&Row(&header))?, header })
            })
        };
        let found = SEPARATORS.into_iter().rev().filter_map(under);
        found.max_by_key(|layout| layout.places.iter().flatten().count())
    }

    /// For a file whose headings are unknown: the first row with the most cells filled in.
    pub(super) fn fullest_row<const N: usize>(&self) -> Option<Layout<N>> {
        let rows = SEPARATORS.into_iter().flat_map(|separator| {
            let layout =
                move |(header_line, header)| Layout { separator, header_line, header, places: [None; N] };
            self.records(separator).take(TITLE_ROWS_MAX).map(layout)
        });
        let filled = |layout: &Layout<N>| layout.headings().filter(|it| !it.is_empty()).count();
        rows.filter(|it| filled(it) > 1).min_by_key(|it| Reverse(filled(it)))
    }

    /// Names the columns that the row most like a header lacks.
    pub(super) fn missing_header(&self, needed: &[&[&str]]) -> Problems {
        let rows = SEPARATORS.into_iter().flat_map(|separator| self.records(separator).take(TITLE_ROWS_MAX));
        let lacking = |(line, row): (u64, StringRecord)| {
            let headings = Headings::of(&row);
            let absent = needed.iter().filter(|column| headings.places_of(column).is_empty());
            (absent.map(|column| column[0]).collect::<Vec<_>>(), line)
        };
        let (absent, line) = rows.map(lacking).min_by_key(|(absent, _)| absent.len()).unwrap_or_default();
        if absent.len() == needed.len() {
            Problems::one(1, format!("no header row: start the file with {:?}", absent.join(",")))
        } else {
            Problems::one(line, format!("the header has no column \"{}\"", absent.join("\" or \"")))
        }
    }

    /// Reads each row under the header that is not empty: its line, the wanted cells, and all. Every problem comes back.
    pub(super) fn read_rows<const N: usize, T>(
        &self,
        layout: &Layout<N>,
        mut read: impl FnMut(u64, [&str; N], &Row) -> Result<T, String>,
    ) -> Result<Vec<T>, Problems> {
        let (mut rows, mut problems) = (Vec::new(), Problems::default());
        let narrowest = OnceCell::new();
        let has_swallowed = |record: &StringRecord| {
            record.as_slice().contains(['\n', layout.separator as char]) && {
                let narrowest = *narrowest.get_or_init(|| self.narrowest(layout));
                quotes::has_swallowed(record, layout.separator, layout.header.len(), narrowest)
            }
        };
        for (line, record) in self.records(layout.separator) {
            if record.as_slice().ends_with(END) {
                if record.as_slice() != END {
                    problems.push(line, "a quotation mark opens here and is never closed");
                }
            } else if line >= layout.header_line && has_swallowed(&record) {
                problems.push(line, quotes::STRAY);
            } else if line > layout.header_line && layout.is_row(&record) {
                let row = layout.cells(&record).and_then(|cells| read(line, cells, &Row(&record)));
                match row {
                    Ok(row) => rows.push(row),
                    Err(message) => problems.push(line, message),
                }
            }
        }
        problems.into_result(rows)
    }

    /// How many cells the shortest row has, or the header.
    fn narrowest<const N: usize>(&self, layout: &Layout<N>) -> usize {
        self.widths(layout).fold(layout.header.len(), usize::min)
    }

    /// How many cells each row has.
    pub(super) fn widths<const N: usize>(&self, layout: &Layout<N>) -> impl Iterator<Item = usize> {
        let below = self.records(layout.separator).filter(|(line, _)| *line > layout.header_line);
        below.filter(|(_, it)| it.as_slice() != END && layout.is_row(it)).map(|(_, record)| record.len())
    }

    /// Refuses the rows above the header that are like those below. They get there when a file is sorted or pasted into.
    pub(super) fn check_titles<const N: usize>(
        &self,
        layout: &Layout<N>,
        is_row: impl Fn([&str; N], &Row) -> bool,
    ) -> Result<(), Problems> {
        let mut problems = Problems::default();
        self.for_each_title(layout, |line, row, cells| {
            if is_row(cells, row) {
                let advice = "move the header to the top, or start a title with \"# \"";
                problems.push(line, format!("this looks like a row, but stands above the header: {advice}"));
            }
        });
        problems.into_result(())
    }

    /// The line, the place and the text of the cell in which the file stops, if no line break follows it. It has no text
    /// here if a quote closes it.
    pub(super) fn last_cell<const N: usize>(
        &self,
        layout: &Layout<N>,
    ) -> Option<(u64, usize, Option<String>)> {
        let saved = &self.0[..self.0.len() - END.len() - 1];
        if saved.ends_with('\n') {
            return None;
        }
        let last = self.records(layout.separator).filter(|(_, it)| it.as_slice() != END).last();
        let (line, last) = last.filter(|(_, it)| layout.is_row(it))?;
        let place = last.len() - 1;
        Some((line, place, (!saved.ends_with('"')).then(|| clean(&last[place]).to_owned())))
    }

    /// That cell, if it is in one of these columns.
    pub(super) fn open_end<const N: usize>(&self, layout: &Layout<N>, columns: &[usize]) -> Option<OpenEnd> {
        let (line, place, cell) = self.last_cell(layout)?;
        let is_wanted = columns.iter().any(|it| layout.place(*it) == Some(place));
        Some(OpenEnd { line, name: normal_name(&cell?) }).filter(|it| is_wanted && !it.name.is_empty())
    }

    /// Shows each row above the header, comments apart: its line, all its cells, and the wanted ones.
    pub(super) fn for_each_title<const N: usize>(
        &self,
        layout: &Layout<N>,
        mut show: impl FnMut(u64, &Row, [&str; N]),
    ) {
        let above = self.records(layout.separator).take_while(|(line, _)| *line < layout.header_line);
        for (line, record) in above.filter(|(_, record)| !layout.is_aside(record)) {
            show(line, &Row(&record), layout.wanted(&record));
        }
    }

    /// Empties the lines that are `wanted`, and returns them with their numbers.
    pub(super) fn take_lines(&mut self, wanted: impl Fn(&str) -> bool) -> Vec<(u64, String)> {
        let (mut taken, mut lines) = (Vec::new(), Vec::from_iter(self.0.split('\n')));
        for (number, line) in (1..).zip(&mut lines).filter(|(_, line)| wanted(clean(line))) {
            taken.push((number, clean(std::mem::take(line)).to_owned()));
        }
        self.0 = lines.join("\n");
        taken
    }

    fn records(&self, separator: u8) -> impl Iterator<Item = (u64, StringRecord)> {
        let bytes = self.0.as_bytes();
        let reader =
            ReaderBuilder::new().delimiter(separator).has_headers(false).flexible(true).from_reader(bytes);
        // Valid text in memory, read with no rule about widths, gives no errors.
        reader.into_records().flatten().filter_map(move |record| {
            // A record's position lies before the empty lines that were skipped to reach it.
            let start = record.position()?;
            let empty = bytes[start.byte() as usize..].iter().take_while(|byte| **byte == b'\n').count();
            Some((start.line() + empty as u64, record))
        })
    }
}

impl<const N: usize> Layout<N> {
    /// For a file with no header, whose rows have the first column alone.
    pub(super) fn bare() -> Self {
        let places = std::array::from_fn(|index| (index == 0).then_some(0));
        Self { separator: b',', header_line: 0, header: StringRecord::from(vec![""]), places }
    }

    pub(super) fn heading(&self, column: usize) -> &str {
        self.places[column].map_or("", |place| self.heading_at(place))
    }

    pub(super) fn heading_at(&self, place: usize) -> &str {
        clean(&self.header[place])
    }

    pub(super) fn line(&self) -> u64 {
        self.header_line
    }

    pub(super) fn place(&self, column: usize) -> Option<usize> {
        self.places[column]
    }

    pub(super) fn headings(&self) -> impl Iterator<Item = &str> {
        self.header.iter().map(clean)
    }

    /// The places of the columns that are not wanted.
    pub(super) fn unread(&self) -> impl Iterator<Item = usize> {
        (0..self.header.len()).filter(|place| !self.places.contains(&Some(*place)))
    }

    /// Whether the header may be a title with a comma in it.
    pub(super) fn is_prose(&self) -> bool {
        Row(&self.header).is_prose()
    }

    pub(super) fn width(&self) -> usize {
        self.header.len()
    }

    fn is_row(&self, record: &StringRecord) -> bool {
        record.iter().any(|cell| !clean(cell).is_empty()) && !self.is_aside(record)
    }

    /// A comment, a ruled line, a chat's code fence, or the header again where two files were joined.
    fn is_aside(&self, record: &StringRecord) -> bool {
        let whole = record.as_slice();
        let is_rule = whole.len() >= 3 && whole.chars().all(|c| "-=_:+ ".contains(c));
        let is_header = || record.iter().zip(&self.header).all(|(cell, heading)| same_text(cell, heading));
        record[0].starts_with("# ")
            || (self.is_tags(record) && whole.contains('+'))
            || whole.strip_prefix("```").is_some_and(|rest| FENCE_LABELS.contains(&rest.trim()))
            || is_rule
            || (self.has_headings(record) && is_header())
    }

    /// The row that survey tools put under the header, as in `#contact+name,#org`. It is the Humanitarian Exchange Language.
    fn is_tags(&self, record: &StringRecord) -> bool {
        let is_tag = |cell: &str| {
            let rest =
                cell.strip_prefix('#').filter(|rest| rest.starts_with(|it: char| it.is_ascii_alphabetic()));
            rest.is_some_and(|rest| rest.chars().all(|it| it.is_ascii_alphanumeric() || "_+ ".contains(it)))
        };
        let filled = || record.iter().map(clean).filter(|cell| !cell.is_empty());
        let number = |record: &StringRecord| record.position().map(|it| it.record());
        let is_first = number(&self.header).map(|it| it + 1) == number(record);
        is_first && filled().all(is_tag) && filled().count() > 1
    }

    /// Whether each wanted cell holds one of the header's headings.
    fn has_headings(&self, record: &StringRecord) -> bool {
        let is_heading =
            |cell: &str| !cell.is_empty() && self.header.iter().any(|heading| same_text(cell, heading));
        let mut wanted = self.places.iter().flatten().peekable();
        wanted.peek().is_some() && wanted.all(|place| record.get(*place).is_some_and(is_heading))
    }

    fn cells<'r>(&self, record: &'r StringRecord) -> Result<[&'r str; N], String> {
        if self.has_headings(record) {
            return Err(
                "this is a second header, with other columns: import that part as a file of its own".into()
            );
        }
        if record.as_slice().contains("{\"ImportId\"") {
            return Err(
                "this is a survey tool's row of tags: delete it, and the row of questions above it".into()
            );
        }
        if self.is_tags(record) {
            return Err("this may be a row of tags: delete it, or if these are names, put a line \"# names\" above it".into());
        }
        if let Some(surplus) = record.iter().skip(self.header.len()).find(|cell| !clean(cell).is_empty()) {
            let separator = self.separator as char;
            let advice = if self.header_line == 0 {
                "give each name a line of its own, add headings"
            } else {
                "add one"
            };
            return Err(format!(
                "{surplus:?} is under no heading: {advice}, or put quotes around a value that contains {separator:?}"
            ));
        }
        let cells = self.wanted(record);
        match cells.iter().find(|cell| cell.contains(char::REPLACEMENT_CHARACTER)) {
            Some(cell) => Err(format!(
                "{cell:?} is not UTF-8: save the sheet as \"CSV UTF-8\", or name its code page, as in --encoding windows-1252"
            )),
            None => Ok(cells),
        }
    }

    fn wanted<'r>(&self, record: &'r StringRecord) -> [&'r str; N] {
        self.places.map(|place| clean(place.and_then(|place| record.get(place)).unwrap_or_default()))
    }
}

/// A heading without its case, its punctuation, and any note in brackets.
pub(super) fn letters(heading: &str) -> String {
    let before_note = heading.split(['(', '[']).next().unwrap_or_default().replace('#', "number");
    before_note.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

/// A row that may be the header, by the [`letters`] of its cells.
struct Headings(Vec<String>);

impl Headings {
    fn of(row: &StringRecord) -> Self {
        Self(row.iter().map(letters).collect())
    }

    /// Where it has the column's best heading that it has at all.
    fn places_of(&self, column: &[&str]) -> Vec<usize> {
        let places = |heading: &&str| -> Vec<usize> {
            let heading = letters(heading);
            (0..self.0.len()).filter(|place| self.0[*place] == heading).collect()
        };
        column.iter().map(places).find(|places| !places.is_empty()).unwrap_or_default()
    }
}

fn same_text(one: &str, other: &str) -> bool {
    clean(one).eq_ignore_ascii_case(clean(other))
}

/// Takes off what is invisible, and the marks that make a spreadsheet treat a value as text.
fn clean(cell: &str) -> &str {
    let invisible = |c: char| c.is_whitespace() || matches!(c, '\u{200b}'..='\u{200f}' | '\u{feff}');
    let cell = cell.trim_matches(invisible);
    let marks = [("=\"", '"'), ("\"", '"'), ("“", '”')];
    let quoted = marks.iter().find_map(|(open, close)| cell.strip_prefix(open)?.strip_suffix(*close));
    let cell = quoted.or(cell.strip_prefix('\'').filter(|rest| !rest.ends_with('\''))).unwrap_or(cell);
    cell.trim_matches(invisible)
}
