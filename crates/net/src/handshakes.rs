//! Has helper threads do the public-key work of handshakes.
//!
//! Only a transport and the bytes that were read for it go to a helper, and only until the link is open. So no helper
//! ever has a socket, or anything that the fence may have to take back.

use std::io;

use bytes::BytesMut;
use postern_wire::LinkId;

use crate::transport::Transport;
use crate::transport::noise::{Noise, OpenedCall};
use crate::{Errands, Haste, Helpers};

/// Some tens of milliseconds of work. Further callers wait in the kernel.
const AWAY_MAX: usize = 256;

/// A step of one link's handshake. The link is neither read nor written until the result has been taken.
pub(crate) enum Errand {
    Away,
    Opened(Option<Box<OpenedCall>>),
    Received(Box<Received>),
}

pub(crate) struct Received {
    pub(crate) transport: Box<dyn Transport>,
    pub(crate) outcome: io::Result<()>,
    pub(crate) plain: BytesMut,
    /// What came behind the handshake's end.
    pub(crate) sealed: Vec<u8>,
}

impl Errand {
    /// A dialled link's transport, which has received nothing yet.
    pub(crate) fn made(transport: io::Result<Box<dyn Transport>>) -> Self {
        let (transport, outcome) = match transport {
            Ok(transport) => (transport, Ok(())),
            Err(error) => (Box::new(Noise::unsorted()) as _, Err(error)),
        };
        Self::Received(Box::new(Received { transport, outcome, plain: BytesMut::new(), sealed: Vec::new() }))
    }

    pub(crate) fn receive(mut transport: Box<dyn Transport>, mut sealed: &[u8]) -> Self {
        let mut plain = BytesMut::new();
        loop {
            let outcome = transport.receive(&mut sealed, &mut plain);
            if outcome.is_err() || sealed.is_empty() || transport.outcome().is_some() {
                return Self::Received(Box::new(Received {
                    transport,
                    outcome,
                    plain,
                    sealed: sealed.into(),
                }));
            }
        }
    }
}

pub(crate) struct Handshakes {
    errands: Errands<(LinkId, Errand)>,
    away: usize,
}

impl Handshakes {
    pub(crate) fn new(helpers: &Helpers) -> Self {
        Self { errands: helpers.errands(), away: 0 }
    }

    pub(crate) fn begin(
        &mut self,
        link: LinkId,
        haste: Haste,
        step: impl FnOnce() -> Errand + Send + 'static,
    ) -> Errand {
        self.away += 1;
        self.errands.begin(haste, move || (link, step()));
        Errand::Away
    }

    pub(crate) fn next_done(&mut self) -> Option<(LinkId, Errand)> {
        self.errands.next_done().inspect(|_| self.away -= 1)
    }

    pub(crate) fn are_behind(&self) -> bool {
        self.away >= AWAY_MAX
    }
}
