//! What keeps the desk from its work. Every page shows it, since a quiet desk must not pass for a quiet field.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use serde::Serialize;

use crate::lock;
use crate::signal::Signal;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Trouble {
    /// No report can be read or stored.
    Receiving,
    /// The gateway may lack some mail.
    Delayed,
    Sending,
    Stopping,
    Following,
    Files,
    Confirming,
    Contacts,
    Erasing,
    Standby,
    Damaged,
}

pub(crate) struct Health {
    causes: Mutex<BTreeMap<Trouble, String>>,
    news: Arc<Signal>,
}

impl Health {
    pub(crate) fn new(news: Arc<Signal>) -> Self {
        Self { causes: Mutex::default(), news }
    }

    pub(crate) fn note(&self, trouble: Trouble, cause: Option<String>) {
        let mut causes = lock(&self.causes);
        if causes.get(&trouble) == cause.as_ref() {
            return;
        }
        if let Some(cause) = cause {
            tracing::warn!(?trouble, ?cause, "the desk has a trouble");
            causes.insert(trouble, cause);
        } else {
            tracing::info!(?trouble, "a trouble is over");
            causes.remove(&trouble);
        }
        self.news.raise();
    }

    pub(crate) fn causes(&self) -> BTreeMap<Trouble, String> {
        lock(&self.causes).clone()
    }
}
