//! Which of a file's rows are about one person.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use postern_names::{id_key, is_same_name, name_key};

use super::{Listed, Reader};
use crate::sheet::Problems;
use crate::sheet::documented::{GOOGLE_LOGIN, LOGIN, MISSION, is_among};
use crate::sheet::mapping::{Field, Verdict};

/// What tells two people of one name apart.
pub(super) const MARKS: [Field; 3] = [Field::FirstName, Field::LastName, Field::Email];

impl Reader<'_> {
    /// Why two rows with one name and no id may be two people.
    pub(super) fn doubt(&self, one: &Listed, other: &Listed) -> Option<String> {
        let mapping = self.sheet.mapping;
        if mapping.passed_over.contains(&Field::Id) && self.sheet.first(Field::Id).is_none() {
            return None;
        }
        let marks = one.marks.iter().zip(&other.marks).zip(MARKS);
        let mut filled = marks.filter(|((ours, theirs), _)| !ours.is_empty() && !theirs.is_empty());
        if let Some((_, field)) = filled.clone().find(|((ours, theirs), _)| ours != theirs) {
            return Some(format!("they differ in {:?}", self.sheet.heading(field)));
        }
        // An export of people has one row for each, and a file that was written for Postern one for each membership.
        let has_row_per_post = mapping.has_row_per_post
            || self.names_devices()
            || (self.name_heading == "name" && is_among(&self.mission_heading, MISSION));
        let is_proven = filled.any(|(_, field)| field == Field::Email)
            || [LOGIN, GOOGLE_LOGIN].iter().any(|it| is_among(&self.name_heading, it));
        (!has_row_per_post && !is_proven).then(|| "nothing shows that they are one".into())
    }

    /// Keeps each person's rows that say "stays", or else one that says "left".
    ///
    /// Rows of both kinds may be a rehire's history or a leaver's, in either order. Only a later first day tells.
    pub(super) fn without_earlier_posts(&self, mut rows: Vec<Listed>) -> Result<Vec<Listed>, Problems> {
        let mut staying = HashMap::<_, Vec<&Listed>>::new();
        for row in rows.iter().filter(|row| !row.has_left && !row.id.is_empty()) {
            staying.entry(id_key(&row.id)).or_default().push(row);
        }
        let (mut leavers, mut problems) = (HashSet::new(), Problems::default());
        for left in rows.iter().filter(|row| row.says_left) {
            let Some(own) = staying.get(&id_key(&left.id)) else { continue };
            let is_later = |row: &&Listed| row.begun.zip(left.latest_day).is_some_and(|(it, end)| it > end);
            // A return does not bring back the posts from before the leaving.
            let is_renewed = |row: &&&Listed| {
                own.iter().any(|it| is_later(it) && is_same_name(&it.missions, &row.missions))
            };
            let Some(Listed { name, line, .. }) = own.iter().find(|row| !is_renewed(row)) else { continue };
            match self.said_of(name) {
                _ if self.sheet.mapping.has_row_per_post => {}
                Some(verdict) => leavers.extend((verdict == Verdict::Left).then(|| id_key(&left.id))),
                None => problems.push(
                    left.line,
                    format!(
                        "this row says that {name:?} has left, and nothing shows that line {line}, in which she stays, \
                         is newer: delete one, or pass --left {name:?} or --active {name:?}, or, if such a row only \
                         ever ends one post, add `row-per-post = true` to the mapping"
                    ),
                ),
            }
        }
        let staying = HashSet::<_>::from_iter(staying.into_keys().filter(|id| !leavers.contains(id)));
        let mut gone = HashSet::new();
        rows.retain(|row| match id_key(&row.id) {
            id if id.is_empty() => true,
            id if staying.contains(&id) => !row.has_left,
            id => row.has_left && gone.insert(id),
        });
        problems.into_result(rows)
    }
}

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
