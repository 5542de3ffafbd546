//! Results go to standard output, as JSON or for people. Everything else goes to standard error.

use std::borrow::Cow;
use std::io::{self, IsTerminal, Write};
use std::time::Duration;

use anyhow::{Result, bail};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

use crate::exit::bad_input;
use crate::table::Table;

#[derive(Clone, Copy, clap::Args)]
pub(crate) struct Output {
    /// Print one JSON object a line
    #[arg(long, global = true)]
    pub(crate) json: bool,
}

impl Output {
    /// One result. `text` may have several lines.
    pub(crate) fn result(self, value: &impl Serialize, text: impl AsRef<str>) -> Result<()> {
        Ok(writeln!(io::stdout(), "{}", self.line(value, text)?)?)
    }

    /// What [`result`](Self::result) prints, without the end of the line.
    pub(crate) fn line(self, value: &impl Serialize, text: impl AsRef<str>) -> Result<String> {
        Ok(if self.json { json_line(value)? } else { inert_lines(text.as_ref()) })
    }

    /// One object a line, or a table.
    pub(crate) fn list<T: Serialize, const N: usize>(
        self,
        items: &[T],
        headings: [&str; N],
        cells: impl Fn(&T) -> [String; N],
    ) -> Result<()> {
        if items.is_empty() {
            self.hint("None.");
            return Ok(());
        }
        let text =
            if self.json { json_lines(items)? } else { Table::new(headings).lines(items.iter().map(cells)) };
        Ok(io::stdout().write_all(text.as_bytes())?)
    }

    pub(crate) fn note(self, text: impl AsRef<str>) {
        // With standard error gone there is no one left to tell.
        let _ = writeln!(io::stderr(), "{}", inert_lines(text.as_ref()));
    }

    /// A note that a program has no use for.
    pub(crate) fn hint(self, text: impl AsRef<str>) {
        if !self.json {
            self.note(text);
        }
    }

    /// Asks, unless `yes`. Without a terminal it fails instead of waiting for an answer.
    pub(crate) fn confirm(self, question: &str, yes: bool) -> Result<()> {
        if yes {
            return Ok(());
        }
        if !io::stdin().is_terminal() {
            bail!(bad_input("nothing was changed: there is no terminal to ask on, so pass --yes"));
        }
        write!(io::stderr(), "{} [y/N] ", inert(question))?;
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        match answer.trim().to_lowercase().as_str() {
            "y" | "yes" => Ok(()),
            _ => bail!("nothing was changed"),
        }
    }
}

/// Drawn only on a terminal. Without a length it is a spinner.
pub(crate) fn progress(message: impl Into<Cow<'static, str>>, length: Option<usize>) -> ProgressBar {
    let template = match length {
        Some(_) => "{msg} {wide_bar} {human_pos}/{human_len} {elapsed}",
        None => "{spinner} {wide_msg} {elapsed}",
    };
    let bar = ProgressBar::new(length.unwrap_or(0) as u64)
        .with_style(ProgressStyle::with_template(template).expect("both templates are valid"))
        .with_finish(indicatif::ProgressFinish::AndClear)
        .with_message(message);
    bar.enable_steady_tick(Duration::from_millis(100));
    bar
}

/// Spells out whatever a terminal would act on, or that would reorder the text around it.
pub(crate) fn inert(text: &str) -> Cow<'_, str> {
    escaped(text, |c| c.escape_default().to_string())
}

/// Quotes a value, where needed, for a command that people will paste into a shell.
pub(crate) fn shell_word(text: &str) -> String {
    let plain = !text.is_empty() && text.chars().all(|c| c.is_alphanumeric() || "-_./:".contains(c));
    if plain { text.into() } else { format!("'{}'", text.replace('\'', r"'\''")) }
}

fn inert_lines(text: &str) -> String {
    text.split('\n').map(inert).collect::<Vec<_>>().join("\n")
}

pub(crate) fn json_line(value: &impl Serialize) -> Result<String> {
    // JSON itself escapes only the controls below the space.
    Ok(escaped(&serde_json::to_string(value)?, |c| format!("\\u{:04x}", c as u32)).into_owned())
}

pub(crate) fn json_lines(values: &[impl Serialize]) -> Result<String> {
    let mut lines = Vec::new();
    for value in values {
        let start = lines.len();
        serde_json::to_writer(&mut lines, value)?;
        if !is_plain(&lines[start..]) {
            lines.splice(start.., json_line(value)?.into_bytes());
        }
        lines.push(b'\n');
    }
    Ok(String::from_utf8(lines)?)
}

/// Printable ASCII alone. With no early exit, the compiler checks many bytes at once.
pub(crate) fn is_plain(text: impl AsRef<[u8]>) -> bool {
    text.as_ref().iter().fold(true, |plain, byte| plain & (b' '..=b'~').contains(byte))
}

fn escaped(text: &str, spell: impl Fn(char) -> String) -> Cow<'_, str> {
    let acts = |c: char| c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    if is_plain(text) || !text.contains(acts) {
        return text.into();
    }
    text.chars().map(|c| if acts(c) { spell(c) } else { c.into() }).collect::<String>().into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::table;

    const HOSTILE: &str = "a\u{1b}[2J\u{9b}\u{202e}\nb";

    #[test]
    fn a_name_cannot_steer_the_terminal_or_add_a_row() {
        let shown = table(["name", "zone"], [[HOSTILE.into(), "west".into()]].into_iter());
        assert_eq!(shown.lines().nth(1), Some(r"a\u{1b}[2J\u{9b}\u{202e}\nb  west"));
    }

    #[test]
    fn json_keeps_the_value_in_plain_characters() {
        let line = json_line(&HOSTILE).unwrap();
        assert_eq!(json_lines(&["a", HOSTILE, "b"]).unwrap(), format!("\"a\"\n{line}\n\"b\"\n"));
        assert!(line.chars().all(|c| c.is_ascii_graphic()));
        assert_eq!(serde_json::from_str::<String>(&line).unwrap(), HOSTILE);
    }
}
