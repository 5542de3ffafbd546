//! Which device a name means. Every command asks here.
//!
//! Whoever reports that Ana's phone is stolen may not know that there is another Ana, or that there was. So a name
//! that fits two devices means neither, though it is one's very name, and whether or not the other has left.

use postern_admin::{Error, ErrorKind};
use postern_names::is_same_name;
use postern_wire::GrantId;

use crate::leader::admin::session::check;
use crate::state::{DeviceIndex, State};

pub(crate) fn device(state: &State, name: &str) -> Result<DeviceIndex, Error> {
    let devices = state.directory.devices();
    // The id reaches a twin from release 0.1.0 whose spelling no command line keeps.
    let by_id = name.parse().ok().and_then(|id| devices.by_id(id));
    let holder = by_name(state, name)?.or(by_id.filter(|device| devices[*device].holds_name));
    holder.ok_or_else(|| match (by_id, devices.name_like(name)) {
        (Some(replaced), _) => Error::new(
            ErrorKind::NotFound,
            format!("that phone of {:?} has been replaced", devices[replaced].name),
        ),
        (None, Some(other)) => Error::new(
            ErrorKind::NotFound,
            format!("{}; {other:?} looks like it", check::not_found("device", name)),
        ),
        (None, None) => check::not_found("device", name),
    })
}

/// A grant that is given with its sender's name says which of two namesakes that is.
pub(crate) fn sender(state: &State, name: &str, grant: Option<GrantId>) -> Result<DeviceIndex, Error> {
    let (devices, grants) = (state.directory.devices(), state.directory.grants());
    let sender = grant.and_then(|id| grants.by_id(id)).map(|grant| devices.holder(grants[grant].sender));
    sender.filter(|it| devices.by_name(name) == Some(*it)).map_or_else(|| device(state, name), Ok)
}

/// By a device's own name, by what a roster calls its person, or by either with her id, as in `Ana Silva (E7)`.
pub(crate) fn by_name(state: &State, name: &str) -> Result<Option<DeviceIndex>, Error> {
    let devices = state.directory.devices();
    let listed = state.people.listed_as(name).filter_map(|person| devices.by_name(&person.device));
    let mut fitting = devices.by_name(name).into_iter().chain(listed);
    let with_id = || {
        let (name, id) = name.strip_suffix(')')?.rsplit_once(" (")?;
        let person = state.people.by_id(id)?;
        let is_hers = is_same_name(&person.listed_as, name) || is_same_name(&person.device, name);
        devices.by_name(&person.device).filter(|_| is_hers)
    };
    match (fitting.next(), fitting.next()) {
        (Some(one), Some(other)) => {
            let [one, other] = [one, other].map(|device| unmistakable(state, device));
            Err(check::refused(format!("{name:?} could be {one:?} or {other:?}: write one of those")))
        }
        (only, _) => Ok(only.or_else(with_id)),
    }
}

fn unmistakable(state: &State, device: DeviceIndex) -> String {
    let device = &state.directory.devices()[device];
    state.people.of(&device.name).map_or_else(|| device.id.to_string(), |it| qualified(&it.listed_as, &it.id))
}

pub(crate) fn qualified(name: &str, id: &str) -> String {
    format!("{name} ({id})")
}
