//! One id in several rows, of which some say that the person has left.
//!
//! That is a rehire's history, or a leaver's. A row about another mission ends only that post. For one about the same,
//! the rows' latest days tell which is the news, and without any their order does.

use std::collections::{HashMap, HashSet};

use jiff::Timestamp;
use postern_names::{id_key, is_same_name};

use super::{Listed, Sheet};
use crate::sheet::Problems;
use crate::sheet::table::Text;

impl Sheet<'_> {
    /// Keeps each person's rows that say "stays", or else one that says "left".
    pub(super) fn without_earlier_posts(
        &self,
        text: &Text,
        mut rows: Vec<Listed>,
    ) -> Result<Vec<Listed>, Problems> {
        let ids = |has_left: bool| {
            let rows = rows.iter().filter(|row| row.has_left == has_left && !row.id.is_empty());
            HashSet::<_>::from_iter(rows.map(|row| id_key(&row.id)))
        };
        let mut staying = ids(false);
        let contested = &staying & &ids(true);
        if !contested.is_empty() {
            staying = &staying - &self.leavers_among(text, &rows, &contested)?;
        }
        let mut gone = HashSet::new();
        rows.retain(|row| match id_key(&row.id) {
            id if id.is_empty() => true,
            id if staying.contains(&id) => !row.has_left,
            id => row.has_left && gone.insert(id),
        });
        Ok(rows)
    }

    /// Those whom the operator says to have left. Anyone else who may have stops the run.
    fn leavers_among(
        &self,
        text: &Text,
        rows: &[Listed],
        ids: &HashSet<String>,
    ) -> Result<HashSet<String>, Problems> {
        let mut people = HashMap::<_, Vec<(&Listed, Option<Timestamp>)>>::new();
        let mut listed = rows.iter();
        text.read_whole_rows(&self.layout, |_, _, cells| {
            if let Some(row) = listed.next().filter(|it| ids.contains(&id_key(&it.id))) {
                let latest = cells.cells().filter_map(|cell| self.statuses.calendar.begun_day(cell)).max();
                people.entry(id_key(&row.id)).or_default().push((row, latest));
            }
            Ok(())
        })?;
        let (mut leavers, mut problems) = (HashSet::new(), Problems::default());
        for (id, own) in people {
            let staying = || own.iter().filter(|(row, _)| !row.has_left);
            let may_be_news = |(left, day): &&(&Listed, Option<Timestamp>)| {
                let is_later = |(row, other): &(&Listed, Option<Timestamp>)| match day.zip(*other) {
                    Some((day, other)) if day != other => other > day,
                    _ => row.line > left.line,
                };
                left.ended_post.as_ref().is_some_and(|post| {
                    post.is_empty() || staying().any(|(row, _)| is_same_name(post, &row.missions))
                }) && !staying().any(is_later)
            };
            let Some(((left, _), (other, _))) = own.iter().find(may_be_news).zip(staying().next()) else {
                continue;
            };
            let (name, line) = (&other.name, other.line);
            match self.statuses.is_said_to_be_gone(name) {
                Some(is_gone) => leavers.extend(is_gone.then_some(id)),
                None => problems.push(
                    left.line,
                    format!(
                        "this row says that {name:?} has left, and nothing shows that line {line}, in which she stays, \
                         is newer: delete one, or pass --left {name:?} or --active {name:?}"
                    ),
                ),
            }
        }
        problems.0.sort_by_key(|problem| problem.line);
        problems.into_result(leavers)
    }
}
