//! The device's errors as HTTP's. A request that fits the document and is refused all the same gets 409.

use axum::http::StatusCode;
use postern_device::{Error, Reason};
use postern_rest::Problem;

pub(crate) fn refusal(code: &'static str, why: impl ToString) -> Problem {
    Problem::new(StatusCode::CONFLICT, code, why)
}

pub(crate) fn unknown_upload() -> Problem {
    let why = "an upload lasts for ten minutes, or until the gateway stops; upload the file again";
    refusal("unknown_upload", why)
}

pub(crate) fn problem(error: Error) -> Problem {
    let status = match &error {
        it if *it == Error::NO_SUCH_BUNDLE => return Problem::not_found(error),
        it if *it == Error::KEY_TAKEN => return refusal("key_taken", error),
        it if *it == Error::PAST_DEADLINE => return refusal("expired", error),
        it if *it == Error::NOT_ATTACHED => return unknown_upload(),
        it if *it == Error::NOT_KEPT => return refusal("not_kept", error),
        it if *it == Error::ENDED_BY_REVOCATION => return refusal("ended_by_revocation", error),
        it if *it == Error::NOT_SHOWN => return refusal("not_shown", error),
        it if *it == Error::NO_SUCH_CONSUMER => {
            let why = "this gateway has no consumer of that name; `--consumer NAME` adds one at a start";
            return refusal("unknown_consumer", why);
        }
        it if *it == Error::NEEDS_CONSUMER => {
            return refusal(
                "needs_consumer",
                "this gateway has named consumers, so say which with `consumer`",
            );
        }
        it if *it == Error::NEEDS_TICKET => {
            let why = "with failover on, a standby could not know an idempotency key: use `POST /v1/tickets`";
            return refusal("needs_ticket", why);
        }
        Error::BadInput(_) => return refusal("refused", error),
        Error::Limit(Reason::PayloadTooLarge) => return Problem::too_large(error),
        Error::Limit(_) => StatusCode::CONFLICT,
        Error::Revoked => StatusCode::FORBIDDEN,
        it if it.is_retryable() || *it == Error::Closed => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    };
    Problem::new(status, error.code(), error)
}

/// For the document: how any call of the device can fail.
#[derive(utoipa::IntoResponses)]
#[expect(dead_code, reason = "only its description is used")]
pub(crate) enum DeviceFailure {
    /// `damaged`: the device's store is. `not_joined`: it has been wiped.
    #[response(status = 500)]
    Lasting,
    /// `disk_full`, `io`, `time_unknown`, `members_unknown` or `closed`. The same request can succeed later.
    #[response(status = 503)]
    Passing,
}
