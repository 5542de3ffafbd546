use postern_wire::{KnownNodes, PublicKey, RelayId, Signable, WireError, pb};

/// Who a relay is, and whom it trusts. It outlives the relay's disk.
#[derive(Debug, Clone)]
pub struct Identity {
    pub id: RelayId,
    /// Its TLS key.
    pub key: PublicKey,
    pub root: PublicKey,
    /// The authority's nodes when the relay was invited. The placement names the present ones.
    pub authorities: Vec<pb::Contact>,
    /// See [`pb::Invite::nodes()`].
    pub invited_by: Option<KnownNodes>,
    /// What [`crate::Relay::known_nodes`] last said.
    pub known_nodes: Option<KnownNodes>,
    pub enrolment: pb::Signed,
    /// The port that it listens on, or 0. It is only reported, to explain why peers cannot reach it.
    pub port: u16,
}

impl Identity {
    pub fn from_invite(invite: &pb::Invite, key: PublicKey) -> Result<Self, WireError> {
        if invite.authorities.is_empty() {
            return Err(WireError::Malformed("relay invite"));
        }
        let root = PublicKey::parse(&invite.root_key)?;
        let enrolment = pb::Enrolment {
            subject: invite.subject.clone(),
            signing_key: key.to_bytes(),
            ..Default::default()
        };
        Ok(Self {
            id: RelayId::parse(&invite.subject)?,
            key,
            root,
            authorities: invite.authorities.clone(),
            invited_by: invite.nodes(),
            known_nodes: None,
            enrolment: enrolment.sign(root.network(), 0, &invite.key()?),
            port: 0,
        })
    }
}
