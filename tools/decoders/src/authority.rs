pub(crate) mod snapshot {
    use postern_authority::{Authority, Genesis, Snapshot};
    use postern_wire::{Entropy, SigningKey};

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        let (key, mut entropy) = (SigningKey::from_seed([1; 32]), Entropy::from_seed(1));
        let mut genesis = Genesis::new(&key, "first", key.public(), vec![], &mut entropy);
        genesis.partitions = 4;
        let authority = Authority::new(&genesis, key.public(), entropy).expect("a sound genesis");
        let mut bytes = Vec::new();
        authority.snapshot().write(&mut bytes).expect("memory takes it");
        macro_rules! released {
            ($($name:literal),*) => {
                vec![bytes, $(include_bytes!(concat!("../../../crates/authority/tests/samples/snapshot-", $name)).into()),*]
            };
        }
        released!("v1", "v2", "v3", "v4-set-back")
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        Snapshot::read(data).inspect_err(|error| assert!(!error.to_string().is_empty())).is_ok()
    }
}
