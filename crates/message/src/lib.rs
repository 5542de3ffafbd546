//! What people write to each other in a bundle. `docs/app.md` has the format.
//!
//! A text alone is its own UTF-8, so every program that sends or shows text speaks the format already.

use postern_wire::BundleId;
use serde::{Deserialize, Serialize};

const VERSION: u32 = 1;

/// It has no `Debug`, so that plaintext cannot reach a log.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(Debug))]
#[serde(default)]
pub struct Message {
    #[serde(skip_serializing_if = "String::is_empty")]
    pub text: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reply_to: Option<BundleId>,
    /// A person has seen that bundle. A receipt says only that their device has stored it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ack: Option<BundleId>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub ask_ack: bool,
}

#[derive(Serialize)]
struct Marked<'a> {
    postern: u32,
    #[serde(flatten)]
    message: &'a Message,
}

#[derive(Deserialize)]
struct Mark {
    postern: u32,
}

impl Message {
    pub fn text(text: impl Into<String>) -> Self {
        Self { text: text.into(), ..Self::default() }
    }

    /// `None` if the payload is not text.
    pub fn read(payload: &[u8]) -> Option<Self> {
        Self::read_marked(payload).or_else(|| str::from_utf8(payload).ok().map(Self::text))
    }

    /// `None` unless the payload is this format's JSON.
    pub fn read_marked(payload: &[u8]) -> Option<Self> {
        // The first test also keeps out arrays, which serde would take for the fields in order.
        let is_marked = payload.trim_ascii_start().starts_with(b"{")
            && serde_json::from_slice(payload).is_ok_and(|mark: Mark| mark.postern == VERSION);
        is_marked.then(|| serde_json::from_slice(payload).ok()).flatten()
    }

    pub fn to_payload(&self) -> Vec<u8> {
        let is_text_alone = self.reply_to.is_none() && self.ack.is_none() && !self.ask_ack;
        // A text that someone was led to paste must not act as an acknowledgement.
        if is_text_alone && Self::read_marked(self.text.as_bytes()).is_none() {
            return self.text.clone().into_bytes();
        }
        serde_json::to_vec(&Marked { postern: VERSION, message: self }).expect("it has only strings as keys")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: BundleId = BundleId([0xab; 16]);

    #[test]
    fn each_kind_has_the_documented_bytes() {
        let kinds = [
            (Message::text("Hold"), "Hold".into()),
            (
                Message { ask_ack: true, ..Message::text("Go") },
                r#"{"postern":1,"text":"Go","ask_ack":true}"#.into(),
            ),
            (Message { ack: Some(ID), ..Message::default() }, format!(r#"{{"postern":1,"ack":"{ID}"}}"#)),
            (
                Message { reply_to: Some(ID), ..Message::text("نعم") },
                format!(r#"{{"postern":1,"text":"نعم","reply_to":"{ID}"}}"#),
            ),
        ];
        for (message, payload) in kinds {
            assert_eq!(message.to_payload(), payload.as_bytes());
            assert_eq!(Message::read(payload.as_bytes()), Some(message));
        }
    }

    #[test]
    fn any_other_text_shows_as_it_is() {
        let others =
            ["", "[1]", r#"{"text":"a"}"#, r#"{"postern":2,"text":"a"}"#, r#"{"postern":1,"ack":"zz"}"#, "{"];
        for other in others {
            assert_eq!(Message::read(other.as_bytes()), Some(Message::text(other)));
        }
        assert_eq!(Message::read(&[0xff, 0]), None);
    }

    #[test]
    fn unknown_fields_are_passed_over() {
        let payload = br#" {"colour": [1], "text": "a", "postern": 1}"#;
        assert_eq!(Message::read(payload), Some(Message::text("a")));
    }

    #[test]
    fn a_text_that_looks_like_an_acknowledgement_stays_a_text() {
        let pasted = Message::text(format!(r#"{{"postern":1,"ack":"{ID}"}}"#));
        assert_eq!(Message::read(&pasted.to_payload()), Some(pasted));
    }
}
