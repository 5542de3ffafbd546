//! What a revocation's report says of one device, as a history records it.

use postern_admin::{DeviceAccount, EdgeAccount, Tally};
use serde::{Deserialize, Serialize};

use crate::{Event, Micros};

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Account {
    pub number: u64,
    pub device: String,
    /// Enough custodians testified, so that it counts every accepted bundle.
    pub vouched: bool,
    /// A relay that can no longer say may have handed something over.
    pub in_doubt: bool,
    /// It names all that it counts as read or maybe read.
    pub all_named: bool,
    /// One for each grant.
    pub edges: Vec<ReportedEdge>,
    /// The bundles that it names, each with its sender.
    pub bundles: Vec<[String; 2]>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReportedEdge {
    pub from: String,
    pub acknowledged: u64,
    pub maybe_handed: u64,
    pub unknown: u64,
    pub never_handed: u64,
    pub expired: u64,
}

impl Event {
    pub fn reported(at: Micros, number: u64, account: &DeviceAccount) -> Self {
        let edge = |EdgeAccount { from, tally, .. }: &EdgeAccount| {
            let Tally { acknowledged, maybe_handed, unknown, never_handed, expired } = *tally;
            ReportedEdge { from: from.clone(), acknowledged, maybe_handed, unknown, never_handed, expired }
        };
        let account = Account {
            number,
            device: account.name.clone(),
            vouched: account.vouched,
            in_doubt: account.doubt_until.is_some(),
            all_named: account.unnamed == 0,
            edges: account.edges.iter().map(edge).collect(),
            bundles: account.bundles.iter().map(|it| [it.id.to_string(), it.from.clone()]).collect(),
        };
        Self::Reported { at, account }
    }
}
