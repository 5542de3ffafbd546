use std::fmt;

use postern_admin::RowError;

const SHOWN_MAX: usize = 20;

/// Everything that is wrong with a file. Lines count as in a text editor, from 1.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Problems(pub Vec<RowError>);

impl Problems {
    pub(super) fn one(line: u64, message: impl Into<String>) -> Self {
        Self(vec![RowError::new(line, message)])
    }

    pub(super) fn with_advice(mut self, advice: &str) -> Self {
        self.0.iter_mut().for_each(|problem| problem.message += &format!("; {advice}"));
        self
    }

    pub fn push(&mut self, line: u64, message: impl Into<String>) {
        self.0.push(RowError::new(line, message));
    }

    pub fn into_result<T>(self, value: T) -> Result<T, Self> {
        if self.0.is_empty() { Ok(value) } else { Err(self) }
    }
}

impl fmt::Display for Problems {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = self.0.iter().take(SHOWN_MAX);
        let mut lines: Vec<_> =
            shown.map(|problem| format!("line {}: {}", problem.line, problem.message)).collect();
        if self.0.len() > SHOWN_MAX {
            lines.push(format!("and {} more", self.0.len() - SHOWN_MAX));
        }
        f.write_str(&lines.join("\n"))
    }
}

impl std::error::Error for Problems {}
