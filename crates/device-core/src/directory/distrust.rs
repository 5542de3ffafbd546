//! Takes a bulletin, and stops relying on the keys and relays that it names.

use bytes::Bytes;
use postern_wire::{Message, Signable, pb};

use super::Directory;
use crate::records::{self, Records};
use crate::{Error, Result};

impl Directory {
    pub(crate) fn take_bulletin(&mut self, records: &mut Records, welcome: &pb::Welcome) -> Result<()> {
        for signer in &welcome.signers {
            if self.keys.add_signer(signer) == Ok(true) {
                self.known_mut().signers.push(signer.encode_to_vec().into());
            }
        }
        let Some(signed) = &welcome.bulletin else { return Ok(()) };
        let Ok(Some(bulletin)) = self.keys.take_bulletin(signed, &self.bulletin) else { return Ok(()) };
        let oldest_signer = self.bulletin.oldest_signer.max(1);
        let revokes_relay =
            bulletin.revoked_relay_keys.iter().any(|key| !self.bulletin.revoked_relay_keys.contains(key));
        self.known_mut().bulletin = bulletin.encode_to_vec().into();
        self.bulletin = pb::Bulletin::decode(self.known.bulletin.clone()).map_err(Error::damaged)?;
        if bulletin.oldest_signer > oldest_signer {
            self.keep_retirement(records, signed)?;
            self.doubt_papers();
        }
        // Nobody signs how far the directory goes, so a seized relay may have left papers out. It also wrote the
        // list of relays that the device has met, and may have taken itself off that.
        if revokes_relay {
            self.known_mut().directory = 0;
        }
        Ok(())
    }

    /// Whether the Welcome shows that its relay has missed a retirement of which this device knows.
    pub(crate) fn can_tell_of_retirement(&self, welcome: &pb::Welcome) -> bool {
        let bulletin = welcome.bulletin.as_ref().and_then(|it| pb::Bulletin::unverified(it).ok());
        let checkpoint = welcome.lease.as_ref().and_then(|lease| lease.checkpoint.as_ref());
        self.retirement.is_some()
            && (bulletin.is_some_and(|it| it.oldest_signer < self.oldest_signer())
                || checkpoint.is_none_or(|it| self.is_retired_signer(it.signer)))
    }

    fn keep_retirement(&mut self, records: &mut Records, bulletin: &pb::Signed) -> Result<()> {
        let mut signers = self.keys.signers_after(bulletin.signer - 1);
        signers
            .retain(|card| pb::SignerCard::unverified(card).is_ok_and(|card| card.epoch == bulletin.signer));
        let stored =
            Bytes::from(pb::Retirement { signers, bulletin: Some(bulletin.clone()) }.encode_to_vec());
        records.put(&records::retirement(), &stored)?;
        self.retirement = Some(pb::Retirement::decode(stored).map_err(Error::damaged)?);
        Ok(())
    }

    /// Any of them may be forged, with a number that no genuine one would reach. With the number 0 each gives way
    /// to the next that comes, and until then nothing is sealed to a key or believed under it.
    fn doubt_papers(&mut self) {
        self.known_mut().directory = 0;
        for grant in self.edges().map(|edge| edge.grant).collect::<Vec<_>>() {
            self.edges.get_mut(grant).number = 0;
        }
        self.peers.values_mut().for_each(|peer| (peer.number, peer.keys) = (0, None));
        self.changed_peers.extend(self.peers.keys());
    }
}
