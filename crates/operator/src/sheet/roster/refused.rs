//! What a roster that is refused still says for sure.

use std::collections::{HashMap, HashSet};

use postern_admin::RosterRow;
use postern_names::{id_key, name_key};

use super::{Listed, Reader, Reading, may_count_rows};
use crate::sheet::columns::Sheet;
use crate::sheet::documented::Kind;
use crate::sheet::mapping::{Field, Verdict};
use crate::sheet::table::{Row, Text};

/// The rows that say that someone has left, and that no other row or cell can contradict. A missing row says nothing,
/// since the file may have lost it.
pub fn sure_leavers(bytes: &[u8], reading: &Reading) -> Vec<RosterRow> {
    let found =
        Text::decode(bytes).and_then(|text| Sheet::find(text, Kind::Roster, &reading.mapping, |_| None));
    let Ok(sheet) = found else { return Vec::new() };
    let reader = Reader::new(sheet, reading);
    let (sheet, mut rows) = (&reader.sheet, Vec::new());
    let cut_line = sheet.check_ending().err().map(|problems| problems.0[0].line);
    let knows_columns = sheet.check_columns().is_ok();
    // A column or a word that nothing explains may tell of a rehire, which overrules a last day but no status.
    let is_sure = |row: &Row| {
        let knows_words = sheet.all(Field::Status).all(|it| sheet.verdict(it, row.cell(it.place)).is_some());
        sheet.standing(row) == Verdict::Left || (knows_columns && knows_words)
    };
    // The sync has reported the problems.
    _ = sheet.text.read_rows(&sheet.layout, |line, cells, row| {
        let read = reader.read_row(line, cells, row).ok();
        rows.push(match read.filter(|it| it.says_left && is_sure(row) && Some(line) != cut_line) {
            Some(leaver) => leaver,
            None => Listed { says_left: false, ..reader.read_person(line, cells)? },
        });
        Ok(())
    });
    let highest = rows.iter().filter_map(Listed::number).max();
    let may_count_rows = may_count_rows(sheet, highest, rows.last().map(|it| it.line));
    reader.memberships(uncontradicted(rows), may_count_rows).unwrap_or_default()
}

/// The leavers of whom no other row may say that they stay.
fn uncontradicted(rows: Vec<Listed>) -> Vec<Listed> {
    let (mut leavers, others): (Vec<_>, Vec<_>) = rows.into_iter().partition(|it| it.says_left);
    let mut ids_by_name = HashMap::<_, HashSet<_>>::new();
    for row in &others {
        ids_by_name.entry(name_key(&row.name)).or_default().insert(id_key(&row.id));
    }
    let staying = HashSet::<_>::from_iter(ids_by_name.values().flatten());
    leavers.retain_mut(|row| {
        let (id, namesakes) = (id_key(&row.id), ids_by_name.get(&*name_key(&row.name)));
        row.has_namesake = namesakes.is_some();
        let is_told_apart = namesakes.is_none_or(|ids| !id.is_empty() && !ids.contains(""));
        is_told_apart && (id.is_empty() || !staying.contains(&id))
    });
    leavers
}
