//! The network's secrets, and the signing key in use.

use postern_admin::{Attestable, Attested, NewSigner};
use postern_seal::NamesKey;
use postern_wire::{Hash, KeyRing, PassKey, PublicKey, Signable, SigningKey, Time, WireError, pb};
use serde::{Deserialize, Serialize};

use crate::Genesis;
use crate::proto::Proto;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct KeyRecords {
    root: PublicKey,
    names_key: [u8; 32],
    invite_key: [u8; 32],
    signer: NewSigner,
    cards: Vec<Proto<pb::Signed>>,
}

impl From<&Genesis> for KeyRecords {
    fn from(genesis: &Genesis) -> Self {
        let Genesis { root, names_key, invite_key, .. } = *genesis;
        Self { root, names_key, invite_key, signer: genesis.signer.clone(), cards: Vec::new() }
    }
}

/// A signing key that is announced, and not yet in use.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NextKey {
    pub signer: NewSigner,
    /// If it retires the key in use: the retirement's epoch, and the invite key that the root key derives for that.
    pub invite_key: Option<(u32, [u8; 32])>,
}

pub(crate) struct Keys {
    records: KeyRecords,
    ring: KeyRing,
    epoch: u32,
    key: SigningKey,
    pub names: NamesKey,
    /// Devices lack it, since a card tells more than they may know.
    pub dossiers: NamesKey,
    /// The epoch of the retirement that the invite key is for, or 0.
    pub(super) invite_epoch: u32,
    pub(super) next: Option<NextKey>,
}

impl Keys {
    pub(super) fn open(
        records: KeyRecords,
        invite_epoch: u32,
        next: Option<NextKey>,
    ) -> Result<Self, WireError> {
        let mut ring = KeyRing::new(records.root);
        for card in &records.cards {
            ring.add_signer(&card.0)?;
        }
        let (epoch, key) = records.signer.open(&mut ring)?;
        let dossiers = NamesKey::from_bytes(Hash::of(&[b"postern/1/dossiers", &records.invite_key]).0);
        Ok(Self {
            names: NamesKey::from_bytes(records.names_key),
            dossiers,
            records,
            ring,
            epoch,
            key,
            invite_epoch,
            next,
        })
    }

    /// The dossiers' key comes from the genesis, which every node has and no restore changes. A snapshot may
    /// have only a later invite key.
    pub(crate) fn keep_dossier_key(&mut self, earlier: &Self) {
        self.dossiers = earlier.dossiers.clone();
    }

    pub(super) fn records(&self) -> KeyRecords {
        KeyRecords {
            cards: self.ring.signers_after(0).into_iter().map(Proto).collect(),
            ..self.records.clone()
        }
    }

    pub(crate) fn ring(&self) -> &KeyRing {
        &self.ring
    }

    /// The epoch of the key in use. After a restore the ring may know later ones.
    pub(crate) fn epoch(&self) -> u32 {
        self.epoch
    }

    pub(crate) fn public(&self) -> PublicKey {
        self.key.public()
    }

    pub(crate) fn sign(&self, message: &impl Signable) -> pb::Signed {
        message.sign(self.ring.network(), self.epoch, &self.key)
    }

    /// The same payload under the key in use. Only for what is known to be the authority's own.
    pub(crate) fn sign_again<T: Signable>(&self, signed: &pb::Signed) -> pb::Signed {
        T::sign_payload(signed.payload.clone(), self.ring.network(), self.epoch, &self.key)
    }

    /// A signed record from the log, as relays will take it.
    pub(crate) fn renewed<T: Signable>(&self, logged: &pb::Signed) -> pb::Signed {
        if logged.signer == self.epoch { logged.clone() } else { self.sign_again::<T>(logged) }
    }

    /// The epoch of the latest key that the root key is known to have certified.
    pub(crate) fn newest(&self) -> u32 {
        self.ring.complete_through()
    }

    pub(crate) fn is_announcing(&self) -> bool {
        self.next.is_some()
    }

    /// Keys with a lower epoch are retired, or will be once the relays have everything under the key in use.
    pub(crate) fn outgoing_before(&self) -> u32 {
        self.invite_epoch.max(self.ring.oldest_signer())
    }

