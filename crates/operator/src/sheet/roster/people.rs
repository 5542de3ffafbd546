//! Which of a file's rows are about one person.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use postern_names::{id_key, name_key};

use super::Listed;
use crate::sheet::Problems;

/// Marks the rows whose name another person has too.
///
/// Rows without ids are about one person if they have one name, unless something speaks against it. `doubt` gives
/// the reason, if there is one.
pub(super) fn tell_apart(
    mut rows: Vec<Listed>,
    doubt: impl Fn(&Listed, &Listed) -> Option<String>,
) -> Result<Vec<Listed>, Problems> {
    let (mut problems, mut shared) = (Problems::default(), HashSet::new());
    let (mut by_id, mut by_name) = (HashMap::new(), HashMap::new());
    for row in &rows {
        let (name, id) = (name_key(&row.name), id_key(&row.id));
        if !id.is_empty() {
            let first: &Listed = by_id.entry(id.clone()).or_insert(row);
            if name_key(&first.name) != name {
                let advice = "an id belongs to one device; if these are no ids of people, pass --column id=";
                problems.push(
                    row.line,
                    format!("line {} gives the id {:?} to {:?}: {advice}", first.line, row.id, first.name),
                );
            }
        }
        let first: &Listed = match by_name.entry(name.clone()) {
            Entry::Vacant(entry) => entry.insert(row),
            Entry::Occupied(entry) => entry.get(),
        };
        let doubt = match (first.id.is_empty(), id.is_empty()) {
            _ if first.line == row.line || (first.has_left && row.has_left && id.is_empty()) => None,
            (false, false) => {
                shared.extend((id_key(&first.id) != id).then(|| name.into_owned()));
                None
            }
            (true, true) if first.has_left != row.has_left => Some("only one of them has left".into()),
            (true, true) => doubt(first, row),
            _ => Some("only one of them has an id".into()),
        };
        if let Some(doubt) = doubt {
            let advice = "give each row an id, such as an employee number, or name that column with --column id=HEADING";
            let (line, name) = (first.line, &row.name);
            problems.push(
                row.line,
                format!(
                    "line {line} has the name {name:?} too, and may be another person, as {doubt}: {advice}"
                ),
            );
        }
    }
    rows.iter_mut().for_each(|row| row.has_namesake = shared.contains(&*name_key(&row.name)));
    problems.into_result(rows)
}
