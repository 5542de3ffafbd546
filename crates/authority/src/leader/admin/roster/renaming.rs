//! `device rename`. Phones address their mail by a device's own name, so it is the person's name that changes.

use postern_admin::Response;
use postern_wire::pb::PersonDossier as Person;

use super::people::describe;
use crate::leader::admin::devices::lookup;
use crate::leader::admin::session::call::{Call, Outcome, done};
use crate::leader::admin::session::check;
use crate::leader::wording::argument;
use crate::proto::Proto;
use crate::state::{Change, Verb};

pub(crate) fn rename(call: &mut Call, name: &str, new_name: String) -> Outcome {
    check::name("new name", &new_name)?;
    let (state, devices) = (call.state(), call.state().directory.devices());
    let holder = lookup::by_name(state, &new_name)?;
    let index = check::device(state, name)?;
    let own_name = &*devices[index].name;
    let Some(person) = state.people.of(own_name) else {
        return Err(check::refused(format!(
            "a person keeps her device through her id, and {own_name:?} has none; run `postern device identify {} ID` first",
            argument(own_name)
        )));
    };
    if let Some(other) = holder.filter(|it| *it != index) {
        return Err(check::refused(format!(
            "{new_name:?} means the device {:?} already",
            devices[other].name
        )));
    }
    check::new_name("new name", &new_name, devices.name_like(&new_name).filter(|it| *it != own_name))?;
    let renamed = Person { listed_as: new_name, ..person.clone() };
    let audit = call.audit(Verb::DeviceRename, describe(&renamed));
    let change =
        Change::Identify { people: vec![Proto(renamed.clone())], overrules: false, issue: call.issue() };
    call.log(vec![change, audit], move |call| {
        if call.state().people.of(&renamed.device).is_none_or(|it| it.listed_as != renamed.listed_as) {
            return Err(check::refused(
                "another request has just changed whose this device is; repeat this one",
            ));
        }
        call.spread(0..call.state().directory.partitions(), 1, |_| done(Response::Done))
    })
}
