//! Lists of devices and edges, as people save them or paste them from mail and chat.

use postern_admin::Target;

use super::documented::{DEVICE, FROM, TO};
use super::table::{Layout, Text};
use super::{OpenEnd, Problems, filled};

const BULLETS: [char; 12] = ['-', '*', '+', '•', '◦', '‣', '⁃', '·', '▪', '●', '–', '—'];
const CHECKBOXES: [&str; 3] = ["[ ]", "[x]", "[X]"];
const QUOTES: &str = "\"'`*‘’‚“”„«»‹›「」";
/// Words of headings under which a device's name is not meant to be on the list.
const OF_OTHERS: &str = "by owner holder user person manager supervisor lead contact reporter replacement new \
                         mission missions team department unit zone where location site";
/// Of the marks around one name.
const LAYERS_MAX: usize = 8;

/// A title or a bullet can be part of a name, so only the authority's names settle what a list means.
#[derive(Debug, Default, PartialEq)]
pub struct List {
    /// For each row what it could name: first as it is written, and last without any bullet or quote.
    pub rows: Vec<Vec<Target>>,
    pub titles: Vec<Title>,
    pub passed_over: Vec<PassedOver>,
    pub open_end: Option<OpenEnd>,
}

impl List {
    /// Whether it means its [`Self::plain_targets`], whatever names the authority has.
    pub fn is_plain(&self) -> bool {
        self.rows.iter().all(|readings| readings.len() == 1)
            && self.titles.is_empty()
            && self.passed_over.is_empty()
            && self.open_end.is_none()
    }

    /// What it most likely names, for as long as the authority cannot be asked.
    pub fn plain_targets(&self) -> impl Iterator<Item = Target> {
        self.rows.iter().filter_map(|readings| readings.last().cloned())
    }
}

/// Words in a row that are not read, and would be lost if they were a name.
#[derive(Debug, PartialEq)]
pub struct PassedOver {
    pub line: u64,
    /// Where they stand, as in `under "Notes"`.
    pub place: String,
    pub readings: Vec<Target>,
}

/// A row above the header, or one that ends in a colon. Names get there when lists are joined, sorted or cut short.
#[derive(Debug, PartialEq)]
pub struct Title {
    pub line: u64,
    pub text: String,
    /// What it would name if it were a row like the others.
    pub readings: Vec<Target>,
}

/// Reads a sheet with a `device` column or with `from` and `to`, or a bare list of `NAME` and `FROM:TO`.
pub fn read_list(bytes: &[u8]) -> Result<List, Problems> {
    let (mut text, mut list) = (Text::decode(bytes)?, List::default());
    let layout = text.find_header([DEVICE, FROM, TO], |[device, from, to]| device || (from && to))?;
    if layout.is_none() {
        let titles = text.take_lines(|line| line.ends_with(':') && !line.starts_with("# "));
        list.titles.extend(titles.iter().map(|(line, text)| Title::before_colon(*line, text)));
    }
    let layout = layout.unwrap_or_else(Layout::bare);
    text.for_each_title(&layout, |line, row, [device, from, to]| {
        let first = row.cell(0);
        let rows = [[first, "", ""], [device, "", ""], ["", from, to]];
        let mut readings: Vec<_> = rows.into_iter().flat_map(|row| readings(line, row)).flatten().collect();
        readings.dedup();
        let text = [first, device, from, to].into_iter().find(|cell| !cell.is_empty());
        list.titles.extend(text.map(|text| Title { line, text: text.to_owned(), readings }));
    });
    let is_about_others = |place: &usize| {
        let heading = layout.heading_at(*place).to_lowercase();
        heading.split(|it: char| !it.is_alphanumeric()).any(|word| OF_OTHERS.split(' ').any(|it| it == word))
    };
    let unread: Vec<_> =
        layout.unread().map(|place| (place, !layout.is_prose() && is_about_others(&place))).collect();
    text.read_rows(&layout, |line, cells, row| {
        for &(place, is_about_others) in &unread {
            let (heading, mut lines) = (layout.heading_at(place), row.whole_cell(place).lines());
            let own = lines.next().filter(|_| !is_about_others).map(|it| (it, "under"));
            let firsts = lines.filter_map(|it| it.split([',', ';', '\t', '|']).next());
            for (words, how) in own.into_iter().chain(firsts.map(|it| (it, "within quotation marks under"))) {
                let readings = readings(line, [words.trim(), "", ""]).unwrap_or_default();
                let place = || format!("{how} {heading:?}");
                list.passed_over.extend((!readings.is_empty()).then(|| PassedOver {
                    line,
                    place: place(),
                    readings,
                }));
            }
        }
        match cells {
            [device, "", ""] if device.ends_with(':') => list.titles.push(Title::before_colon(line, device)),
            [first, "", ""] | ["", first, ""] if is_quoted_gap(first) => {}
            _ => list.rows.push(readings(line, cells)?),
        }
        Ok(())
    })?;
    list.open_end = text.open_end(&layout, &[0, 1, 2]);
    Ok(list)
}

