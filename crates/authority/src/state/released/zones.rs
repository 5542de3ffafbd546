//! The zones that a release before 0.6.0 has changed. No card names their authors, but the list of whom each entry of
//! the audit trail has touched does.

use std::collections::BTreeMap;

use postern_wire::pb;
use postern_wire::pb::author_dossier::Of;

use crate::proto::Proto;
use crate::state::{Act, Detail, DeviceIndex, Issue, Issued, Record, State, Verb};

/// The newest first, each with its index and how many devices it has added or corrected.
fn imports(state: &State) -> impl Iterator<Item = (u32, &Record, usize)> {
    state.audit.newest_first().filter_map(|(index, record)| match record.detail {
        Detail::MayHaveRezoned(count) if state.audit.words(index).revocation.is_none() => {
            Some((index, record, count))
        }
        _ => None,
    })
}

/// By the phones that hold the names.
pub(crate) fn authors(state: &State) -> BTreeMap<DeviceIndex, Issue> {
    let (devices, mut last) = (state.directory.devices(), BTreeMap::new());
    for (_, record, _) in imports(state) {
        let issue = record.issue(&state.operators);
        for device in state.touched.by(&state.operators, record, Issued::Corrections) {
            last.entry(devices.holder(device)).or_insert(issue);
        }
    }
    last.retain(|device, _| !devices[*device].zone.is_empty() && !state.has_author_of_zone(*device));
    last
}

/// A suspension of the act holds only for a zone whose card names it. And only a card outlasts a restore.
pub(crate) fn cards(state: &State, is_hit: impl Fn(&Issue) -> bool) -> Vec<Proto<pb::AuthorDossier>> {
    let own = authors(state).into_iter().filter(|it| is_hit(&it.1));
    own.map(|(device, issue)| card(state, device, state.act(issue))).collect()
}

pub(crate) fn card(state: &State, device: DeviceIndex, Act { key, at }: Act) -> Proto<pb::AuthorDossier> {
    Proto(pb::AuthorDossier {
        of: Some(Of::Zone(state.directory.devices()[device].name.to_string())),
        issue: Some(pb::Issue { issuer: key.to_bytes(), at: at.0 }),
    })
}

/// The devices with zones of which nothing says who gave them, and which have no card yet that says so.
pub(crate) fn without_author(state: &State) -> Vec<DeviceIndex> {
    let (devices, traced) = (state.directory.devices(), authors(state));
    let lacks_author = |it: &DeviceIndex| {
        !(devices[*it].zone.is_empty() || traced.contains_key(it) || state.has_author_of_zone(*it))
    };
    devices.name_holders().filter(lacks_author).collect()
}

/// The records of which a restore has lost whom they touched, with their indexes.
pub(crate) fn untraced(state: &State) -> impl Iterator<Item = (u32, &Record)> {
    imports(state).filter_map(|(index, record, count)| {
        let kinds: &[_] = match record.verb {
            Verb::DeviceSync => &[Issued::Corrections],
            _ => &[Issued::Corrections, Issued::Devices],
        };
        let touched = kinds.iter().flat_map(|it| state.touched.by(&state.operators, record, *it));
        (touched.count() < count).then_some((index, record))
    })
}
