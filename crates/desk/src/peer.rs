//! Calls another of Postern's HTTP servers: the gateway, or the standby.

use std::fmt;
use std::io::{BufReader, Read};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use ureq::http::Response;
use ureq::{Agent, Body};

/// An order to a whole fleet is one call.
const CALL_TIME_MAX: Duration = Duration::from_secs(120);
const DOWNLOAD_TIME_MAX: Duration = Duration::from_secs(3_600);

pub(crate) struct Peer {
    /// For messages.
    role: &'static str,
    url: String,
    authorization: String,
    agent: Agent,
}

/// An answer that is an error. Anything else that fails may or may not have had its effect.
#[derive(Debug, Default, Deserialize)]
pub(crate) struct Refusal {
    #[serde(skip)]
    pub status: u16,
    pub code: String,
    message: String,
}

impl Refusal {
    pub(crate) fn with(error: &anyhow::Error, statuses: &[u16]) -> Option<String> {
        // What a proxy or another server says has no code, and tells nothing about the request.
        let refusal = error.downcast_ref::<Self>().filter(|it| !it.code.is_empty())?;
        statuses.contains(&refusal.status).then(|| refusal.code.clone())
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {}", self.status, self.message)
    }
}

impl std::error::Error for Refusal {}

impl Peer {
    pub(crate) fn new(role: &'static str, url: &str, token: &str) -> Result<Self> {
        let roots = postern_http::root_certificates(postern_http::check_confidential(url)?)?;
        let (url, authorization) = (url.trim_end_matches('/').into(), format!("Bearer {token}"));
        Ok(Self { role, url, authorization, agent: postern_http::agent(roots, CALL_TIME_MAX) })
    }

    pub(crate) fn get<T: DeserializeOwned>(&self, path: &str, query: &[(&str, &str)]) -> Result<T> {
        self.get_within(path, query, CALL_TIME_MAX)
    }

    pub(crate) fn get_within<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, &str)],
        time_max: Duration,
    ) -> Result<T> {
        self.parse(self.fetch(path, query, time_max)?)
    }

    pub(crate) fn download(&self, path: &str) -> Result<impl Read + use<>> {
        Ok(self.fetch(path, &[], DOWNLOAD_TIME_MAX)?.into_reader())
    }

    pub(crate) fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        let request =
            self.agent.post(format!("{}{path}", self.url)).header("authorization", &self.authorization);
        self.parse(self.check(request.send(serde_json::to_vec(body)?))?)
    }

    fn fetch(&self, path: &str, query: &[(&str, &str)], time_max: Duration) -> Result<Body> {
        let request =
            self.agent.get(format!("{}{path}", self.url)).header("authorization", &self.authorization);
        let request = request.query_pairs(query.iter().copied());
        self.check(request.config().timeout_global(Some(time_max)).build().call())
    }

    fn check(&self, answer: Result<Response<Body>, ureq::Error>) -> Result<Body> {
        let answer = answer.map_err(|error| anyhow!("{} does not answer: {error}", self.role))?;
        let (status, body) = (answer.status(), answer.into_body());
        if status.is_success() {
            return Ok(body);
        }
        let refusal = Refusal { status: status.as_u16(), ..self.parse(body).unwrap_or_default() };
        Err(refusal).with_context(|| format!("{} refuses", self.role))
    }

    /// The parser's complaint could quote a report, and would go to the log.
    fn parse<T: DeserializeOwned>(&self, body: Body) -> Result<T> {
        serde_json::from_reader(BufReader::new(body.into_reader()))
            .map_err(|error| anyhow!("{}'s answer cannot be read ({:?})", self.role, error.classify()))
    }
}
