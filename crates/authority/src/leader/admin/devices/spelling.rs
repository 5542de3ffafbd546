//! Which devices some words name, or would name but for a slip of the pen.

use postern_admin::limits::{FRAME_ROWS_MAX, NAME_BYTES_MAX, SLIPS_MAX};
use postern_admin::{ErrorKind, KnownNames, Response};

use crate::leader::admin::audit::search::plain;
use crate::leader::admin::session::call::{Outcome, Step, done, repeat};
use crate::leader::admin::session::check;
use crate::state::{DeviceIndex, State};

/// Comparisons of two names: a few milliseconds.
const STEP_COST: usize = 5_000;
/// With fewer letters, every word is one slip from some name.
const LETTERS_MIN: usize = 3;
const LETTERS_FOR_TWO_SLIPS: usize = 9;

pub(crate) fn find(state: &State, names: Vec<String>, forgives_slips: bool) -> Outcome {
    let names_max = if forgives_slips { SLIPS_MAX } else { FRAME_ROWS_MAX };
    if names.len() > names_max {
        return Err(check::bad_input(format!("one request is limited to {names_max} names")));
    }
    let (mut known, mut unknown) = (KnownNames::new(), Vec::new());
    for name in names {
        match check::device(state, &name) {
            Ok(device) => _ = known.insert(name, state.directory.devices()[device].name.to_string()),
            // It fits two devices.
            Err(error) if error.kind != ErrorKind::NotFound => _ = known.insert(name.clone(), name),
            Err(_) if forgives_slips && name.len() <= NAME_BYTES_MAX => {
                unknown.push((plain(&name).into_owned(), name))
            }
            Err(_) => {}
        }
    }
    let mut next = 0;
    repeat(move |call| {
        let devices = call.state().directory.devices();
        if unknown.is_empty() || next == devices.len() {
            return done(Response::KnownNames(std::mem::take(&mut known)));
        }
        let end = devices.len().min(next + STEP_COST / unknown.len());
        for index in std::mem::replace(&mut next, end)..end {
            let name = &devices[index as DeviceIndex].name;
            let meant = plain(name);
            let slips = unknown.extract_if(.., |(written, _)| is_slip(written, &meant));
            known.extend(slips.map(|(_, written)| (written, name.to_string())));
        }
        call.go_on();
        Ok(Step::Wait)
    })
}

pub(crate) fn is_slip(written: &str, meant: &str) -> bool {
    let letters = meant.chars().count();
    let slips_max = usize::from(letters >= LETTERS_MIN) + usize::from(letters >= LETTERS_FOR_TWO_SLIPS);
    written.chars().count().abs_diff(letters) <= slips_max
        && strsim::osa_distance(written, meant) <= slips_max
}
