//! What an application asks to have sent.

use std::time::Duration;

use postern_wire::Time;

use crate::{Attachment, Outgoing, Recipients, ToMission};

/// A bundle to send, with every option. Start from [`Draft::new`], so that a new option breaks no program.
/// It has no `Debug`, so that plaintext cannot reach a log.
#[derive(Clone, Copy)]
pub struct Draft<'a> {
    pub to: Recipients<'a>,
    pub payload: &'a [u8],
    pub expiry: Expiry,
    /// As [`Outgoing::idempotency_key`].
    pub idempotency_key: Option<&'a str>,
    /// They follow the bundle, and hold up no other.
    pub files: &'a [Attachment],
    /// Its edge goes ahead of others and of all files, and its recipient is told. It passes nothing on its own edge.
    pub urgent: bool,
    /// Replaces each earlier bundle with this key and the same recipient that has not left the device. Those end as
    /// [`Superseded`](crate::State::Superseded), and their recipients get no notice.
    pub latest: Option<&'a str>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Expiry {
    After(Duration),
    /// In authority time. It is refused once that has passed, and while the device does not know the time.
    At(Time),
}

/// How an [unsent](crate::Unsent) bundle is to go again. Start from the default, so that a new option breaks no program.
#[derive(Debug, Clone, Copy, Default)]
pub struct Resend<'a> {
    /// Any of its recipients who have missed it. If empty, all for whom it is unsent, but for the
    /// [revoked](crate::Unsent::is_revoked) ones. An order that is unsent for everyone then goes to its mission as that is now.
    pub to: &'a [String],
    /// By default its validity counts anew, and a deadline stays.
    pub expiry: Option<Expiry>,
    /// An operator may have revoked the edge to stop this very mail, so have a person decide.
    pub despite_revocation: bool,
}

impl<'a> Draft<'a> {
    pub fn new(to: Recipients<'a>, payload: &'a [u8], expiry: Expiry) -> Self {
        Self { to, payload, expiry, idempotency_key: None, files: &[], urgent: false, latest: None }
    }
}

impl<'a> From<Outgoing<'a>> for Draft<'a> {
    fn from(Outgoing { to, payload, valid_for, idempotency_key }: Outgoing<'a>) -> Self {
        Self { idempotency_key, ..Self::new(Recipients::Names(to), payload, Expiry::After(valid_for)) }
    }
}

impl<'a> From<ToMission<'a>> for Draft<'a> {
    fn from(ToMission { mission, payload, valid_for, idempotency_key }: ToMission<'a>) -> Self {
        Self { idempotency_key, ..Self::new(Recipients::Mission(mission), payload, Expiry::After(valid_for)) }
    }
}
