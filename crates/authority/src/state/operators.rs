use std::collections::BTreeMap;

use postern_admin::Role;
use postern_names::is_same_name;
use postern_wire::{OperatorId, PublicKey, Time};
use serde::{Deserialize, Serialize};

use super::table::Table;

pub(crate) type OperatorIndex = u32;
/// The root key is an admin that cannot be revoked, so that a stolen admin key cannot lock the others out.
pub(crate) const ROOT_OPERATOR: OperatorIndex = 0;
/// The issuer of what was recovered from relays, if the log has lost it, and of what the authority does by itself.
pub(crate) const UNKNOWN_OPERATOR: OperatorIndex = u32::MAX;
const UNKNOWN_NAME: &str = "(unknown)";
/// Of an operator who is known only by id. It is of small order, so no caller is let in with it.
const NO_KEY: PublicKey = PublicKey([0; 32]);

/// Who did it, and when.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Issue {
    pub by: OperatorIndex,
    pub at: Time,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Operator {
    pub name: String,
    pub key: PublicKey,
    pub role: Role,
    pub expires_at: Option<Time>,
    pub added_by: OperatorIndex,
    pub revoked: Option<u64>,
}

impl Operator {
    pub(crate) fn id(&self) -> OperatorId {
        self.key.operator_id()
    }

    pub(crate) fn is_valid(&self, now: Time) -> bool {
        self.revoked.is_none() && self.expires_at.is_none_or(|expiry| now < expiry)
    }
}

/// The missions of each operator who is limited to some.
pub(super) type Limits = BTreeMap<OperatorIndex, Vec<String>>;

/// A name may pass to a new key once the old one is revoked. A key is never used twice.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Operators {
    pub all: Table<Operator>,
    ids: Table<OperatorId>,
    /// Version 1 had none, so they are stored apart.
    #[serde(skip)]
    pub(super) limits: Limits,
}

impl Operators {
    /// All but those who are known only by id.
    pub(crate) fn known(&self) -> impl Iterator<Item = (OperatorIndex, &Operator)> {
        self.all.indexed().filter(|(index, _)| self.is_known(*index))
    }

    pub(crate) fn is_known(&self, index: OperatorIndex) -> bool {
        index != UNKNOWN_OPERATOR && self.all[index].key != NO_KEY
    }

    pub(crate) fn by_key(&self, key: PublicKey) -> Option<OperatorIndex> {
        self.known().find(|(_, operator)| operator.key == key).map(|(index, _)| index)
    }

    pub(crate) fn by_id(&self, id: &[u8]) -> OperatorIndex {
        self.ids.indexed().find(|(_, known)| known.0 == id).map_or(UNKNOWN_OPERATOR, |(index, _)| index)
    }

    /// Empty unless the operator is limited to some.
    pub(crate) fn missions(&self, index: OperatorIndex) -> &[String] {
        self.limits.get(&index).map_or(&[], Vec::as_slice)
    }

    /// The oldest first. Release 0.1.0 kept `kim` and `Kim` apart, so an exact match excludes others.
    pub(crate) fn named(&self, name: &str) -> Vec<OperatorIndex> {
        let is_exact = self.known().any(|(_, operator)| operator.name == name);
        let is_named = |other: &str| if is_exact { other == name } else { is_same_name(other, name) };
        self.known().filter(|(_, operator)| is_named(&operator.name)).map(|(index, _)| index).collect()
    }

    pub(crate) fn name(&self, index: OperatorIndex) -> &str {
        if index == UNKNOWN_OPERATOR { UNKNOWN_NAME } else { &self.all[index].name }
    }

    pub(crate) fn name_of(&self, key: PublicKey) -> &str {
        self.name(self.by_key(key).unwrap_or(UNKNOWN_OPERATOR))
    }

    pub(super) fn has_index(&self, index: OperatorIndex) -> bool {
        index == UNKNOWN_OPERATOR || (index as usize) < self.ids.len()
    }

    pub(crate) fn id(&self, index: OperatorIndex) -> OperatorId {
        if index == UNKNOWN_OPERATOR { OperatorId::default() } else { self.ids[index] }
    }

    pub(super) fn set(&mut self, operator: &Operator, missions: &[String]) -> OperatorIndex {
        let index = self.reserve(&operator.id().0);
        self.limits.insert(index, missions.to_vec());
        if self.is_known(index) {
            (self.all[index].role, self.all[index].expires_at) = (operator.role, operator.expires_at);
        } else {
            self.all[index] = Operator { revoked: self.all[index].revoked, ..operator.clone() };
        }
        index
    }

    /// Finds an operator, or keeps a place for one whom a restore has lost. What they issued, and their
    /// revocation, are then theirs when they come back.
    pub(super) fn reserve(&mut self, id: &[u8]) -> OperatorIndex {
        let index = self.by_id(id);
        let id = OperatorId::parse(id).unwrap_or_default();
        if index != UNKNOWN_OPERATOR || id == OperatorId::default() {
            return index;
        }
        self.ids.push(id);
        self.all.push(Operator {
            name: UNKNOWN_NAME.into(),
            key: NO_KEY,
            role: Role::Viewer,
            expires_at: Some(Time(0)),
            added_by: UNKNOWN_OPERATOR,
            revoked: None,
        })
    }

    pub(super) fn forget_revocation(&mut self, id: OperatorId) {
        let index = self.by_id(&id.0);
        if index != UNKNOWN_OPERATOR {
            self.all[index].revoked = None;
        }
    }

    pub(super) fn revoke(&mut self, id: OperatorId, number: u64) {
        let index = self.by_id(&id.0);
        if ![UNKNOWN_OPERATOR, ROOT_OPERATOR].contains(&index) {
            self.all[index].revoked.get_or_insert(number);
        }
    }

    /// Release 0.3.0 let an admin revoke the root key.
    pub(super) fn reinstate_root(&mut self) {
        if self.all.len() > 0 {
            self.all[ROOT_OPERATOR].revoked = None;
        }
    }
}
