//! Fuzzes three whole relays with devices' frames, on the rig of the relay's own tests.

#![no_main]
#![allow(dead_code)]

#[path = "../crates/relay/tests/logic/authority.rs"]
mod authority;
#[path = "../crates/relay/tests/logic/mangled.rs"]
mod mangled;
#[path = "../crates/relay/tests/logic/rig.rs"]
mod rig;

libfuzzer_sys::fuzz_target!(
    init: std::fs::write("corpus/relay/script", mangled::script()).expect("fuzz/run makes the folder"),
    |data: &[u8]| {
        mangled::play(data);
    }
);
