//! Words that both the diagnosis and the answers to requests use.

use postern_admin::Problem;

pub(super) fn problem(code: &str, message: impl Into<String>, mend: impl Into<Option<String>>) -> Problem {
    Problem { code: code.to_owned(), message: message.into(), mend: mend.into() }
}

/// A name as one word of a command that an operator may paste into a shell.
pub(super) fn argument(name: &str) -> String {
    let is_plain = name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_.:@/".contains(letter));
    if is_plain { name.to_owned() } else { format!("'{}'", name.replace('\'', r"'\''")) }
}

pub(crate) fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}
