//! When two names are the same, and when they only look alike.

mod index;
mod looks;

use std::borrow::Cow;

use icu_casemap::CaseMapper;
use icu_properties::props::{BidiControl, DefaultIgnorableCodePoint, GeneralCategory};
use icu_properties::{CodePointMapData, CodePointSetData};
use unicode_normalization::UnicodeNormalization;

pub use index::{NameIndex, NameMap};
pub use looks::Looks;

/// The same for all spellings of one name: Unicode's compatibility caseless match, without invisible characters.
pub fn name_key(name: &str) -> Cow<'_, str> {
    if name.is_ascii() {
        return lowercase(name);
    }
    let fold = |text: String| CaseMapper::new().fold_string(&text).into_owned();
    fold(fold(visible(name).nfd().collect()).nfkd().collect()).nfkc().collect()
}

/// The same for all spellings of a person's id. Spreadsheets write `007` as `7` or `7.0`, and `1001` as `1,001`.
pub fn id_key(id: &str) -> String {
    let key = name_key(id);
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let whole = [".0", ".00", ",0", ",00"].into_iter().find_map(|end| key.strip_suffix(end)).unwrap_or(&key);
    let groups: Vec<_> = whole.split([',', '.', ' ', '\'']).collect();
    let is_grouped = groups[0].len() <= 3 && groups[1..].iter().all(|group| group.len() == 3);
    if groups.iter().all(|group| is_digits(group)) && (groups.len() == 1 || is_grouped) {
        groups.concat().trim_start_matches('0').into()
    } else {
        key.into()
    }
}

pub fn is_same_name(one: &str, other: &str) -> bool {
    name_key(one) == name_key(other)
}

/// Those of one device's names that begin with `cut`. None if it is one of them, since a marriage may lengthen a name.
pub fn completions<'a>(cut: &str, names: &[&'a str]) -> Vec<&'a str> {
    let (cut, is_own) = (name_key(cut), names.iter().any(|name| is_same_name(name, cut)));
    names.iter().copied().filter(|name| !is_own && name_key(name).starts_with(&*cut)).collect()
}

/// All that release 0.1.0 asked of two names was that they differ in this.
pub fn lowercase(name: &str) -> Cow<'_, str> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii() && !byte.is_ascii_uppercase());
    if is_plain { name.into() } else { name.to_lowercase().into() }
}

/// Why a new name could be mistaken for another, whatever others there are.
pub fn flaw(name: &str) -> Option<&'static str> {
    let category = CodePointMapData::<GeneralCategory>::new();
    if name.is_ascii() {
        None
    } else if name.chars().any(|letter| CodePointSetData::new::<BidiControl>().contains(letter)) {
        Some("has a character that changes the direction of text")
    } else if name.contains(is_blank) {
        Some("has a character that may show as a blank")
    } else if name.chars().any(|letter| category.get(letter) == GeneralCategory::Unassigned) {
        // Unicode keeps keys stable only for assigned characters.
        Some("has a character that Unicode has not assigned")
    } else {
        name_key(name).trim().is_empty().then_some("has no visible character")
    }
}

/// Characters that Unicode calls neither white space nor ignorable, and that fonts may draw as nothing. They are
/// no part of [`name_key`], because stored logs must replay with the keys under which they were written.
fn is_blank(letter: char) -> bool {
    let is_format = matches!(letter, '\u{fff9}'..='\u{fffc}' | '\u{13430}'..='\u{13442}');
    let is_filler = matches!(letter, '\u{2800}' | '\u{303f}' | '\u{16fe4}' | '\u{1d159}');
    is_format
        || is_filler
        || CodePointMapData::<GeneralCategory>::new().get(letter) == GeneralCategory::PrivateUse
}

fn visible(name: &str) -> impl Iterator<Item = char> {
    name.chars().filter(|letter| !CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(*letter))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn case_form_and_invisible_characters_make_no_other_name() {
        for (one, other) in [
            ("Zoë", "ZOE\u{308}"),
            ("Straße", "STRASSE"),
            ("ΟΔΟΣ", "οδοσ"),
            ("ａｎａ", "Ana"),
            ("ﬁeld\u{a0}1", "field 1"),
            ("a\u{200b}na\u{ad}", "ana"),
        ] {
            assert!(is_same_name(one, other), "{one} and {other}");
            assert_eq!(name_key(&name_key(one)), name_key(one));
        }
        assert!(!is_same_name("Zoë", "Zoe"));
    }

    #[test]
    fn an_id_outlasts_a_spreadsheets_formats() {
        for id in ["001001", "1001.0", "1,001", "1.001,00", "1\u{202f}001", "１００１"] {
            assert_eq!(id_key(id), "1001", "{id}");
        }
        assert_eq!(["E007", "10.01", "1001.5"].map(id_key), ["e007", "10.01", "1001.5"]);
    }

    #[test]
    fn a_name_must_show_what_it_is() {
        for name in [
            "ana\u{2800}",
            "a\u{1d159}na",
            "ana\u{fff9}",
            "ana\u{e000}",
            "\u{202e}neb",
            "\u{200b}",
            "a\u{378}",
        ] {
            assert!(flaw(name).is_some(), "{name:?}");
        }
        for name in ["ana", "José", "علی\u{200c}رضا", "東京"] {
            assert_eq!(flaw(name), None, "{name:?}");
        }
    }
}
