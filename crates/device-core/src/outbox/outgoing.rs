//! Checks what the application asks to send.

use std::borrow::Cow;
use std::collections::BTreeSet;

use postern_names::name_key;
use postern_wire::limits::{PAYLOAD_BYTES_MAX, RECIPIENTS_MAX, VALIDITY_MAX};

use crate::{Error, Outgoing, Reason, Result};

impl Outgoing<'_> {
    pub(crate) fn check(&self) -> Result<()> {
        Err(if self.payload.len() > PAYLOAD_BYTES_MAX {
            Error::Limit(Reason::PayloadTooLarge)
        } else if self.to.len() > RECIPIENTS_MAX && self.name_keys().len() > RECIPIENTS_MAX {
            Error::Limit(Reason::TooManyRecipients)
        } else if self.valid_for > VALIDITY_MAX {
            Error::Limit(Reason::ValidityTooLong)
        } else if self.valid_for.as_millis() == 0 {
            Error::BadInput("a bundle must be valid for at least a millisecond")
        } else if self.to.is_empty() || self.to.iter().any(String::is_empty) {
            Error::BadInput("a bundle needs a recipient's name")
        } else {
            return Ok(());
        })
    }

    pub(super) fn name_keys(&self) -> BTreeSet<Cow<'_, str>> {
        self.to.iter().map(|name| name_key(name)).collect()
    }
}
