//! The e-mail addresses in a roster, for whoever sends its invites out. They never reach the authority.

use std::collections::HashMap;

use postern_admin::DeviceInvite;
use postern_names::{id_key, name_key};

use super::Listed;

/// An address is empty where one person's rows differ in it, since an invite must not go to a guess.
#[derive(Debug, Default)]
pub struct Addresses {
    by_id: HashMap<String, String>,
    /// Only of the rows that have no id.
    by_name: HashMap<String, String>,
}

impl Addresses {
    pub(super) fn of(rows: &[Listed]) -> Self {
        let mut this = Self::default();
        for Listed { name, id, email, .. } in rows.iter().filter(|it| !it.email.is_empty()) {
            let entry = match id.is_empty() {
                true => this.by_name.entry(name_key(name).into()),
                false => this.by_id.entry(id_key(id)),
            };
            let known = entry.or_insert_with(|| email.clone());
            if !known.eq_ignore_ascii_case(email) {
                known.clear();
            }
        }
        this
    }

    pub fn add_to(&self, invites: &mut [DeviceInvite]) {
        for invite in invites {
            let by_id = invite.person.as_ref().and_then(|id| self.by_id.get(&id_key(id)));
            let found = by_id.or_else(|| self.by_name.get(&*name_key(&invite.name)));
            invite.email = found.filter(|it| !it.is_empty()).cloned();
        }
    }
}
