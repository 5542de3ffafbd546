//! Finds the bundles that a phone has signed for, and that stayed on it when its owner got another.

use std::collections::BTreeSet;

use postern_wire::{BundleId, GrantId};

use super::Sender;
use super::bundles::copies_of;
use crate::directory::Directory;
use crate::records::{self, SentBundle};
use crate::{Result, State};

/// The name of each outgoing edge that follows a revoked one.
pub(crate) fn regrants(directory: &Directory) -> impl Iterator<Item = &str> {
    directory
        .edges()
        .filter(|edge| edge.follows.is_some())
        .filter_map(|edge| directory.recipient_of(edge.grant))
}

/// Of the bundles with these ids, or of all. One that has expired is of no more use to the new phone.
pub(crate) fn left_on(s: &mut Sender, ids: Option<&BTreeSet<BundleId>>) -> Result<Vec<(BundleId, String)>> {
    let bundles: Vec<SentBundle> = match ids {
        None => s.tx.records.all_sent_bundles()?,
        Some(ids) => {
            let find = |id: &BundleId| s.tx.records.find(&records::sent_bundles().id(&id.0)).transpose();
            ids.iter().filter_map(find).collect::<Result<_>>()?
        }
    };
    let (directory, passed, mut found) = (s.directory, s.passed(), Vec::new());
    // A grant can come ahead of the end of the one that it follows.
    let leads_elsewhere = |grant: &GrantId, phone| {
        let edge = directory.edge(*grant);
        edge.follows.is_some() && edge.recipient != phone && !directory.has_ended(*grant)
    };
    for sent in bundles.iter().filter(|it| it.dates.expires_at > passed) {
        for copy in copies_of(s.tx, sent.id())?.into_iter().filter(|it| it.state == State::Delivered) {
            if let Some(edge) = copy.placed_on.and_then(|grant| directory.find_edge(grant))
                && directory.grants_to(&copy.name).iter().any(|it| leads_elsewhere(it, edge.recipient))
            {
                found.push((sent.id(), copy.name));
            }
        }
    }
    Ok(found)
}