    /// Signs documents with the key in use, on any thread.
    pub(crate) fn attester<T: Attestable>(&self) -> impl FnOnce(&T) -> Attested<T> + Send + use<T> {
        let (network, key) = (self.ring.network(), SigningKey::from_seed(*self.key.seed()));
        let is_own = |signed: &pb::Signed| {
            pb::SignerCard::unverified(signed).is_ok_and(|card| card.key == key.public().0[..])
        };
        let card = self.ring.signers_after(self.epoch - 1).into_iter().find(is_own);
        let card = card.expect("the key in use came with its card");
        move |document| Attested::by_signer(document, network, &key, &card)
    }

    /// Derived, so that a repeated request gets the same invite, and a new expiry voids the old one.
    pub(crate) fn invite_secret(&self, subject: [u8; 16], expires_at: Time) -> [u8; 32] {
        Hash::of(&[b"postern/1/invite", &self.records.invite_key, &subject, &expires_at.0.to_be_bytes()]).0
    }

    /// Opens the requests that relays keep. It follows from the genesis alone, so no restore and no rotation changes it.
    pub(crate) fn request_reader(&self) -> SigningKey {
        SigningKey::from_seed(Hash::of(&[b"postern/1/request-reader", self.dossiers.as_bytes()]).0)
    }

    /// A seized relay knows it, so each relay's revocation changes it.
    pub(crate) fn pass_key(&self, revoked_relays: usize) -> PassKey {
        PassKey::derive(&self.records.invite_key, revoked_relays as u64)
    }

    /// What is common to devices' and relays' invites.
    pub(crate) fn invite(&self, subject: [u8; 16], expires_at: Time) -> pb::Invite {
        pb::Invite {
            root_key: self.ring.root().to_bytes(),
            subject: subject.to_vec().into(),
            secret: self.invite_secret(subject, expires_at).to_vec().into(),
            ..Default::default()
        }
    }

    /// The enrolment's key, if the subject's invite signed for it and it is safe to use.
    pub(crate) fn enrolled_key(
        &self,
        signed: &pb::Signed,
        subject: [u8; 16],
        expires_at: Time,
    ) -> Option<PublicKey> {
        let invite = SigningKey::from_seed(self.invite_secret(subject, expires_at)).public();
        let enrolment = pb::Enrolment::verify(signed, self.ring.network(), &invite).ok()?;
        PublicKey::parse(&enrolment.signing_key)
            .ok()
            .filter(|key| enrolment.subject == subject[..] && key.is_strong())
    }

    /// Whether the key is the next one, or the newest one where a restore has left only its card.
    pub(crate) fn may_rotate_to(&self, signer: &NewSigner) -> bool {
        let (mut ring, newest) = (self.ring.clone(), self.newest());
        signer.open(&mut ring).is_ok_and(|(epoch, _)| {
            let is_known = ring.signer_count() == self.ring.signer_count();
            epoch == newest + 1 || (epoch == newest && is_known && epoch > self.epoch)
        })
    }

    pub(super) fn announce(&mut self, next: &NextKey) {
        if !self.is_announcing()
            && self.may_rotate_to(&next.signer)
            && next.signer.open(&mut self.ring).is_ok()
        {
            self.next = Some(next.clone());
        }
    }

    pub(super) fn use_next(&mut self) {
        let Some(NextKey { signer, invite_key }) = self.next.take() else { return };
        self.sign_with(&signer);
        // Whoever had the old signing key could derive invites too. This voids all that are open.
        if let Some((epoch, key)) = invite_key {
            self.set_invite_key(epoch, key);
        }
    }

    pub(super) fn sign_with(&mut self, signer: &NewSigner) {
        if let Ok((epoch, key)) = signer.open(&mut self.ring) {
            (self.epoch, self.key, self.records.signer) = (epoch, key, signer.clone());
        }
    }

    pub(super) fn retire_before(&mut self, epoch: u32) {
        self.ring.retire_before(epoch);
    }

    pub(super) fn seed(&self) -> &[u8; 32] {
        self.key.seed()
    }

    pub(super) fn set_invite_key(&mut self, epoch: u32, key: [u8; 32]) {
        (self.invite_epoch, self.records.invite_key) = (epoch, key);
    }

    pub(super) fn adopt(&mut self, card: &pb::Signed) {
        _ = self.ring.add_signer(card);
    }
}
