//! What several routes take. Every body and query refuses an unknown field, since that may be a misspelt `dry_run`.

use postern_operator::normal_name;
use postern_operator::sheet::Mapping;
use postern_rest::Whole;
use postern_wire::{Hash, Time};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use crate::failure::Result;

/// A list's query: its own fields, and those that choose the page.
macro_rules! list_query {
    ($name:ident { $($fields:tt)* }) => {
        #[derive(serde::Deserialize, utoipa::IntoParams)]
        #[into_params(parameter_in = Query)]
        #[serde(deny_unknown_fields)]
        pub(crate) struct $name {
            $($fields)*
            /// Matches to pass over, such as the last page's `next`.
            offset: Option<postern_rest::Whole>,
            /// 100 by default. A page has at most 10,000.
            limit: Option<postern_rest::Whole>,
        }

        impl $name {
            pub(crate) fn paging(&self) -> postern_admin::Paging {
                let (offset, limit) = (self.offset.unwrap_or_default().0 as usize, self.limit.map(|it| it.0 as usize));
                postern_admin::Paging { offset, limit, streamed: false }
            }
        }
    };
}
pub(crate) use list_query;

list_query!(Search {
    /// Words that must each be found, in any case and with or without accents.
    pub search: Option<String>,
});

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(crate) struct Named {
    #[param(value_type = String)]
    pub name: Name,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(crate) struct Numbered {
    pub number: Whole,
}

/// At most 128 bytes.
#[derive(Clone, Deserialize, ToSchema)]
#[serde(from = "String")]
#[schema(examples("ana", "ridge"))]
pub(crate) struct Name(pub String);

impl From<String> for Name {
    fn from(name: String) -> Self {
        Self(normal_name(&name))
    }
}

pub(crate) fn names(names: Vec<Name>) -> Vec<String> {
    names.into_iter().map(|name| name.0).collect()
}

pub(crate) fn name(name: Option<Name>) -> Option<String> {
    name.map(|name| name.0)
}

pub(crate) fn time(Whole(millis): Whole) -> Time {
    Time(millis)
}

pub(crate) fn number(given: Option<Whole>) -> Option<u64> {
    given.map(|it| it.0)
}

/// A dry run's `fingerprint`. The change is refused if it would now do anything else.
#[derive(Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
pub(crate) struct Shown(pub Hash);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Reason {
    /// For the audit.
    #[serde(default)]
    pub reason: String,
}

pub(crate) fn mapping(text: Option<String>) -> Result<Mapping> {
    text.map_or_else(|| Ok(Mapping::default()), |text| Ok(Mapping::parse(text.as_bytes())?))
}
