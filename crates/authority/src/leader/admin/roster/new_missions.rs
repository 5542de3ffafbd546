//! Notices a new mission that may be what a spreadsheet or a script has left in place of a value.
//!
//! Such a slip can be any word of any language, so no list has them all. But each does the same harm: it moves a phone
//! to where no order comes. So a sync makes no mission unasked that takes a phone out of one with a rule. A joiner
//! leaves none, and for her only the name's form can tell.
//!
//! A default lead ends that harm, but would send its orders to leavers whom a directory parks in a unit of their own.
//! Their rows are the same as those of a new team, so there too only the name can tell.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{Error, Talk};
use postern_names::{is_same_name, name_key};

use crate::leader::admin::missions::members::Regrouping;
use crate::leader::admin::session::check;
use crate::leader::wording::argument;
use crate::state::{DeviceIndex, NewDevice, Part, State};

/// The marks that people put into the names of teams. Others are a program's, as in `#NV`, `Err:502` or `{{dept}}`.
const NAMES_MARKS: &str = "-_./&',()+";
/// How programs print a value that is no text.
const LITERALS: [&str; 7] = ["undefined", "nil", "nan", "nat", "true", "false", "0"];
/// How words begin in the names of units for leavers. A space stands for a word's end.
const FOR_LEAVERS: &str = "offboard,off board,leaver,leaving ,left company,delet,disabled ,deactiv,deprovision,inactive ,\
    terminat,separated ,departed ,former ,ex employ,ex staff,exited ,alumni ,archived ,\
    ausgeschieden,ausgetreten,austritt,ehemalig,deaktiviert,inaktiv,gelöscht,löschen ,\
    anciens ,sortis ,désactivé,bajas ,desligad,cessati ,uit dienst";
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

/// Those of the `new` missions that may be units for leavers, and are not `meant`.
pub(super) fn for_leavers<'a>(
    state: &State,
    new: impl Iterator<Item = &'a str>,
    meant: &[String],
) -> BTreeSet<&'a str> {
    new.filter(|name| suggests_leavers(name) && is_unasked(state, name, meant)).collect()
}

fn is_unasked(state: &State, name: &str, meant: &[String]) -> bool {
    check::mission(state, name).is_err() && !meant.iter().any(|it| it == ANY || is_same_name(it, name))
}

fn suggests_leavers(name: &str) -> bool {
    let words = format!(" {} ", name_key(name).replace(|it: char| !it.is_alphanumeric(), " "));
    FOR_LEAVERS.split(',').any(|start| words.contains(&format!(" {start}")))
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
        let reason = if suggests_leavers(name) {
            format!(
                "{name:?} would become a mission, though its name suggests a unit for leavers \
                 (for such a unit, add `word.\"HEADING\".{name:?} = \"left\"` to the mapping)"
            )
        } else {
            format!("{name:?} is no mission yet, and may be a slip that keeps its members from their orders")
        };
        (reason, format!("--new-mission {}", argument(name)))
    })
}

fn looks_like_code(name: &str) -> bool {
    name.starts_with(|it: char| it.is_ascii_punctuation())
        || name.contains(|it: char| it.is_ascii_punctuation() && !NAMES_MARKS.contains(it))
        || LITERALS.iter().any(|it| name.eq_ignore_ascii_case(it))
}
