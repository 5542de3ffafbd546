//! A sender's signed word that all ancestors of a position were accepted. It does for a bundle that has left already
//! what the mark does in a header.

use crate::{NetworkId, PublicKey, SigningKey, pb};

const KIND: &str = "acceptance";

impl pb::Acceptance {
    pub fn signed(self, network: NetworkId, sender: &SigningKey) -> Self {
        Self { signature: sender.sign_as(KIND, network, &[&self.content()]).to_vec().into(), ..self }
    }

    pub fn is_signed_by(&self, network: NetworkId, sender: &PublicKey) -> bool {
        sender.verifies_as(KIND, network, &[&self.content()], &self.signature)
    }

    fn content(&self) -> Vec<u8> {
        [&self.grant[..], &self.run.to_be_bytes(), &self.seq.to_be_bytes()].concat()
    }
}
