//! A device's own keys, and how an invite becomes them.

use bytes::Bytes;
use postern_seal::{NamesKey, Opener, Sealer, SealingKey};
use postern_wire::{
    DEVICE_VERSION, DeviceId, Entropy, Hash, Message, NetworkId, PublicKey, SUITE, Signable, SigningKey, pb,
};

use crate::records::{self, Identity, Records};
use crate::rescue::keys::Spare;
use crate::{Error, Result};

/// The stored [`Identity`], ready for use.
pub(crate) struct Me {
    pub id: DeviceId,
    pub network: NetworkId,
    pub signing: SigningKey,
    pub sealing: SealingKey,
    pub sealer: Sealer,
    pub opener: Opener,
    pub names: NamesKey,
    pub enrolment: Bytes,
    /// From the invite.
    pub addresses: Vec<String>,
    signing_seed: [u8; 32],
}

impl Me {
    pub(crate) fn new(identity: Identity) -> Self {
        let (network, signing) = (identity.root.network(), SigningKey::from_seed(identity.signing_seed));
        let sealing = SealingKey::from_bytes(identity.sealing_key);
        Self {
            id: identity.id,
            network,
            sealer: Sealer::new(network, signing.clone()),
            opener: Opener::new(network, sealing.clone()),
            signing,
            sealing,
            names: NamesKey::from_bytes(identity.names_key),
            enrolment: identity.enrolment,
            addresses: identity.addresses,
            signing_seed: identity.signing_seed,
        }
    }

    /// Stands for the application's text in a record's key, which an encrypted store leaves readable.
    pub(crate) fn blind(&self, text: &str) -> Hash {
        Hash::of(&[b"postern/1/store-key\0", &self.signing_seed, text.as_bytes()])
    }

    /// Every copy of this device has it.
    pub(crate) fn slips_key(&self) -> NamesKey {
        NamesKey::from_bytes(Hash::of(&[b"postern/1/slips\0", &self.signing_seed]).0)
    }

    /// What every copy of this device seals an order with these terms under. Nothing in the store stands for it.
    pub(crate) fn order_secret(&self, terms: &[u8]) -> Hash {
        Hash::of(&[b"postern/1/ticket-secret\0", &self.signing_seed, terms])
    }
}

/// Makes the device's keys, unless an earlier attempt has.
pub(crate) fn enrol(records: &mut Records, invite: &pb::Invite, entropy: &mut Entropy) -> Result<()> {
    let parsed = || {
        let names = NamesKey::parse(&invite.names_key).ok().filter(|_| !invite.addresses.is_empty())?;
        let root = PublicKey::parse(&invite.root_key).ok()?;
        Some((root, DeviceId::parse(&invite.subject).ok()?, invite.key().ok()?, names))
    };
    let (root, id, invite_key, names) =
        parsed().ok_or(Error::BadInput("this is not a whole invite for a device"))?;
    records.0.begin()?;
    let earlier = records.find(&records::identity())?;
    if records.find(&records::known())?.is_some_and(|known| known.card.is_some()) {
        let same = earlier.is_some_and(|earlier| (earlier.root, earlier.id) == (root, id));
        return if same { records.0.commit() } else { Err(Error::AlreadyJoined) };
    }
    if earlier.is_none() {
        if let Some(Spare { identity, .. }) = Spare::read(records)? {
            return if (identity.root, identity.id) == (root, id) {
                records.0.commit()
            } else {
                Err(Error::AlreadyJoined)
            };
        }
        records.put(&records::format(), &records::FORMAT)?;
        records.0.renew_identity();
        records.put(&records::orphan_search(), &records::OrphanSearch::of_new_store(records.0.identity()))?;
    }
    // The authority may have taken the earlier keys, with its reply lost on the way. Another device must not share them.
    let (signing_seed, sealing_key) =
        earlier.filter(|earlier| (earlier.root, earlier.id) == (root, id)).map_or_else(
            || (entropy.bytes(), entropy.bytes()),
            |earlier| (earlier.signing_seed, earlier.sealing_key),
        );
    let enrolment = pb::Enrolment {
        subject: id.to_bytes(),
        signing_key: SigningKey::from_seed(signing_seed).public().to_bytes(),
        sealing_key: SealingKey::from_bytes(sealing_key).public().0.to_vec().into(),
        suite: SUITE.into(),
        reads: DEVICE_VERSION,
    };
    let identity = Identity {
        root,
        id,
        signing_seed,
        sealing_key,
        names_key: *names.as_bytes(),
        enrolment: enrolment.sign(root.network(), 0, &invite_key).encode_to_vec().into(),
        addresses: invite.addresses.clone(),
    };
    records.put(&records::identity(), &identity)?;
    records.delete(&records::known())?;
    records.delete(&records::retirement())?;
    records.0.commit()
}
