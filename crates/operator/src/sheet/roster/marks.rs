//! What shows whether two rows with one name and no id are about one person.

use std::collections::{BTreeMap, HashMap};

use postern_names::name_key;

use super::columns::{self, ADDRESS, FIRST, Field, LAST};
use super::{Listed, Sheet, is_among};
use crate::sheet::Problems;
use crate::sheet::table::Text;

/// For each line whose name comes again, its cells in the columns that tell people apart, by their places.
pub(super) type Marks = HashMap<u64, Vec<(usize, String)>>;

impl Sheet<'_> {
    /// Parts of names and addresses tell people apart. So does any column that reads like an id under a heading
    /// that is not known: every row has a value there, with a digit in it, and no two names share a value.
    pub(super) fn personal_marks(&self, text: &Text, listed: &[Listed]) -> Result<Marks, Problems> {
        let mut counts = HashMap::new();
        listed
            .iter()
            .filter(|it| it.id.is_empty())
            .for_each(|it| *counts.entry(name_key(&it.name)).or_insert(0) += 1);
        let mut marks = Marks::new();
        if counts.values().all(|count| *count == 1)
            || self.reading.chosen(Field::Id).is_some_and(|it| it.is_empty())
        {
            return Ok(marks);
        }
        let mut id_like: BTreeMap<_, _> = self.layout.unread().map(|place| (place, HashMap::new())).collect();
        let (known, mut listed) = ([FIRST, LAST, ADDRESS].map(|it| self.layout.place(it)), listed.iter());
        text.read_whole_rows(&self.layout, |line, _, row| {
            let name = listed.next().map(|it| name_key(&it.name)).unwrap_or_default();
            id_like.retain(|place, owners| {
                let cell = row.cell(*place);
                cell.contains(|it: char| it.is_ascii_digit())
                    && *owners.entry(cell.to_owned()).or_insert(name.clone()) == name
            });
            if counts.get(&name) > Some(&1) {
                let places = known.iter().flatten().chain(id_like.keys());
                marks.insert(
                    line,
                    places.map(|place| (*place, name_key(row.cell(*place)).into_owned())).collect(),
                );
            }
            Ok(())
        })?;
        let counts = |place: &usize| known.contains(&Some(*place)) || id_like.contains_key(place);
        marks.values_mut().for_each(|cells| cells.retain(|(place, _)| counts(place)));
        Ok(marks)
    }

    /// Why two rows with one name and no id may be two people.
    pub(super) fn doubt(&self, marks: &Marks, one: &Listed, other: &Listed) -> Option<String> {
        let (ours, theirs) = (marks.get(&one.line)?, marks.get(&other.line)?);
        let mut filled =
            ours.iter().zip(theirs).filter(|((_, ours), (_, theirs))| !ours.is_empty() && !theirs.is_empty());
        if let Some(((place, _), _)) = filled.clone().find(|(ours, theirs)| ours != theirs) {
            return Some(format!("they differ in {:?}", self.layout.heading_at(*place)));
        }
        let is_proven = filled
            .any(|((place, _), _)| ![FIRST, LAST].iter().any(|it| self.layout.place(*it) == Some(*place)));
        let has_full_names = is_among(&self.name_heading, columns::FULL_NAME)
            || (self.name_heading.is_empty() && self.layout.has(LAST));
        // An export of people has one row for each, and a file that was written for Postern one for each membership.
        let is_export = has_full_names
            || (self.name_heading == "name" && !is_among(&self.mission_heading, columns::MISSION));
        (is_export && !is_proven).then(|| "nothing shows that they are one".into())
    }
}
