use bytes::Bytes;
use postern_wire::Message;
use serde::{Deserialize, Serialize};

/// Stores a protobuf message in its own encoding.
#[derive(Debug, Clone, Default)]
pub(crate) struct Proto<M>(pub M);

impl<M: Message> Serialize for Proto<M> {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.0.encode_to_vec())
    }
}

impl<'de, M: Message + Default> Deserialize<'de> for Proto<M> {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        M::decode(Bytes::deserialize(from)?).map(Self).map_err(serde::de::Error::custom)
    }
}
