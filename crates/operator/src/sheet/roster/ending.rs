//! A file that ends without a line break may be whole, or cut off anywhere in its last row.

use super::columns::{ADDRESS, FIRST, Field, LAST};
use super::{Listed, Sheet};
use crate::sheet::Problems;
use crate::sheet::table::Text;

impl Sheet<'_> {
    /// Refuses a last row that shows that it is cut off. Else returns what its last cell says, if that may be cut short.
    pub(super) fn last_cell(&self, text: &Text, listed: &[Listed]) -> Result<Option<Field>, Problems> {
        let (Some(place), Some((last, others))) = (text.last_place(&self.layout), listed.split_last()) else {
            return Ok(None);
        };
        let names = [Field::Device as usize, FIRST, LAST, ADDRESS].map(|it| (Field::Device, it));
        let plain = [Field::Mission, Field::Id].map(|it| (it, it as usize));
        let has_name = self.layout.has(Field::Device as usize);
        let read = names.into_iter().take(if has_name { 1 } else { names.len() }).chain(plain);
        let read = read.filter_map(|(field, column)| Some((field, self.layout.place(column)?)));
        let read: Vec<_> = read.chain(self.statuses.places()).collect();

        let lacks_column = read.iter().any(|(field, it)| *it > place && *field != Field::Device);
        let is_short = || text.widths(&self.layout).take(others.len()).all(|width| width > place + 1);
        let lacks_status = self.statuses.worded_places().any(|it| it == place)
            && !last.has_status
            && others.iter().all(|it| it.has_status);
        if lacks_column
            || (!others.is_empty()
                && (lacks_status || (self.layout.unread().any(|it| it > place) && is_short())))
        {
            let message = "the file ends in the middle of this row; if it is whole, end it with a line break";
            return Err(Problems::one(last.line, message));
        }
        Ok(read.iter().find(|(_, it)| *it == place).map(|(field, _)| *field))
    }
}
