//! A bundle's list of files. It follows the payload as text, so a device that knows of no files still opens the bundle.

use bytes::Bytes;
use postern_seal::{MARK_BYTES, PayloadKey};
use postern_wire::limits::{FILES_MAX, PAYLOAD_BYTES_MAX};
use postern_wire::{BundleId, Entropy};
use serde::{Deserialize, Serialize};

use super::FileInfo;
use crate::{Error, Reason, Result};

const SEPARATOR: &[u8] = b"\n\n";

#[derive(Clone, Serialize, Deserialize)]
pub struct Listed {
    /// The bundle id of its last piece.
    pub id: BundleId,
    pub info: FileInfo,
}

pub(crate) fn seal<'a>(
    payload: &[u8],
    files: impl Iterator<Item = &'a Listed>,
    entropy: &mut Entropy,
) -> Result<(PayloadKey, Bytes)> {
    let line = |Listed { id, info: FileInfo { name, media_type, bytes, sha256 } }: &Listed| {
        format!("{bytes} {media_type} {sha256} {id} {name}\n")
    };
    let text = [payload, SEPARATOR, String::from_iter(files.map(line)).as_bytes()].concat();
    if text.len() + MARK_BYTES > PAYLOAD_BYTES_MAX {
        return Err(Error::Limit(Reason::PayloadTooLarge));
    }
    Ok(PayloadKey::seal_marked(&text, entropy))
}

/// A list that breaks a rule stays part of the payload.
pub fn split(key: &PayloadKey, plaintext: Bytes) -> (Bytes, Vec<Listed>) {
    match key.unmark(&plaintext).and_then(parse) {
        Some((length, files)) => (plaintext.slice(..length), files),
        None => (plaintext, Vec::new()),
    }
}

fn parse(text: &[u8]) -> Option<(usize, Vec<Listed>)> {
    let length = text.windows(SEPARATOR.len()).rposition(|it| it == SEPARATOR)?;
    let lines = str::from_utf8(&text[length + SEPARATOR.len()..]).ok()?.strip_suffix('\n')?.split('\n');
    let files: Vec<_> = lines.take(FILES_MAX + 1).map(parse_line).collect::<Option<_>>()?;
    (files.len() <= FILES_MAX).then_some((length, files))
}

fn parse_line(line: &str) -> Option<Listed> {
    let [bytes, media_type, sha256, id, name] = Vec::from_iter(line.splitn(5, ' ')).try_into().ok()?;
    let (bytes, sha256) = (bytes.parse().ok()?, sha256.parse().ok()?);
    let info = FileInfo { name: name.into(), media_type: media_type.into(), bytes, sha256 };
    info.check().ok().and(Some(Listed { id: id.parse().ok()?, info }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn listed(name: &str, bytes: u64) -> Listed {
        let info =
            FileInfo { name: name.into(), media_type: "image/png".into(), bytes, sha256: Default::default() };
        Listed { id: BundleId([7; 16]), info }
    }

    fn opened((key, body): (PayloadKey, Bytes)) -> (PayloadKey, Bytes) {
        let plaintext = key.open(postern_wire::ENVELOPE_VERSION, &body).unwrap().1;
        (key, plaintext)
    }

    fn sealed(payload: &[u8], files: &[Listed]) -> (PayloadKey, Bytes) {
        opened(seal(payload, files.iter(), &mut Entropy::from_os()).unwrap())
    }

    #[test]
    fn any_payload_comes_back_as_it_was() {
        for payload in [&b""[..], b"\n", b"a\n\n\n", b"\xff\n\nb"] {
            let (key, plaintext) = sealed(payload, &[listed("a map.png", 5), listed("b", 0)]);
            let (back, files) = split(&key, plaintext);
            assert_eq!(back, payload);
            assert_eq!(Vec::from_iter(files.iter().map(|it| &it.info.name[..])), ["a map.png", "b"]);
        }
    }

    #[test]
    fn a_list_that_is_forwarded_or_breaks_a_rule_is_only_text() {
        let (_, plaintext) = sealed(b"a", &[listed("a", 5)]);
        let forwarded = opened(PayloadKey::seal(&plaintext, &mut Entropy::from_os()));
        let bad = [listed("../a", 5), listed("..", 5), listed("a\x1b[2J", 5), listed("a", (1 << 30) + 1)];
        let too_many = sealed(b"a", &vec![listed("a", 5); FILES_MAX + 1]);
        for (key, plaintext) in bad.map(|it| sealed(b"a", &[it])).into_iter().chain([forwarded, too_many]) {
            let (back, files) = split(&key, plaintext.clone());
            assert!(back == plaintext && files.is_empty());
        }
    }
}
