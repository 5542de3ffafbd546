//! What people write to each other in a bundle. `docs/app.md` has the format.
//!
//! A text alone is its own UTF-8, so every program that sends or shows text speaks the format already.

mod position;

use postern_wire::BundleId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

pub use crate::position::Position;

const VERSION: u32 = 1;

/// It has no `Debug`, so that plaintext cannot reach a log.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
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
    /// A call for help. Whoever acknowledges it takes it up.
    #[serde(skip_serializing_if = "std::ops::Not::not", deserialize_with = "or_default")]
    pub sos: bool,
    /// With `ack`: that bundle was an SOS, and a person is now dealing with it.
    #[serde(skip_serializing_if = "std::ops::Not::not", deserialize_with = "or_default")]
    pub taken_up: bool,
    /// Where its sender is. Without `sos`, the message is a check-in.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "or_default")]
    pub position: Option<Position>,
    /// Who wrote it, at a device that several people share. This is only its sender's word.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "or_default")]
    pub by: Option<String>,
}

/// A position that cannot be read must not cost the call for help that it came with.
fn or_default<'de, D: Deserializer<'de>, T: DeserializeOwned + Default>(from: D) -> Result<T, D::Error> {
    Ok(T::deserialize(serde_json::Value::deserialize(from)?).unwrap_or_default())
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

    pub fn sos(words: impl Into<String>, position: Option<Position>) -> Self {
        Self { sos: true, position, ..Self::text(words) }.for_every_reader()
    }

    pub fn taking_up(sos: BundleId, by: impl Into<String>) -> Self {
        Self { ack: Some(sos), taken_up: true, by: Some(by.into()), ..Self::default() }.for_every_reader()
    }

    pub fn check_in(words: impl Into<String>, position: Position) -> Self {
        Self { position: Some(position), ..Self::text(words) }.for_every_reader()
    }

    /// What the person wrote: the text without its caption.
    pub fn words(&self) -> &str {
        self.caption().and_then(|caption| self.behind(&caption)).unwrap_or(&self.text)
    }

    /// The text's first line, for readers that show only the text. A caption belongs to no language.
    fn caption(&self) -> Option<String> {
        let parts = [
            (self.sos || self.taken_up).then(|| "SOS".into()),
            self.taken_up.then(|| "✓".into()),
            self.by.clone().filter(|_| self.taken_up),
            self.position.map(|position| format!("📍 {position}")),
        ];
        Some(Vec::from_iter(parts.into_iter().flatten()).join(" ")).filter(|caption| !caption.is_empty())
    }

    fn behind(&self, caption: &str) -> Option<&str> {
        let rest = self.text.strip_prefix(caption)?;
        if rest.is_empty() { Some(rest) } else { rest.strip_prefix('\n') }
    }

    /// A reader that knows neither `sos` nor `position` still shows the caption, and still calls for attention.
    fn for_every_reader(mut self) -> Self {
        if let Some(caption) = self.caption().filter(|caption| self.behind(caption).is_none()) {
            self.text = if self.text.is_empty() { caption } else { format!("{caption}\n{}", self.text) };
        }
        self.ask_ack |= self.sos;
        self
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
        let message = self.clone().for_every_reader();
        let is_text_alone = message == Self::text(&*self.text);
        // A text that someone was led to paste must not act as an acknowledgement.
        if is_text_alone && Self::read_marked(self.text.as_bytes()).is_none() {
            return self.text.clone().into_bytes();
        }
        serde_json::to_vec(&Marked { postern: VERSION, message: &message })
            .expect("it has only strings as keys")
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
            (Message::sos("", None), r#"{"postern":1,"text":"SOS","ask_ack":true,"sos":true}"#.into()),
            (
                Message::taking_up(ID, "Dana"),
                format!(r#"{{"postern":1,"text":"SOS ✓ Dana","ack":"{ID}","taken_up":true,"by":"Dana"}}"#),
            ),
            (
                Message::check_in("At the well", Position::new(12.5, -3.25).unwrap()),
                r#"{"postern":1,"text":"📍 12.50000, -3.25000\nAt the well","position":{"lat":12.5,"lon":-3.25}}"#
                    .into(),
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
    fn a_caption_is_written_once_and_is_no_part_of_the_words() {
        let position = Position::new(1.0, 2.0).ok();
        for words in ["", "Hurt", "SOS", "two\nlines"] {
            let sent = Message { sos: true, position, ..Message::text(words) };
            let got = Message::read(&sent.to_payload()).unwrap();
            assert!(got.ask_ack && got.text.starts_with("SOS 📍 1.00000, 2.00000"));
            assert_eq!((got.words(), got.to_payload()), (words, sent.to_payload()));
        }
        assert_eq!(Message::sos("SOS now", None).words(), "SOS now");
    }

    #[test]
    fn an_sos_outlasts_a_position_that_cannot_be_read() {
        for position in [r#"{"lat":91,"lon":0}"#, r#"{"lat":"1","lon":0}"#, r#""north""#, "[1,2,3,4]", "null"]
        {
            let payload = format!(r#"{{"postern":1,"sos":true,"position":{position},"by":7}}"#);
            assert_eq!(Message::read(payload.as_bytes()), Some(Message { sos: true, ..Message::default() }));
        }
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
