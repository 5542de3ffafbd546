//! Fetches a bundle again that the store has lost before it was signed for, as can happen with failover on.
//!
//! A notice in its place would be confirmed, and the receipt would free a whole copy. So the inbox waits there, and a new
//! link brings the bundle as a duplicate. Only if relays no longer give it out does it become a notice.

use bytes::Bytes;
use postern_wire::Header;

use super::Inbox;
use super::acknowledge::held_under;
use super::items::damage_notice;
use super::order::bundle_item;
use crate::Result;
use crate::directory::Directory;
use crate::records::{self, InboxItem, Label};
use crate::transaction::Transaction;

impl Inbox {
    pub(crate) fn load_lost(&mut self, lost: Option<(u64, Label)>) {
        self.lost = lost;
    }

    pub(crate) fn has_lost(&self) -> bool {
        self.lost.is_some()
    }

    pub(crate) fn note_lost(&mut self, tx: &mut Transaction, lost: (u64, Label)) -> Result<()> {
        tx.records.put(&records::lost_item(), self.lost.insert(lost))
    }

    pub(super) fn is_lost(&self, directory: &Directory, header: &Header) -> bool {
        self.lost.as_ref().is_some_and(|(_, label)| {
            label.id == header.bundle() && directory.sender_of(header.grant) == Some(&label.from)
        })
    }

    pub(super) fn regain(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        header: &Header,
        payload: Bytes,
    ) -> Result<()> {
        let Some((number, label)) = self.take_lost(tx)? else { return Ok(()) };
        let bundle = bundle_item(tx, directory, header, payload, label.late)?;
        self.replace(tx, bundle(number))
    }

    /// For when relays have sent all that they will. The receipt then does not call it delivered.
    pub(crate) fn give_up_lost(&mut self, tx: &mut Transaction) -> Result<()> {
        let Some((number, label)) = self.take_lost(tx)? else { return Ok(()) };
        for header in held_under(tx, number)?.iter().filter(|header| header.bundle() == label.id) {
            self.disown(tx, header)?;
        }
        self.replace(tx, damage_notice(number, Some(label)))
    }

    pub(super) fn take_lost(&mut self, tx: &mut Transaction) -> Result<Option<(u64, Label)>> {
        if self.has_lost() {
            tx.records.delete(&records::lost_item())?;
        }
        Ok(self.lost.take())
    }

    fn replace(&mut self, tx: &mut Transaction, item: InboxItem) -> Result<()> {
        tx.needs_scrub = true;
        tx.records.put(&records::inbox().number(item.number()), &item)
    }
}
