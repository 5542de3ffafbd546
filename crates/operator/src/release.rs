//! Turns away an authority that is older than the floor.
//!
//! Such a leader ignores the fields that it does not know, and the command would then report what this release does.

use postern_admin::{Action, Error, ErrorKind, NodeRequest, NodeState, Request, Restrict, Role, Status};
use postern_wire::Release;

const ADVICE: &str = "nothing was changed. Upgrade the authority first, or use its own release's `postern`";

/// The first release that does what this one means by the request. `None` spares the question for the leader's release:
/// the request changes no permission, cannot wait, or is served where `status` is not.
pub(crate) fn needed_for(request: &Request) -> Option<Release> {
    match request {
        Request::Restrict(Restrict { action: Action::Revoke | Action::Suspend, selection, .. })
            if selection.issued_by.is_none() && !selection.clocks_were_right =>
        {
            None
        }
        Request::SyncRoster(sync) if !sync.policy.is_empty() => Some(Release::parse("0.7.0")),
        Request::Node(NodeRequest::Backup) => Some(Release::FLOOR),
        Request::RotateSigner { signer, .. } if signer.names_nodes() => Some(Release::FLOOR),
        Request::RevokeOperator { .. }
        | Request::AddRelays(_)
        | Request::ChangeRelay { .. }
        | Request::RevokeRelay { .. }
        | Request::WriteOff(_)
        | Request::RotateSigner { .. }
        | Request::Found
        | Request::ResumeAuthority { .. }
        | Request::ConfirmClocks { .. }
        | Request::Node(_) => None,
        _ => (request.role() != Role::Viewer).then_some(Release::FLOOR),
    }
}

/// Says what to do about a request that the leader could not read.
pub(crate) fn explain(error: Error) -> Error {
    if !error.is_unreadable_request() {
        return error;
    }
    Error::new(
        ErrorKind::Refused,
        format!("the authority runs an earlier release, and cannot read this request; {ADVICE}"),
    )
}

pub(crate) fn of_leader(status: &Status) -> Release {
    let leader = status.authority.iter().find(|node| node.state == NodeState::Leading);
    Release::parse(leader.and_then(|node| node.version.as_deref()).unwrap_or_default())
}

/// Refuses a leader below the floor, for a task whose requests do not.
pub fn check_floor(status: &Status) -> Result<(), Error> {
    check(of_leader(status), Release::FLOOR)
}

pub(crate) fn check(leader: Release, needed: Release) -> Result<(), Error> {
    if leader >= needed {
        return Ok(());
    }
    let message = format!(
        "the authority runs a release before {needed}, and might do something else by this; {ADVICE}"
    );
    Err(Error::new(ErrorKind::Refused, message))
}
