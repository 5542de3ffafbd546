//! Notices quotation marks that were not meant to quote.
//!
//! A cell in quotes may span lines. Two ditto marks, or two quotes that were each left open, make one such cell of
//! all the rows between them, and the file is still valid CSV.

use csv::StringRecord;

pub(super) const STRAY: &str = "a quotation mark opens here, and other rows or cells seem to lie before the next one: \
    write ditto marks out, close the quote, or take the line breaks out of the cell";

/// The header has `width` cells, and the shortest row `narrowest`.
pub(super) fn has_swallowed(record: &StringRecord, separator: u8, width: usize, narrowest: usize) -> bool {
    let separator = separator as char;
    let separators = |text: &str| text.matches(separator).count();
    // Nobody types a tab into a cell.
    let in_a_row = if separator == '\t' { 1 } else { narrowest.saturating_sub(1).max(1) };
    // A comma in an address has a space behind it. That tells it from the file's own, unless those have one too.
    let has_spaced_cells = record.iter().skip(1).any(|cell| cell.starts_with(' '));
    let is_prose = |text: &str| {
        separator != '\t' && !has_spaced_cells && text.split(separator).skip(1).all(|it| it.starts_with(' '))
    };
    record.iter().enumerate().any(|(place, cell)| {
        let Some((first, rest)) = cell.split_once('\n') else {
            return record.len() < width && cell.starts_with(separator) && cell.ends_with(separator);
        };
        let (between, last) = rest.rsplit_once('\n').unwrap_or(("", rest));
        let opens_as_ditto = first.trim_start_matches(' ').starts_with(separator)
            || (first.trim().is_empty() && separators(rest) > 0);
        let has_rows = separators(last) >= place.clamp(1, in_a_row)
            || (place == 0 && separators(first) >= in_a_row)
            || between.lines().any(|line| separators(line) >= in_a_row);
        // Were the quote a stray one, the first line would be a row that stops short of all others.
        let is_one_text = is_prose(cell) && place + separators(first) < in_a_row;
        opens_as_ditto
            || record.len() > width
            || last.trim_end_matches(' ').ends_with(separator)
            || (has_rows && !is_one_text)
    })
}
