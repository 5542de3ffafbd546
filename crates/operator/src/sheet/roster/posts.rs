//! One id in several rows, of which some say that the person has left.
//!
//! That is a rehire's history, or a leaver's. The rows' latest days tell which is the news. Without any, a row about
//! another mission ends only that post, and for one about the same their order tells.

use std::collections::{HashMap, HashSet};

use jiff::Timestamp;
use postern_names::{id_key, name_key};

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
        let mut people = HashMap::<_, Vec<(&Listed, Vec<Option<Timestamp>>)>>::new();
        let mut listed = rows.iter();
        text.read_whole_rows(&self.layout, |_, _, cells| {
            if let Some(row) = listed.next().filter(|it| ids.contains(&id_key(&it.id))) {
                let days = cells.cells().map(|cell| self.statuses.calendar.begun_day(cell)).collect();
                people.entry(id_key(&row.id)).or_default().push((row, days));
            }
            Ok(())
        })?;
        let (mut leavers, mut problems) = (HashSet::new(), Problems::default());
        for (id, own) in people {
            let Some((left, other)) = possible_leaving(&own) else { continue };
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

/// Of one person's rows, each with the days in its cells: one that may be her leaving, and the last in which she stays.
fn possible_leaving<'a>(own: &[(&'a Listed, Vec<Option<Timestamp>>)]) -> Option<(&'a Listed, &'a Listed)> {
    // A day that all her rows repeat, such as her last login, dates none of them.
    let first = &own.first()?.1;
    let is_repeated: Vec<_> =
        (0..first.len()).map(|at| own.iter().all(|(_, days)| days.get(at) == first.get(at))).collect();
    let latest = |days: &[Option<Timestamp>]| {
        days.iter()
            .enumerate()
            .filter(|(at, _)| is_repeated.get(*at) != Some(&true))
            .filter_map(|(_, day)| *day)
            .max()
    };
    let staying = || own.iter().filter(|(row, _)| !row.has_left);
    let (last, stayed_at) = (staying().next_back()?.0, staying().filter_map(|(_, days)| latest(days)).max());
    let missions = HashSet::<_>::from_iter(staying().flat_map(|(row, _)| parts(&row.missions)));
    let is_news = |(row, days): &&(&Listed, Vec<_>)| {
        row.ended_post.as_ref().is_some_and(|post| match latest(days).zip(stayed_at) {
            Some((left_at, stayed_at)) if left_at != stayed_at => left_at > stayed_at,
            _ => row.line > last.line && (post.is_empty() || parts(post).any(|it| missions.contains(&it))),
        })
    };
    own.iter().find(is_news).map(|(left, _)| (*left, last))
}

/// A name that is parted by mistake can only stop a run.
fn parts(missions: &str) -> impl Iterator<Item = String> {
    missions.split([';', '|', ',', '\n']).map(|it| name_key(it.trim()).into_owned())
}
