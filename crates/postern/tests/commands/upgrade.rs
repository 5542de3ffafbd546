//! Networks of the earlier releases are upgraded: the last one's live, which `tools/build-releases` builds, and those of
//! older ones from [`samples`].

mod load;
mod mail;
mod missions;
mod operators;
mod phones;
mod restores;
mod restrictions;
mod samples;
mod site;

use serde_json::Value;

use crate::support::{Desk, payload};

fn pattern(bytes: usize) -> Vec<u8> {
    (0..bytes).map(|index| (index % 251) as u8).collect()
}

/// Each bundle's text or length, and each notice's reason, in the order of their coming.
fn mail(desk: &Desk, home: &str, from: &str) -> Vec<String> {
    told(&desk.list(&format!("--home {home} recv")), from)
}

fn told(events: &[Value], from: &str) -> Vec<String> {
    let tell = |event: &Value| match payload(event) {
        Some(bytes) if bytes.len() > 100 && bytes == pattern(bytes.len()) => format!("{} B", bytes.len()),
        Some(bytes) => String::from_utf8(bytes).unwrap(),
        None => format!("{} {}", event["count"], event["reason"].as_str().unwrap()),
    };
    events.iter().filter(|event| event["from"] == from).map(tell).collect()
}
