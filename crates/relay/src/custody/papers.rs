//! Signed objects that are not part of the directory. With them a relay is the authority's witness.

use std::collections::BTreeMap;

use postern_store::{Location, Store};
use postern_wire::pb;

use super::record::{Paper, PaperKind};

/// By kind and number. Kinds of which only the newest is kept have the number 0.
#[derive(Default)]
pub(crate) struct Papers(BTreeMap<(PaperKind, u64), Paper>);

impl Papers {
    pub(crate) fn save(&mut self, store: &mut Store, kind: PaperKind, number: u64, signed: &pb::Signed) {
        let paper = Paper::write(store, kind, signed);
        self.put(store, kind, number, paper);
    }

    pub(super) fn put(&mut self, store: &mut Store, kind: PaperKind, number: u64, paper: Paper) {
        if let Some(old) = self.0.insert((kind, number), paper) {
            store.free(old.at);
        }
    }

    pub(crate) fn forget(&mut self, store: &mut Store, kind: PaperKind) {
        self.0
            .extract_if((kind, 0)..=(kind, u64::MAX), |_, _| true)
            .for_each(|(_, paper)| store.free(paper.at));
    }

    pub(crate) fn all(&self, kind: PaperKind) -> impl Iterator<Item = pb::Signed> {
        self.0.range((kind, 0)..=(kind, u64::MAX)).map(|(_, paper)| paper.signed())
    }

    pub(crate) fn newest(&self, kind: PaperKind) -> Option<pb::Signed> {
        self.0.get(&(kind, 0)).map(Paper::signed)
    }

    pub(super) fn rewrite_if(&mut self, store: &mut Store, picked: &dyn Fn(Location) -> bool) {
        for ((kind, _), paper) in self.0.iter_mut().filter(|(_, paper)| picked(paper.at)) {
            paper.rewrite(store, *kind);
        }
    }
}
