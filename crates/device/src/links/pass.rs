//! The pass that puts this device ahead of strangers at every relay.

use postern_wire::{LinkId, Network, Pass, Service, pb};

use super::route::Target;
use crate::transaction::Transaction;
use crate::{Result, records};

/// Only from a relay that has shown a fresh lease.
pub(super) fn keep(tx: &mut Transaction, welcome: &pb::Welcome) -> Result<()> {
    if Pass::parse(&welcome.pass).is_some()
        && tx.records.find(&records::pass())?.as_ref() != Some(&welcome.pass)
    {
        tx.records.put(&records::pass(), &welcome.pass)?;
    }
    Ok(())
}

/// Knocks if it can. A pass that cannot be read costs only the place in the queue.
pub(super) fn dial(tx: &mut Transaction, net: &mut dyn Network, target: &Target) -> LinkId {
    let pass = tx.records.find(&records::pass()).ok().flatten().and_then(|pass| Pass::parse(&pass));
    match pass.zip(target.key) {
        Some((pass, relay)) => {
            let knock = pass.knock(tx.me.id.0, relay, tx.entropy.bytes());
            net.dial_knocking(Service::Device, &target.address, relay, knock)
        }
        None => net.dial(Service::Device, &target.address, target.key),
    }
}
