//! The zones that a release before 0.6.0 has changed. No card names their authors, but the record of whom each entry of
//! the audit trail has touched does.

use std::collections::BTreeMap;

use postern_admin::AuditEntry;
use postern_wire::pb;
use postern_wire::pb::author_dossier::Of;

use crate::leader::admin::audit::is_exact;
use crate::proto::Proto;
use crate::state::{Act, DeviceIndex, Issue, Issued, State};

/// The newest first, each with how many devices it has added or corrected.
fn imports(state: &State) -> impl Iterator<Item = (&AuditEntry, usize)> {
    let all = state.audit.newest_first().map(|it| it.1);
    all.filter(|it| matches!(&*it.action, "device import" | "device sync") && !is_exact(it)).filter_map(
        |entry| {
            let (count, noun) = entry.subject.split_once(' ')?;
            let may_be_zones = entry.revocation.is_none()
                && ["device:", "devices:", "new zone"].iter().any(|it| noun.starts_with(it));
            Some((entry, count.replace(',', "").parse().ok().filter(|_| may_be_zones)?))
        },
    )
}

fn touched<'a>(state: &'a State, entry: &'a AuditEntry, issued: Issued) -> impl Iterator<Item = DeviceIndex> {
    state.touched.by(&state.operators, (&entry.operator, entry.at), issued)
}

/// By the phones that hold the names.
pub(super) fn authors(state: &State) -> BTreeMap<DeviceIndex, Issue> {
    let (devices, mut last) = (state.directory.devices(), BTreeMap::new());
    for (entry, _) in imports(state) {
        let issue = state.issue_of_entry(entry);
        for device in touched(state, entry, Issued::Corrections) {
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

pub(super) fn card(state: &State, device: DeviceIndex, Act { key, at }: Act) -> Proto<pb::AuthorDossier> {
    Proto(pb::AuthorDossier {
        of: Some(Of::Zone(state.directory.devices()[device].name.to_string())),
        issue: Some(pb::Issue { issuer: key.to_bytes(), at: at.0 }),
    })
}

/// The devices with zones of which nothing says who gave them, and which have no card yet that says so.
pub(super) fn without_author(state: &State) -> Vec<DeviceIndex> {
    let (devices, traced) = (state.directory.devices(), authors(state));
    let lacks_author = |it: &DeviceIndex| {
        !(devices[*it].zone.is_empty() || traced.contains_key(it) || state.has_author_of_zone(*it))
    };
    devices.name_holders().filter(lacks_author).collect()
}

/// The entries of which a restore has lost whom they touched.
pub(super) fn untraced(state: &State) -> impl Iterator<Item = &AuditEntry> {
    imports(state).filter_map(|(entry, count)| {
        let kinds: &[_] = match &*entry.action {
            "device sync" => &[Issued::Corrections],
            _ => &[Issued::Corrections, Issued::Devices],
        };
        (kinds.iter().flat_map(|it| touched(state, entry, *it)).count() < count).then_some(entry)
    })
}
