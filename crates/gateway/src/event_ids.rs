//! Names an event by what it tells, so that a standby gives it the same name.

use postern_device::{Bundle, Delivery, Event, FileDelivery, IncomingFile, Skipped};
use postern_wire::Hash;
use serde_json::json;

/// Consumers store these, so what goes into them must not change. `None` for an event that is no item of the inbox.
pub(crate) fn event_id(event: &Event) -> Option<Hash> {
    let facts = match event {
        Event::Bundle(Bundle { from, id, .. }) => json!(["bundle", from, id]),
        Event::File(IncomingFile { from, bundle, index, state, .. }) => {
            json!(["file", from, bundle, index, state.code()])
        }
        Event::Delivery(Delivery { id, to, state }) => json!(["outcome", id, to, state.code()]),
        Event::FileDelivery(FileDelivery { bundle, index, to, state, .. }) => {
            json!(["file_outcome", bundle, index, to, state.code()])
        }
        // Without a spot it goes by its number, since a notice had better come twice than be taken for another.
        Event::Skipped(Skipped { number, from, count, reason, ids, spot, .. }) => {
            json!(["skipped", from, count, reason.code(), ids, spot, spot.is_none().then_some(number)])
        }
        _ => return None,
    };
    Some(Hash::of(&[facts.to_string().as_bytes()]))
}
