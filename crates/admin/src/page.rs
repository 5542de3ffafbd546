use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::{PAGE_ITEMS_DEFAULT, PAGE_ITEMS_MAX};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Paging {
    /// Matches to pass over.
    pub offset: usize,
    /// [`PAGE_ITEMS_DEFAULT`] if absent, and at most [`PAGE_ITEMS_MAX`] in one page.
    pub limit: Option<usize>,
    /// Allows the pages up to `limit` to come unasked, each but the last as a [`crate::Reply::Part`].
    pub streamed: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SearchQuery {
    /// Words that must each be part of some text of a match, in any case and with or without accents.
    pub search: Option<String>,
    #[serde(flatten)]
    pub paging: Paging,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// Matches on all pages.
    pub total: usize,
    /// The next page's offset, if there is one.
    pub next: Option<usize>,
}

impl Paging {
    /// Counts all matches, and describes those on this page.
    pub fn page<M, T>(self, matches: impl Iterator<Item = M>, mut describe: impl FnMut(M) -> T) -> Page<T> {
        let limit = self.limit.unwrap_or(PAGE_ITEMS_DEFAULT).clamp(1, PAGE_ITEMS_MAX);
        let end = self.offset.saturating_add(limit);
        let (mut items, mut total) = (Vec::new(), 0);
        for found in matches {
            if (self.offset..end).contains(&total) {
                items.push(describe(found));
            }
            total += 1;
        }
        Page { items, total, next: (end < total).then_some(end) }
    }
}
