//! A list that stops in `unit-1` with no line break may have said `unit-12`. Only a whole log can tell.

use std::collections::BTreeSet;

use postern_admin::{Action, Error, Restrict, Selection, Target};
use postern_names::{completions, name_key};
use postern_wire::{Hash, RequestId};

use crate::leader::admin::session::check;
use crate::state::State;

pub(crate) fn check_whole(state: &State, restrict: &Restrict) -> Result<(), Error> {
    let Some((cut, whole)) = doubt(state, restrict) else { return Ok(()) };
    let is_done_in_parts = parts(restrict).any(|part| state.revocations.number_of(part.request).is_some());
    let fate = match is_done_in_parts {
        true => {
            "the request was kept, so that last row has at most been suspended, and the others were tried"
        }
        false => "nothing was changed",
    };
    Err(check::bad_input(format!(
        "the file ends without a line break, and {cut:?} may be {whole:?} cut short; {fate}; if the file is whole, \
         end it with a line break and repeat this"
    )))
}

/// What to do in place of a request that [`check_whole`] refuses, when nobody is there to mend the file and deliveries are
/// about to start: all but the last row as asked, and that row suspended, which loses nothing.
pub(crate) fn substitutes(state: &State, restrict: &Restrict) -> Vec<Restrict> {
    doubt(state, restrict).map(|_| parts(restrict).collect()).unwrap_or_default()
}

fn parts(restrict: &Restrict) -> impl Iterator<Item = Restrict> {
    let part = |label: &[u8], action, selection| Restrict {
        request: RequestId(Hash::of(&[label, &restrict.request.0]).first_half()),
        action,
        selection,
        reason: restrict.reason.clone(),
        // A preview has shown the whole.
        shown: None,
        ..*restrict
    };
    let mut rest = Selection { open_end: None, ..restrict.selection.clone() };
    let last = Selection { targets: Vec::from_iter(rest.targets.pop()), ..Selection::default() };
    let parts = [part(b"whole rows", restrict.action, rest), part(b"last row", Action::Suspend, last)];
    parts.into_iter().filter(|part| !part.selection.targets.is_empty() || part.selection.issued_by.is_some())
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
