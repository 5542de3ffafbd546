//! What a word in a roster says about staying. A word that is not here says nothing, and never means "stays".

use postern_names::name_key;

/// A status that means "stays" is made of one of these vocabularies alone: its main words, and those that may go with them.
/// Someone on leave is still employed, and keeps the phone.
const STAYING: [(&str, &str); 3] = [
    (
        "active enabled employed current full part fulltime parttime permanent temporary seasonal casual \
         contractor intern temp probation probationary",
        "time currently employee regular staff worker on exempt hourly salaried",
    ),
    (
        "leave loa sabbatical",
        "active on of absence paid unpaid parental maternity paternity family sick medical annual military",
    ),
    ("notice", "active on serving working period"),
];
/// These would mean the same under any heading.
const SURELY_GONE: &str = "terminated termed inactive resigned retired deceased deprovisioned deactivated \
                           offboarded dismissed fired";
const GONE: &str = "left leaver former separated ended suspended archived disabled deleted blocked \
                    furlough furloughed prehire future";
const NEGATIONS: &str = "not non no never ex in un";

/// In lower case. `accountEnabled` has one, since a name's key has no case.
pub(in crate::sheet) fn words(text: &str) -> Vec<String> {
    let key = name_key(text).replace("pre-hire", "prehire").replace("not active", "inactive");
    key.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()).map(String::from).collect()
}

pub(in crate::sheet) fn has_any(words: &[String], known: &str) -> bool {
    words.iter().any(|word| is_among(word, known))
}

fn is_among(word: &str, known: &str) -> bool {
    known.split(' ').any(|it| it == word)
}

pub(in crate::sheet) fn yes_or_no(cell: &str) -> Option<bool> {
    match &*name_key(cell) {
        "yes" | "y" | "true" | "1" | "x" => Some(true),
        "no" | "n" | "false" | "0" => Some(false),
        _ => None,
    }
}

/// `None` for a status that is not wholly understood, or whose words disagree.
///
/// One word is enough to say that someone has left, which only holds mail. To say that she stays takes all of them.
pub(in crate::sheet) fn says_left(status: &str) -> Option<bool> {
    let all = words(status);
    if has_any(&all, SURELY_GONE) || has_any(&all, GONE) {
        let is_contradicted = STAYING.iter().any(|(main, _)| has_any(&all, main)) || has_any(&all, NEGATIONS);
        return (!is_contradicted).then_some(true);
    }
    let stays = |part: &Vec<String>| {
        STAYING.iter().any(|(main, others)| {
            has_any(part, main) && part.iter().all(|word| is_among(word, main) || is_among(word, others))
        })
    };
    // `Active - Full Time` is two statuses, and `Leave - Parental` is one.
    let parts = status.split(" - ").flat_map(|it| it.split(['(', ',', '/', ';', '–'])).map(words);
    let is_plain =
        status.chars().all(|it| it.is_alphanumeric() || it.is_whitespace() || "-–_(),/;.".contains(it));
    (is_plain && !all.is_empty() && (stays(&all) || parts.filter(|it| !it.is_empty()).all(|it| stays(&it))))
        .then_some(false)
}

/// Whether a text that is no status has a word that only a leaver's would have.
pub(super) fn hints_at_leaving(text: &str) -> bool {
    has_any(&words(text), SURELY_GONE)
}

pub(super) fn is_word_for_leaving(text: &str) -> bool {
    is_among(&name_key(text), SURELY_GONE)
}

/// Workday writes a status behind the name, as in `Ana Silva (On Leave)`. Returns the name, and whether she has left.
pub(super) fn split_from_name(cell: &str) -> (&str, bool) {
    let bracketed = cell.strip_suffix([')', ']']).and_then(|rest| rest.rsplit_once(['(', '[']));
    match bracketed.map(|(name, note)| (name.trim_end(), note.trim())).filter(|(name, _)| !name.is_empty()) {
        Some((name, note)) if is_word_for_leaving(note) => (name, true),
        Some((name, note)) if words(note) == ["on", "leave"] => (name, false),
        _ => (cell, false),
    }
}
