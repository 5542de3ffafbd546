//! Searches that forgive case and accents, and take several words.

use std::borrow::Cow;

use postern_admin::Error;
use postern_admin::limits::REASON_BYTES_MAX;
use postern_names::name_key;
use unicode_normalization::UnicodeNormalization;

use crate::leader::admin::session::check;

const WORDS_MAX: usize = 16;

/// A bit for each word of a search.
pub(crate) type Words = u32;

#[derive(Clone, Default)]
pub(crate) struct Search {
    typed: Vec<String>,
    plain: Vec<String>,
}

impl Search {
    pub(crate) fn new(text: Option<&str>) -> Result<Self, Error> {
        let words = text.unwrap_or_default().split_whitespace();
        let typed: Vec<_> = words.take(WORDS_MAX + 1).map(String::from).collect();
        if typed.len() > WORDS_MAX || typed.iter().any(|word| word.len() > REASON_BYTES_MAX) {
            let message = format!("a search is limited to {WORDS_MAX} words of {REASON_BYTES_MAX} bytes");
            return Err(check::bad_input(message));
        }
        Ok(Self { plain: typed.iter().map(|word| plain(word).into_owned()).collect(), typed })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.typed.is_empty()
    }

    pub(crate) fn all(&self) -> Words {
        (1 << self.typed.len()) - 1
    }

    /// Whether each word is part of one of the texts.
    pub(crate) fn finds_in<'a>(&self, texts: impl IntoIterator<Item = &'a str>) -> bool {
        let mut missing = self.all();
        self.is_empty()
            || texts.into_iter().any(|text| {
                missing &= !self.words_in(&plain(text));
                missing == 0
            })
    }

    pub(crate) fn words_in(&self, plain: &str) -> Words {
        self.plain.iter().enumerate().map(|(index, word)| Words::from(plain.contains(word)) << index).sum()
    }

    pub(crate) fn tokens(&self) -> impl Iterator<Item = &str> {
        self.plain.iter().flat_map(|word| tokens(word).chain([&**word]))
    }

    /// Every stretch of words in a row, as it was typed.
    pub(crate) fn runs(&self) -> impl Iterator<Item = (Words, String)> {
        let ends = (1..=self.typed.len()).flat_map(|end| (0..end).map(move |start| (start, end)));
        ends.map(|(start, end)| ((1 << end) - (1 << start), self.typed[start..end].join(" ")))
    }
}

/// What stands between spaces and punctuation.
pub(crate) fn tokens(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| letter.is_whitespace() || letter.is_ascii_punctuation())
        .filter(|it| !it.is_empty())
}

/// As someone would type it who has no key for its accents.
pub(crate) fn plain(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        return name_key(text);
    }
    let mut plain = String::new();
    for letter in name_key(text).nfkd() {
        match letter {
            // Latin, Greek and Cyrillic accents, and Arabic vowel marks. Other scripts' marks are letters.
            '\u{300}'..='\u{36f}' | '\u{64b}'..='\u{65f}' => {}
            'æ' => plain += "ae",
            'œ' => plain += "oe",
            'ø' => plain.push('o'),
            'ł' => plain.push('l'),
            'đ' | 'ð' => plain.push('d'),
            'ı' => plain.push('i'),
            '’' => plain.push('\''),
            other => plain.push(other),
        }
    }
    plain.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_word_must_be_found_but_not_its_accents() {
        let finds =
            |words| Search::new(Some(words)).unwrap().finds_in(["José Müller-Weiß", "Łódź-3", "İpek"]);
        for words in ["", "jose", "MULLER", "weiss", "lodz-3\u{a0}jose", "Jose\u{301}", "ipek"] {
            assert!(finds(words), "{words}");
        }
        assert!(!finds("jose lodz-4"));
        assert!(Search::new(Some(&"a ".repeat(17))).is_err());
    }
}
