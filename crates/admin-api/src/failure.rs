//! The authority's errors as HTTP's.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use postern_admin::limits::LISTED_MAX;
use postern_admin::{Cause, Error, ErrorKind, RevocationStatus, RowError};
use postern_operator::sheet::Problems;
use postern_rest::Problem;
use serde::Serialize;
use utoipa::ToSchema;
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;

pub(crate) type Result<T> = std::result::Result<T, Failure>;

const MEANINGS: [(&str, &str); 5] = [
    (
        "403",
        "`forbidden`: the token's key is revoked or has expired, or its role or missions do not allow this.",
    ),
    ("404", "`not_found`: the authority does not know a name or a number. Nothing was changed."),
    (
        "409",
        "`pending`: NOT done yet. It is logged as `revocation`, and goes on by itself, but a relay may still deliver. \
         `invalid`: the authority does not take some value or row. `refused`: this is at odds with the present state, or \
         would no longer do what was `shown`.",
    ),
    ("429", "`busy` also means that this token has 64 requests under way."),
    ("503", "`unavailable`: it may or may not be logged, and is safe to repeat."),
];

#[derive(Serialize, ToSchema)]
pub(crate) struct Failure {
    #[serde(flatten)]
    problem: Problem,
    #[serde(skip_serializing_if = "Option::is_none")]
    cause: Option<Cause>,
    /// The first 1,000 faulty rows or names. A request that reaches no operation, as with an empty name, has no list.
    #[schema(required = false)]
    rows: Vec<RowError>,
    #[schema(required = false)]
    row_count: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    revocation: Option<Box<RevocationStatus>>,
    /// What the first try with this `Idempotency-Key` was answered with, if that no longer holds. Or the number that has
    /// only suspended something, for want of a key.
    #[serde(skip_serializing_if = "Option::is_none")]
    number: Option<u64>,
}

impl Failure {
    pub(crate) fn invalid(message: impl Into<String>) -> Self {
        Error::new(ErrorKind::BadInput, message).into()
    }

    pub(crate) fn refused(message: impl Into<String>) -> Self {
        Error::new(ErrorKind::Refused, message).into()
    }

    pub(crate) fn outdated(number: u64) -> Self {
        let message = format!(
            "nothing was changed: the request with this `Idempotency-Key` was done as number {number}, which does NOT \
             hold for all that it names now, as after a new phone or a resumption. To do it again, use a new key"
        );
        Self { number: Some(number), ..Self::refused(message) }
    }

    pub(crate) fn only_suspended(names: &[String], number: u64) -> Self {
        let message = format!(
            "number {number} has cut off all that this names, but these are only suspended, and keep their mail: {}. \
             Each has had an earlier phone or grant, and without an `Idempotency-Key` this may be a late repeat that meant \
             that one. If you mean the present one, send this again with a key. If not, resume it",
            names.join(", ")
        );
        Self { number: Some(number), ..Self::refused(message) }
    }

    pub(crate) fn is_unavailable(&self) -> bool {
        self.problem.status == StatusCode::SERVICE_UNAVAILABLE
    }

    pub(crate) fn pending_number(&self) -> Option<u64> {
        self.revocation.as_ref().map(|it| it.number)
    }

    /// Not 202, which `curl --fail` and most libraries take for success. Nor 503, since the server is well.
    pub(crate) fn pending(revocation: RevocationStatus) -> Self {
        let message = format!("number {} ({}) is NOT committed yet", revocation.number, revocation.summary);
        let problem = Problem::new(StatusCode::CONFLICT, "pending", message);
        Self { revocation: Some(revocation.into()), ..problem.into() }
    }
}

impl From<Problem> for Failure {
    fn from(problem: Problem) -> Self {
        Self { problem, cause: None, rows: Vec::new(), row_count: 0, revocation: None, number: None }
    }
}

impl From<Error> for Failure {
    fn from(Error { kind, cause, message, rows, row_count, .. }: Error) -> Self {
        let (status, code) = match kind {
            ErrorKind::Forbidden => (StatusCode::FORBIDDEN, "forbidden"),
            ErrorKind::NotFound => (StatusCode::NOT_FOUND, "not_found"),
            ErrorKind::BadInput => (StatusCode::CONFLICT, "invalid"),
            ErrorKind::Refused => (StatusCode::CONFLICT, "refused"),
            ErrorKind::Unavailable => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
        };
        let cause = Some(cause).filter(|cause| *cause != Cause::Other);
        Self { cause, rows, row_count, ..Problem::new(status, code, message).into() }
    }
}

impl From<Problems> for Failure {
    fn from(problems: Problems) -> Self {
        unreadable(problems).into()
    }
}

pub(crate) fn unreadable(Problems(mut rows): Problems) -> Error {
    let row_count = rows.len();
    rows.truncate(LISTED_MAX);
    Error {
        rows,
        row_count,
        ..Error::new(ErrorKind::BadInput, "the list cannot be read, so nothing was changed")
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let (head, _) = self.problem.clone().into_response().into_parts();
        (head, axum::Json(self)).into_response()
    }
}

/// Any request to the authority can fail in any of these ways.
pub(crate) fn document(mut routes: OpenApiRouter) -> OpenApiRouter {
    let paths = routes.get_openapi_mut().paths.paths.values_mut();
    for operation in paths.flat_map(|path| [&mut path.get, &mut path.post]).flatten() {
        for (status, meaning) in MEANINGS {
            let body = Content::new(Some(Ref::from_schema_name(if status == "429" {
                "Problem"
            } else {
                "Failure"
            })));
            let response = ResponseBuilder::new().description(meaning).content("application/json", body);
            operation.responses.responses.insert(status.into(), response.into());
        }
    }
    routes
}
