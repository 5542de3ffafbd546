//! The last row of a file that ends without a line break. Its last cell may be the beginning of another value.
//!
//! Many whole files end so. The row is therefore refused only if it changes something that such a cut would explain.

use postern_admin::{DeviceRow, Error, LastCell};
use postern_names::{id_key, name_key};

use super::people::Meaning;
use crate::leader::admin::devices::lookup;
use crate::leader::admin::session::check;
use crate::state::{DeviceIndex, State};

pub(crate) fn check(state: &State, row: &DeviceRow, meaning: &Meaning) -> Result<(), Error> {
    let (directory, devices) = (&state.directory, state.directory.devices());
    let person = |device: DeviceIndex| state.people.of(&devices[device].name);
    let begins = |whole: &str, cell: &str| whole.len() > cell.len() && whole.starts_with(cell);
    let is_doubtful = match (row.last_cell, meaning.known) {
        _ if row.has_left => false,
        // `unit-12` that is cut to `unit-1` would put another phone into its mission.
        (Some(LastCell::Name), Some(known)) => {
            meaning.is_news
                || directory.missions().names_of(known).all(|it| name_key(it) != name_key(&row.mission))
        }
        (Some(LastCell::Name), None) => {
            let cell = name_key(&row.name);
            (0..devices.len() as DeviceIndex).any(|device| {
                let mut names =
                    person(device).map(|it| &*it.listed_as).into_iter().chain([&*devices[device].name]);
                names.any(|name| begins(&name_key(name), &cell))
            })
        }
        (Some(LastCell::Id), _) => {
            let own = lookup::by_name(state, &row.name).map(|it| it.and_then(person));
            meaning.is_news
                && own.map_or(true, |it| it.is_some_and(|it| begins(&id_key(&it.id), &id_key(&row.person))))
        }
        _ => false,
    };
    if is_doubtful {
        return Err(check::bad_input(
            "the file ends without a line break, and this row's last cell may be cut short; \
             if the file is whole, end it with a line break",
        ));
    }
    Ok(())
}
