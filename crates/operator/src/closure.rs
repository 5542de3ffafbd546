//! Whether deliveries stay closed for a request that is not served, and how a leader is brought to close them.

use postern_admin::limits::DOUBTED_BYTES_MAX;
use postern_admin::{Cause, Cutoff, Error, NOTHING_IS_CLOSED, Request, UNLESS_WIPED};

const CLOSED: &str = "repeat it until it is committed; deliveries stay closed until it is logged";
const UNLESS_VOID: &str = "or the key had ended, or has no right to this";
const UNHEARD: &str = "no leader has said that it keeps deliveries closed for this, so take it that NOTHING is closed, \
    and repeat it now";

/// What a command's requests lead up to.
#[derive(Clone)]
pub(crate) enum Intent {
    CutsOff(Cutoff),
    /// It may take permission away, but is only a preview, or names nobody.
    ClosesNothing,
}

impl Intent {
    pub(crate) fn of(request: &Request) -> Option<Self> {
        request.may_take_away().then(|| request.cutoff().map_or(Self::ClosesNothing, Self::CutsOff))
    }
}

/// For one request, across its attempts.
pub(crate) struct Closure {
    intent: Option<Intent>,
    cuts_off: bool,
    is_marked: bool,
}

impl Closure {
    pub(crate) fn of(request: &Request, intent: Option<Intent>) -> Self {
        // Its rows may go ahead of it, and be all that a waiting leader reads.
        let intent = intent.or_else(|| Intent::of(request).filter(|_| request.is_sync()));
        let intent = intent.or_else(|| request.may_take_away().then_some(Intent::ClosesNothing));
        Self { intent, cuts_off: request.cuts_off(), is_marked: false }
    }

    /// For a question that the client itself must ask first.
    pub(crate) fn of_step_before(&self, request: &Request) -> Self {
        let intent = request.cutoff().map(Intent::CutsOff).or_else(|| self.intent.clone());
        Self { intent, cuts_off: false, is_marked: false }
    }

    /// The frames that go ahead of the request, and have an answer of their own.
    pub(crate) fn herald(&self) -> Option<Vec<Vec<u8>>> {
        let Some(Intent::CutsOff(cutoff)) = &self.intent else { return None };
        Some(Request::Intend(cutoff.clone()).into_frames())
    }

    /// The one short request that a leader reads from a key that it doubts.
    pub(crate) fn offer(&self, frames: &[Vec<u8>]) -> Option<Vec<Vec<u8>>> {
        match frames {
            [whole] if self.cuts_off && whole.len() <= DOUBTED_BYTES_MAX => Some(frames.to_vec()),
            [long] if self.cuts_off => {
                Some(Request::Intend(Request::decode(long).ok()?.cutoff()?).into_frames())
            }
            _ => self.herald(),
        }
    }

    pub(crate) fn note_mark(&mut self) {
        self.is_marked = true;
    }

    pub(crate) fn hear(&mut self, refusal: &Error) {
        self.is_marked = refusal.cause == Cause::HeldUp;
    }

    pub(crate) fn cause(&self) -> Cause {
        if self.is_marked { Cause::HeldUp } else { Cause::Other }
    }

    /// For a request whose time is up.
    pub(crate) fn fate(&self) -> Option<String> {
        Some(match self.intent.as_ref()? {
            _ if self.is_marked => format!("{CLOSED}, {UNLESS_WIPED}, {UNLESS_VOID}"),
            Intent::ClosesNothing if !self.cuts_off => NOTHING_IS_CLOSED.into(),
            _ => UNHEARD.into(),
        })
    }
}
