//! Whom a push service's refusal concerns. Services answer 400, 401 or 403 both for one subscription that was made under
//! another key (RFC 8292, 4.2) and for a bridge that they do not believe, as on a wrong clock. A refusal concerns its
//! subscription alone, unless there is evidence against the bridge. A subscription's key never changes, so the refusal of
//! one that the service has accepted is such evidence.

use std::collections::HashSet;

use axum::http::StatusCode;

/// Enough that some soon come again, if the service turns against the bridge.
const REMEMBERED_MAX: usize = 4_096;
/// Apple's reason for a token or a contact that it does not take.
const BAD_TOKEN: &str = "BadJwtToken";

#[derive(Default)]
pub(crate) struct Standing {
    /// Endpoints that the service has accepted a push for, and has not refused since.
    accepted: HashSet<String>,
    /// Since the last accepted push.
    is_bridge_refused: bool,
}

pub(crate) fn is_refusal(answer: StatusCode) -> bool {
    matches!(answer, StatusCode::BAD_REQUEST | StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN)
}

impl Standing {
    pub(crate) fn note(&mut self, endpoint: String, answer: StatusCode, reason: &str) {
        if answer.is_success() {
            if self.accepted.len() == REMEMBERED_MAX {
                self.accepted.clear();
            }
            self.accepted.insert(endpoint);
            self.is_bridge_refused = false;
        } else if is_refusal(answer) {
            self.is_bridge_refused |= self.accepted.remove(&endpoint) || reason.contains(BAD_TOKEN);
        }
    }

    pub(crate) fn is_bridge_refused(&self) -> bool {
        self.is_bridge_refused
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blames_bridge<const N: usize>(answers: [(&str, u16, &str); N]) -> [bool; N] {
        let mut standing = Standing::default();
        answers.map(|(endpoint, status, reason)| {
            standing.note(endpoint.into(), StatusCode::from_u16(status).unwrap(), reason);
            standing.is_bridge_refused()
        })
    }

    #[test]
    fn subscriptions_that_never_worked_say_nothing_of_the_bridge() {
        assert_eq!(
            blames_bridge([("a", 403, ""), ("b", 401, ""), ("c", 201, ""), ("a", 400, "")]),
            [false; 4]
        );
    }

    #[test]
    fn one_that_has_worked_counts_against_the_bridge_until_another_works() {
        let answers = [("a", 201, ""), ("a", 403, ""), ("b", 403, ""), ("c", 201, ""), ("a", 403, "")];
        assert_eq!(blames_bridge(answers), [false, true, true, false, false]);
    }

    #[test]
    fn so_does_a_services_own_word() {
        assert_eq!(blames_bridge([("a", 403, r#"{"reason":"BadJwtToken"}"#)]), [true]);
    }
}
