//! The scheme, host and port of a push service.

use std::fmt;
use std::str::FromStr;

use axum::http::Uri;

/// In a list of allowed ones, a host may begin with `*.`, for any name below the rest.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Origin {
    is_https: bool,
    host: String,
    /// Absent if it is the scheme's own.
    port: Option<u16>,
}

impl Origin {
    pub(crate) fn of(url: &Uri) -> Option<Self> {
        let (is_https, usual_port) = match url.scheme_str()? {
            "https" => (true, 443),
            "http" => (false, 80),
            _ => return None,
        };
        let (host, port) = (url.host().filter(|host| !host.is_empty())?, url.port_u16());
        // Parsers disagree about anything else there, such as a user's name or a port that is no number.
        let plain = port.map_or(host.into(), |port| format!("{host}:{port}"));
        let origin =
            Self { is_https, host: host.to_ascii_lowercase(), port: port.filter(|it| *it != usual_port) };
        (url.authority()?.as_str() == plain).then_some(origin)
    }

    pub(crate) fn is_https(&self) -> bool {
        self.is_https
    }

    pub(crate) fn covers(&self, other: &Self) -> bool {
        let covers_host = match self.host.strip_prefix('*') {
            Some(domain) => other.host.ends_with(domain),
            None => other.host == self.host,
        };
        covers_host && (self.is_https, self.port) == (other.is_https, other.port)
    }
}

impl FromStr for Origin {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let url = text.parse().ok().filter(|url: &Uri| url.path() == "/" && url.query().is_none());
        url.as_ref()
            .and_then(Self::of)
            .filter(|it| {
                !it.host.strip_prefix("*.").unwrap_or(&it.host).contains('*') && !it.host.ends_with('.')
            })
            .ok_or(
                "write it like https://push.example.org, or https://*.example.org for every name below that",
            )
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}://{}", if self.is_https { "https" } else { "http" }, self.host)?;
        self.port.iter().try_for_each(|port| write!(f, ":{port}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_origin_covers_only_its_own_scheme_host_and_port() {
        let listed =
            ["https://push.example", "https://*.many.example"].map(|it| it.parse::<Origin>().unwrap());
        let is_covered = |url: &str| {
            let origin = url.parse().ok().and_then(|url| Origin::of(&url));
            origin.is_some_and(|origin| listed.iter().any(|listed| listed.covers(&origin)))
        };
        for url in ["https://push.example/a?b", "https://PUSH.example:443/", "https://a.b.many.example/c"] {
            assert!(is_covered(url), "{url}");
        }
        for url in [
            "http://push.example/",
            "https://push.example:444/",
            "https://push.example:99999/",
            "https://a.push.example/",
            "https://push.example.other.example/",
            "https://push.example@other.example/",
            "https://other.example@push.example/",
            "https://other.example/.many.example",
            "https://other.example#.many.example",
            "https://toomany.example/",
            "//push.example/",
        ] {
            assert!(!is_covered(url), "{url}");
        }
    }

    #[test]
    fn a_listed_origin_has_no_path_and_no_other_wildcard() {
        for text in
            ["push.example", "https://push.example/up", "https://*", "https://*.", "https://*push.example"]
        {
            assert!(text.parse::<Origin>().is_err(), "{text}");
        }
    }
}
