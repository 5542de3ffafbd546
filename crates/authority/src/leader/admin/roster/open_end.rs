//! A list that stops in `unit-1` with no line break may have said `unit-12`. Only a whole log can tell.

use std::collections::BTreeSet;

use postern_admin::{Error, Restrict, Target};
use postern_names::{completions, name_key};

use crate::leader::admin::session::check;
use crate::state::State;

pub(crate) fn check_whole(state: &State, restrict: &Restrict) -> Result<(), Error> {
    let Some((cut, whole)) = doubt(state, restrict) else { return Ok(()) };
    Err(check::bad_input(format!(
        "the file ends without a line break, and {cut:?} may be {whole:?} cut short; nothing was changed; if the file is whole, \
         end it with a line break and repeat this"
    )))
}

/// The last name, and a longer one that it may stand for. A device that is listed already would not come again.
fn doubt<'a>(state: &'a State, restrict: &'a Restrict) -> Option<(&'a str, &'a str)> {
    let is_repeat = state.revocations.number_of(restrict.request).is_some();
    let cut = restrict.selection.open_end.as_deref().filter(|_| !is_repeat)?;
    let listed = BTreeSet::from_iter(restrict.selection.targets.iter().filter_map(|target| match target {
        Target::Device { name, .. } => Some(name_key(name)),
        Target::Edge { .. } | Target::Mission { .. } => None,
    }));
    let (devices, people) = (state.directory.devices(), &state.people);
    let by_roster = people.listed_as_beginning_with(cut).filter_map(|person| devices.by_name(&person.device));
    let mut longer = devices.beginning_with(cut).chain(by_roster).flat_map(|device| {
        let name = &*devices[device].name;
        completions(cut, &[name, people.of(name).map_or(name, |person| &person.listed_as)])
    });
    Some((cut, longer.find(|whole| !listed.contains(&name_key(whole)))?))
}
