//! What a revocation's report says of one device, as a history records it.

use serde::{Deserialize, Serialize};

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
