//! The names of devices and missions that one request brings in.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use postern_admin::Error;
use postern_names::{Looks, name_key};
use postern_wire::Time;

use crate::leader::admin::missions::rules;
use crate::leader::admin::session::call::{Call, Outcome, when};
use crate::leader::admin::session::check;
use crate::leader::admin::session::import::import;
use crate::state::{Change, DeviceIndex, LOST_MISSION, NewDevice, Rows, State};

#[derive(Default)]
pub(crate) struct NewMissions {
    by_key: BTreeMap<String, Arc<str>>,
    looks: Looks,
}

impl NewMissions {
    /// The name as the state has it, or else as this request first gave it.
    pub(crate) fn spell(&mut self, state: &State, name: &str) -> Result<Arc<str>, Error> {
        let directory = &state.directory;
        if let Some(known) = directory.missions().by_name(name) {
            return Ok(directory.missions()[known].name.clone());
        }
        check::optional_name("mission", name)?;
        if let Some(first) = self.by_key.get(&*name_key(name)) {
            return Ok(first.clone());
        }
        check::new_name("mission", name, directory.missions().name_like(name).or(self.looks.alike(name)))?;
        let name = Arc::from(name);
        self.looks.insert(&name);
        self.by_key.insert(name_key(&name).into(), name.clone());
        Ok(name)
    }

    /// For a mission that is to get a member or a rule.
    pub(crate) fn open(&mut self, state: &State, name: &str) -> Result<Arc<str>, Error> {
        if name_key(name) == LOST_MISSION {
            return Err(check::bad_input(format!(
                "the mission {LOST_MISSION:?} is kept for devices whose own a restore has lost"
            )));
        }
        self.spell(state, name)
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = &str> {
        self.by_key.values().map(|name| &**name)
    }
}

/// Checks the new ones among the names once more, just before they are logged. No other request may bring in one that
/// looks alike for as long as the result is kept.
pub(crate) fn claim_missions<'a>(
    call: &mut Call,
    names: impl Iterator<Item = &'a Arc<str>>,
) -> Result<Arc<Looks>, Error> {
    let (directory, coming) = (&call.state().directory, &mut call.reign.coming_missions);
    coming.retain(|it| it.strong_count() > 0);
    let (others, mut own) = (Vec::from_iter(coming.iter().filter_map(Weak::upgrade)), Looks::default());
    // An import goes on being issued after its request, or its leader, is gone.
    let imported = LazyCell::new(|| {
        let (names, mut looks) = (directory.imports.coming_devices().map(|it| &it.mission), Looks::default());
        BTreeSet::from_iter(names).into_iter().for_each(|name| looks.insert(name));
        looks
    });
    let missions = directory.missions();
    for name in BTreeSet::from_iter(names).into_iter().filter(|it| missions.by_name(it).is_none()) {
        let alike = missions.name_like(name).or_else(|| others.iter().find_map(|it| it.alike(name)));
        let alike = alike.or_else(|| imported.alike(name));
        check::new_name("mission", name, alike)?;
        own.insert(name);
    }
    let own = Arc::new(own);
    coming.push(Arc::downgrade(&own));
    Ok(own)
}

#[derive(Default)]
pub(crate) struct Newcomers {
    pub devices: Vec<NewDevice>,
    looks: Looks,
    /// The state's devices that all of these were compared with.
    compared: Option<DeviceIndex>,
}

impl Newcomers {
    pub(crate) fn admit(&mut self, state: &State, new: NewDevice) -> Result<(), Error> {
        self.compared.get_or_insert(state.directory.devices().len() as DeviceIndex);
        check::new_name(
            "device's name",
            &new.name,
            state.directory.devices().name_like(&new.name).or(self.looks.alike(&new.name)),
        )?;
        self.looks.insert(&new.name);
        self.devices.push(new);
        Ok(())
    }

    /// Adds them and gives known devices their lost missions, with `audit`. Goes on with `then` once rules have granted their edges.
    pub(crate) fn issue(
        self,
        corrections: Vec<NewDevice>,
        invite_expiry: Time,
        audit: Vec<Change>,
        then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
    ) -> Outcome {
        let Self { mut devices, looks, compared } = self;
        devices.extend(corrections);
        let is_free = move |call: &mut Call| {
            let is_importing = || call.state().directory.imports.coming_devices().next().is_some();
            compared.is_none() || !(call.reign.is_naming() || is_importing())
        };
        when(is_free, move |call| {
            let (known, naming) = (call.state().directory.devices(), Arc::new(()));
            let first = known.len() as DeviceIndex;
            if let Some(compared) = compared {
                call.reign.begin_naming(&naming);
                for other in (compared..first).map(|index| &*known[index].name) {
                    looks
                        .alike(other)
                        .map_or(Ok(()), |own| check::new_name("device's name", own, Some(other)))?;
                }
            }
            // Only a rearrangement changes a zone, and another request may have added a name meanwhile.
            devices
                .iter_mut()
                .filter(|it| known.by_name(&it.name).is_some())
                .for_each(|it| it.zone = "".into());
            let claim = claim_missions(call, devices.iter().map(|it| &it.mission))?;
            import(
                call,
                devices,
                move |rows| Rows::Devices { invite_expiry, rows },
                audit,
                move |call| {
                    drop((naming, claim));
                    call.go_on();
                    let added = first..call.state().directory.devices().len() as DeviceIndex;
                    rules::await_grants(call, added.collect(), then)
                },
            )
        })
    }
}
