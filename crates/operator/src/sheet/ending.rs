//! A file that ends without a line break may be whole, or cut off anywhere in its last row.
//!
//! Many whole files end so. One is refused here only if what is missing could say that its row does not count.

use postern_names::name_key;

use super::Problems;
use super::columns::{Column, Sheet};
use super::mapping::{Field, Verdict};

impl Sheet<'_> {
    /// Refuses a last row that may be cut off. Else returns what its last cell says, if no line break follows that.
    pub(super) fn check_ending(&self) -> Result<Option<Field>, Problems> {
        let Some((line, place, cell)) = self.text.last_cell(&self.layout) else { return Ok(None) };
        let Some((column, lost)) = self.columns.get(place..).and_then(<[_]>::split_first) else {
            return Ok(None);
        };
        let is_short = || {
            let widths = Vec::from_iter(self.text.widths(&self.layout));
            widths.len() > 1 && widths.iter().rev().skip(1).all(|width| *width > place + 1)
        };
        let is_vital = |it: &Column| {
            matches!(
                it.field,
                Some(Field::Mission | Field::Id | Field::Status | Field::LastDay | Field::ValidFrom)
            )
        };
        let advice = if lost.iter().any(is_vital) || (!lost.is_empty() && is_short()) {
            "the file ends in the middle of this row; if it is whole, end it with a line break"
        } else if !self.mapping.ends_open && cell.as_ref().is_some_and(|it| self.may_be_cut(column, it)) {
            "the file may end in the middle of this row; if it is whole, end it with a line break, \
             or add `no-final-line-break = true` to the mapping"
        } else {
            return Ok(cell.and(column.field));
        };
        Err(Problems::one(line, advice))
    }

    fn may_be_cut(&self, column: &Column, cell: &str) -> bool {
        let key = name_key(cell);
        let may_go_on =
            || column.words.into_iter().chain([&self.mapping.loose_words]).any(|it| it.may_go_on(&key));
        match column.field {
            Some(Field::Status) => {
                cell.is_empty() || (self.verdict(column, cell) != Some(Verdict::Left) && may_go_on())
            }
            Some(Field::Mission) => {
                column.declared(cell).is_none() && column.words.is_some_and(|it| it.may_go_on(&key))
            }
            // Any beginning of a date lacks a whole year, or is no date.
            Some(Field::LastDay | Field::ValidFrom) => {
                !cell.split(|it: char| !it.is_ascii_digit()).any(|digits| digits.len() >= 4)
            }
            _ => false,
        }
    }
}
