//! Only what was sealed opens, and as what it was.

pub(crate) mod body {
    use postern_seal::PayloadKey;
    use postern_wire::limits::CHUNK_PLAIN_BYTES;
    use postern_wire::{ENVELOPE_VERSION, Entropy};

    static PAYLOAD: [u8; CHUNK_PLAIN_BYTES + 9] = [7; _];

    fn sealed() -> (PayloadKey, bytes::Bytes) {
        PayloadKey::seal(&PAYLOAD, &mut Entropy::from_seed(1))
    }

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        vec![sealed().1.into()]
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let (key, body) = sealed();
        let opened = key.open(ENVELOPE_VERSION, data).ok().map(|(_, payload)| payload);
        assert_eq!(opened.as_deref(), (body == data).then_some(&PAYLOAD[..]));
        opened.is_some()
    }
}

pub(crate) mod name {
    use postern_seal::NamesKey;
    use postern_wire::DeviceId;

    const DEVICE: DeviceId = DeviceId([1; 16]);
    const NAME: &str = "médecin-7";

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        vec![NamesKey::from_bytes([2; 32]).seal(DEVICE, NAME).into()]
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let opened = NamesKey::from_bytes([2; 32]).open(DEVICE, data).ok();
        assert_eq!(opened.as_deref(), (samples()[0] == data).then_some(NAME));
        opened.is_some()
    }
}

pub(crate) mod backup_key {
    use postern_seal::PayloadKey;
    use postern_wire::SigningKey;

    const KEY: [u8; 32] = [3; 32];
    const READER: [u8; 32] = [4; 32];

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        vec![PayloadKey::from_bytes(KEY).wrap_for_backup(SigningKey::from_seed(READER).public()).unwrap()]
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let opened = PayloadKey::unwrap_from_backup(data, &SigningKey::from_seed(READER));
        opened.inspect(|key| assert_eq!(*key.as_bytes(), KEY)).is_ok()
    }
}
