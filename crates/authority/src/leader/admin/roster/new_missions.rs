//! Notices a new mission that may be no team, such as what a spreadsheet or a script has left in place of a value.
//!
//! Such a slip can be any word of any language, so no list has them all. But each does the same harm: it moves a phone
//! to where no order comes. So a sync makes no mission unasked that takes a phone out of one with a rule. A joiner
//! leaves none, and for her only the name's form can tell.
//!
//! A new mission may also be a unit in which the directory parks its leavers. Their rows are the same as those of a new
//! team, whatever its name. So nobody moves there unasked, and only the first roster gives new missions its defaults
//! unasked: once a joiner had made the mission, nothing would guard it.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{Error, Talk};
use postern_names::is_same_name;

use crate::leader::admin::missions::members::Regrouping;
use crate::leader::admin::session::check;
use crate::leader::wording::argument;
use crate::state::{DeviceIndex, NewDevice, Part, State};

/// The marks that people put into the names of teams. Others are a program's, as in `#NV`, `Err:502` or `{{dept}}`.
const NAMES_MARKS: &str = "-_./&',()+";
/// How programs print a value that is no text.
const LITERALS: [&str; 7] = ["undefined", "nil", "nan", "nat", "true", "false", "0"];
/// Among the missions that are meant, this stands for all.
const ANY: &str = "*";
const NAMED_MAX: usize = 10;

/// Those of the `listed` missions that are new, may be slips, and are not `meant`. A row that is `kept_out`
/// counts too, since its phone loses the old mission all the same.
pub(super) fn in_doubt<'a>(
    state: &State,
    listed: impl Iterator<Item = &'a str>,
    (regroupings, kept_out): (&'a [Regrouping], &'a BTreeMap<DeviceIndex, Vec<String>>),
    meant: &[String],
) -> BTreeSet<&'a str> {
    let missions = state.directory.missions();
    let has_orders = |name: &str| {
        missions.by_name(name).and_then(|it| missions[it].rule).is_some_and(|it| it.talk != Talk::None)
    };
    let loses_orders = |it: &&Regrouping| {
        it.parts.iter().any(|(name, _, after)| *after == Part::Outsider && has_orders(name))
    };
    let moved_to = regroupings.iter().filter(loses_orders).flat_map(|it| {
        let joined = it.parts.iter().filter(|(.., after)| *after != Part::Outsider).map(|(name, ..)| &**name);
        joined.chain(kept_out.get(&it.device).into_iter().flatten().map(String::as_str))
    });
    let mut all = BTreeSet::from_iter(listed.filter(|it| looks_like_code(it)).chain(moved_to));
    all.retain(|name| is_unasked(state, name, meant));
    all
}

/// Those of the missions that would get a sync's defaults, and are not `meant`.
pub(super) fn unasked<'a>(
    state: &State,
    founded: impl Iterator<Item = &'a str>,
    meant: &[String],
) -> BTreeSet<&'a str> {
    founded.filter(|name| is_unasked(state, name, meant)).collect()
}

/// Whether a mover to this one of the `doubtful` missions may have left. A program's output says nothing about her.
pub(super) fn may_be_for_leavers(doubtful: &BTreeSet<&str>, name: &str) -> bool {
    doubtful.contains(name) && !looks_like_code(name)
}

fn is_unasked(state: &State, name: &str, meant: &[String]) -> bool {
    check::mission(state, name).is_err() && !meant.iter().any(|it| it == ANY || is_same_name(it, name))
}

/// For an import, which takes nobody out of a mission.
pub(crate) fn check_of_joiners(state: &State, joiners: &[NewDevice], meant: &[String]) -> Result<(), Error> {
    let listed = joiners.iter().map(|it| &*it.mission);
    let (reasons, options): (Vec<_>, Vec<_>) =
        objections(&in_doubt(state, listed, (&[], &BTreeMap::new()), meant)).unzip();
    if reasons.is_empty() {
        return Ok(());
    }
    let (reasons, options) = (reasons.join("; "), options.join(" "));
    Err(check::refused(format!("nothing was changed, since {reasons}. If that is right, pass {options}")))
}

/// Each with the option that overrules it.
pub(super) fn objections(doubtful: &BTreeSet<&str>) -> impl Iterator<Item = (String, String)> {
    doubtful.iter().take(NAMED_MAX).map(|name| {
        let reason = if looks_like_code(name) {
            format!("{name:?} is no mission yet, and may be a slip that keeps its members from their orders")
        } else {
            format!(
                "{name:?} is no mission yet, and may be a slip or a unit for leavers \
                 (for such a unit, add `word.\"HEADING\".{name:?} = \"left\"` to the mapping)"
            )
        };
        (reason, format!("--new-mission {}", argument(name)))
    })
}

fn looks_like_code(name: &str) -> bool {
    name.starts_with(|it: char| it.is_ascii_punctuation())
        || name.contains(|it: char| it.is_ascii_punctuation() && !NAMES_MARKS.contains(it))
        || LITERALS.iter().any(|it| name.eq_ignore_ascii_case(it))
}
