//! Whether a push service takes this bridge's word. Its 403 can mean that one subscription was made under another key,
//! or that it refuses the bridge, as for a wrong clock (RFC 8292, 4.2). Only its other answers tell which.

use axum::http::StatusCode;

#[derive(Default)]
pub(crate) struct Standing {
    has_accepted: bool,
    /// The first endpoint that it has forbidden since it last accepted a push.
    forbidden: Option<String>,
}

impl Standing {
    pub(crate) fn note(&mut self, endpoint: &str, answer: StatusCode) {
        if answer.is_success() {
            *self = Self { has_accepted: true, forbidden: None };
        } else if answer == StatusCode::FORBIDDEN
            && self.forbidden.get_or_insert_with(|| endpoint.into()) != endpoint
        {
            self.has_accepted = false;
        }
    }

    pub(crate) fn is_good(&self) -> bool {
        self.has_accepted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_good_from_an_accepted_push_until_two_endpoints_are_forbidden() {
        let mut standing = Standing::default();
        let answers = [("a", 403), ("b", 201), ("a", 403), ("a", 403), ("b", 403), ("a", 403), ("b", 201)];
        let verdicts = answers.map(|(endpoint, status)| {
            standing.note(endpoint, StatusCode::from_u16(status).unwrap());
            standing.is_good()
        });
        assert_eq!(verdicts, [false, true, true, true, false, false, true]);
    }
}
