//! Requests that are done once for each `Idempotency-Key`.
//!
//! The key gives the request its id, and the authority knows the id from then on: by the request's revocation, or else by a
//! note, which is made before the caller is answered. A late repeat looks just like a new request under an old key. So
//! once the first try no longer holds, it is refused: that neither hits a later phone, nor calls one revoked that is not.

use postern_admin::{Action, Answer, Cause, Error, ErrorKind, FirstAnswer, Request, Restrict, Restricted};
use postern_operator::new_request_id;
use postern_rest::BodyHash;
use postern_wire::{Hash, RequestId};

use crate::caller::Desk;
use crate::failure::{Failure, Result};

impl Desk {
    /// Every route's work goes through here. The id comes from what the caller has sent, since what is asked of the
    /// authority may depend on the network's state, or on chance.
    pub(crate) fn work_once<T>(
        &mut self,
        path: &str,
        BodyHash(body): &BodyHash,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let id = self.repeat.key.as_ref().zip(body.get()).map(|(key, body)| {
            let parts: [&[u8]; 4] =
                [b"postern/1/api-call", &Hash::of(&[path.as_bytes()]).0, &body.0, key.as_bytes()];
            RequestId(Hash::of(&parts).first_half())
        });
        self.client.do_once(id);
        let outcome = work(self);
        let Some(request) = self.client.do_once(None) else { return outcome };
        let answer = match &outcome {
            // Its repeat has yet to do the rest.
            Err(failure) if failure.is_unavailable() => return outcome,
            // A restore can lose what is pending, and the work is then still to be done.
            Err(failure) => failure.pending_number().map_or(FirstAnswer::Finished, FirstAnswer::DoneBy),
            Ok(_) => FirstAnswer::Finished,
        };
        self.client.intend(None);
        match self.client.ask::<()>(Request::NoteAnswer { request, answer }) {
            // A refusal means that it is noted already, or that the operator's key can do nothing any more.
            Err(error) if error.kind == ErrorKind::Unavailable && outcome.is_ok() => Err(error.into()),
            _ => outcome,
        }
    }

    /// A key that is used for something else gives another id.
    pub(crate) fn id_for(&self, request: &Request) -> Option<RequestId> {
        Some(self.id_under(self.repeat.key.as_ref()?, request))
    }

    fn id_under(&self, key: &str, request: &Request) -> RequestId {
        let (operator, request) =
            (self.client.profile().key().public(), request.clone().into_frames().concat());
        let parts: [&[u8]; 4] =
            [b"postern/1/api-request", &operator.0, &Hash::of(&[&request]).0, key.as_bytes()];
        RequestId(Hash::of(&parts).first_half())
    }

    pub(crate) fn ask_once<T: Answer>(&mut self, mut request: Request) -> Result<T> {
        let id = self.id_for(&request);
        request.set_id(id.unwrap_or_else(new_request_id));
        let answer = self.client.ask(request);
        // A refusal with a cause tells the caller how to go on.
        if let Err(Error { kind: ErrorKind::Refused, cause: Cause::Other, message, .. }) = &answer {
            self.note(id, FirstAnswer::Refused(message.clone()))?;
        }
        Ok(answer?)
    }

    pub(crate) fn note(&mut self, id: Option<RequestId>, answer: FirstAnswer) -> Result<()> {
        id.map_or(Ok(()), |request| self.ask(Request::NoteAnswer { request, answer }))
    }

    pub(crate) fn restrict_once(&mut self, request: Request) -> Result<Restricted> {
        let id = self.id_for(&request);
        let resumption = match &request {
            Request::Restrict(Restrict { action: Action::Resume, shown, .. }) => Some(*shown),
            _ => None,
        };
        if id.is_none() && resumption.flatten().is_some() {
            return self.resume_as_shown(request);
        }
        let hit: Restricted = self.ask_once(request)?;
        match &hit.revocation {
            Some(first) if hit.is_outdated => return Err(Failure::outdated(first.number)),
            // A resumption always has a revocation of its own, though a restore may change its id.
            Some(earlier) if Some(earlier.request) != id && resumption.is_none() => {
                self.note(id, FirstAnswer::DoneBy(earlier.number))?
            }
            _ => {}
        }
        Ok(hit)
    }

    /// The first try changes what a preview would show, so a repeat must be known for one. What was shown serves as its key.
    fn resume_as_shown(&mut self, request: Request) -> Result<Restricted> {
        let mut repeatable = request.clone();
        repeatable.set_id(self.id_under("\0shown", &request));
        let hit: Restricted = self.client.ask(repeatable)?;
        if hit.is_outdated { self.ask(request) } else { Ok(hit) }
    }
}
