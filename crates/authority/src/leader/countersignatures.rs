use postern_wire::{Statement, are_most, pb};

use crate::state::State;

/// What the nodes have answered to one statement.
pub(super) struct Countersignatures {
    statement: Statement,
    signatures: Vec<pb::Countersignature>,
}

impl Countersignatures {
    pub(super) fn new(statement: Statement) -> Self {
        Self { statement, signatures: Vec::new() }
    }

    pub(super) fn statement(&self) -> Statement {
        self.statement
    }

    /// A faulty node must not spoil what the others have signed.
    pub(super) fn hear(&mut self, state: &State, statement: Statement, by: &pb::Countersignature) {
        if statement == self.statement
            && self.signatures.iter().all(|known| known.key != by.key)
            && state.meets(by.floor())
            && statement.is_signed(by, state.keys.ring().network())
        {
            self.signatures.push(by.clone());
        }
    }

    /// The signatures, if they are those of most of these nodes.
    pub(super) fn of_most(&self, nodes: &[pb::Contact]) -> Option<Vec<pb::Countersignature>> {
        are_most(nodes, |key| self.signatures.iter().any(|by| by.key == key)).then(|| self.signatures.clone())
    }
}
