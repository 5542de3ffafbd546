//! Finds words whatever their case, accents and vowel marks.

use memchr::memmem::Finder;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

/// Arabic's stroke that only lengthens a word.
const TATWEEL: char = '\u{640}';

/// One text a line.
pub(super) fn fold<'a>(texts: impl IntoIterator<Item = &'a str>) -> Box<str> {
    let mut folded = String::new();
    for text in texts {
        if text.is_ascii() {
            folded.push_str(text);
        } else {
            let letters = text.nfkd().filter(|letter| !is_combining_mark(*letter) && *letter != TATWEEL);
            folded.extend(letters.flat_map(char::to_lowercase).map(plainer));
        }
        folded.push('\n');
    }
    folded.make_ascii_lowercase();
    folded.into()
}

/// Letters that keyboards and writers use in each other's place.
fn plainer(letter: char) -> char {
    match letter {
        '’' => '\'',
        'ς' => 'σ',
        'ى' | 'ی' => 'ي',
        'ة' => 'ه',
        '٠'..='٩' => char::from(b'0' + (letter as u32 - '٠' as u32) as u8),
        other => other,
    }
}

/// Matches a folded text that has each word somewhere. Words in double quotes count as one.
pub(super) struct Search(Vec<Finder<'static>>);

impl Search {
    pub(super) fn new(query: &str) -> Self {
        let (folded, mut words) = (fold([query]), Vec::new());
        for (index, stretch) in folded.split('"').enumerate() {
            if index % 2 == 1 { words.push(stretch.trim()) } else { words.extend(stretch.split_whitespace()) }
        }
        // The longest is the likeliest to rule a text out.
        words.sort_by_key(|word| (std::cmp::Reverse(word.len()), *word));
        words.dedup();
        Self(words.iter().map(|word| Finder::new(word).into_owned()).collect())
    }

    pub(super) fn matches(&self, folded: &str) -> bool {
        self.0.iter().all(|word| word.find(folded.as_bytes()).is_some())
    }
}
