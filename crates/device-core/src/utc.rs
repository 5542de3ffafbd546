//! Applications speak UTC, and authority time may be ahead of that. Each time that leaves a `Device` passes through here.

use std::time::Duration;

use postern_wire::Time;

use crate::{Bundle, Contact, Event, Pending, Progress, Result, Sent, Served};

pub(crate) trait InUtc {
    fn in_utc(self, offset: Duration) -> Self;
}

impl InUtc for Time {
    fn in_utc(self, offset: Duration) -> Self {
        self.before(offset)
    }
}

impl InUtc for Sent {
    fn in_utc(self, offset: Duration) -> Self {
        Self { expires_at: self.expires_at.in_utc(offset), ..self }
    }
}

impl InUtc for Pending {
    fn in_utc(self, offset: Duration) -> Self {
        Self { sent: self.sent.in_utc(offset), ..self }
    }
}

impl InUtc for Progress {
    fn in_utc(self, offset: Duration) -> Self {
        Self { sent: self.sent.in_utc(offset), ..self }
    }
}

impl InUtc for Served {
    fn in_utc(self, offset: Duration) -> Self {
        if let Self::Sent(it) = self { Self::Sent(it.in_utc(offset)) } else { self }
    }
}

impl<T: InUtc> InUtc for Result<T> {
    fn in_utc(self, offset: Duration) -> Self {
        self.map(|it| it.in_utc(offset))
    }
}

impl InUtc for Contact {
    fn in_utc(self, offset: Duration) -> Self {
        Self { until: self.until.in_utc(offset), ..self }
    }
}

impl InUtc for Event {
    fn in_utc(self, offset: Duration) -> Self {
        let Self::Bundle(bundle) = self else { return self };
        let (expires_at, sent_at) = (bundle.expires_at.in_utc(offset), bundle.sent_at.in_utc(offset));
        Self::Bundle(Bundle { expires_at, sent_at, sent_after: bundle.sent_after.in_utc(offset), ..bundle })
    }
}

impl<T: InUtc> InUtc for Option<T> {
    fn in_utc(self, offset: Duration) -> Self {
        self.map(|it| it.in_utc(offset))
    }
}

impl<T: InUtc> InUtc for Vec<T> {
    fn in_utc(self, offset: Duration) -> Self {
        self.into_iter().map(|it| it.in_utc(offset)).collect()
    }
}