impl Title {
    fn before_colon(line: u64, text: &str) -> Self {
        let parts = text.trim_end_matches(':').split(',');
        let readings = parts.flat_map(|part| readings(line, [part.trim(), "", ""])).flatten().collect();
        Self { line, text: text.to_owned(), readings }
    }
}

/// An empty line of a quoted mail.
fn is_quoted_gap(cell: &str) -> bool {
    cell.starts_with('>') && cell.chars().all(|letter| letter == '>' || letter.is_whitespace())
}

fn readings(line: u64, cells: [&str; 3]) -> Result<Vec<Target>, String> {
    let peel = |cells: &[_; 3]| {
        let inner = cells.map(|cell| without_one_mark(cell).unwrap_or(cell));
        (inner != *cells).then_some(inner)
    };
    let peeled = std::iter::successors(peel(&cells), peel).take(LAYERS_MAX);
    let (mut readings, mut innermost) = (vec![target(line, cells)?], cells);
    for (cells, reading) in peeled.filter_map(|cells| Some((cells, target(line, cells).ok()?))) {
        readings.push(reading);
        innermost = cells;
    }
    if let Some(respelled) = with_other_apostrophes(line, innermost) {
        readings.extend([respelled, target(line, innermost)?]);
    }
    Ok(readings)
}

/// Mail and chat programs curl an apostrophe as it is typed.
fn with_other_apostrophes(line: u64, cells: [&str; 3]) -> Option<Target> {
    let respelled =
        cells.map(|it| if it.contains('’') { it.replace('’', "'") } else { it.replace('\'', "’") });
    (respelled != cells).then(|| target(line, respelled.each_ref().map(String::as_str)).ok()).flatten()
}

fn without_one_mark(cell: &str) -> Option<&str> {
    let is_quote = |letter| QUOTES.contains(letter);
    let after_number = cell.trim_start_matches(|letter: char| letter.is_ascii_digit());
    let marked = [
        cell.strip_prefix('>'),
        cell.strip_suffix([',', ';']),
        cell.strip_prefix(is_quote).and_then(|rest| rest.strip_suffix(is_quote)),
        cell.strip_prefix(BULLETS),
        CHECKBOXES.iter().find_map(|checkbox| cell.strip_prefix(checkbox)),
        after_number
            .strip_prefix(['.', ')'])
            .filter(|rest| after_number != cell && rest.starts_with([' ', '\t'])),
    ];
    marked.into_iter().flatten().map(str::trim).find(|inner| !inner.is_empty())
}

fn target(line: u64, [device, from, to]: [&str; 3]) -> Result<Target, String> {
    let edge = |from: &str, to: &str| -> Result<_, String> {
        Ok(Target::Edge { line, from: filled(FROM, from.trim())?, to: filled(TO, to.trim())? })
    };
    Ok(match (device.split_once(':'), from.is_empty() && to.is_empty()) {
        (Some((from, to)), true) => edge(from, to)?,
        (None, true) => Target::Device { line, name: filled(DEVICE, device)? },
        _ if device.is_empty() => edge(from, to)?,
        _ => return Err("both a device and an edge are filled in: keep one".into()),
    })
}
