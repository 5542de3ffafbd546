//! Which requests an earlier release's authority would misunderstand.
//!
//! It ignores the fields that it does not know, and does what it always did. The command would then report what this
//! release does. So such a request is refused, while all that an upgrade or an emergency needs goes through.

use postern_admin::{Action, Error, ErrorKind, NodeRequest, NodeState, Request, Restrict, Role, Status};
use postern_wire::Release;

const THIS: Release = Release([0, 5, 0]);

/// The first release that does what this one means by the request, unless any does.
pub(crate) fn needed_for(request: &Request) -> Option<Release> {
    match request {
        Request::ResumeDeliveries { .. } => Some(THIS),
        // It would send its secrets unencrypted.
        Request::Node(NodeRequest::Backup) => Some(THIS),
        // Relays would then demand signatures that its nodes do not make.
        Request::RotateSigner { signer, .. } if signer.names_nodes() => Some(THIS),
        Request::Audit(query) if query.after.is_some() => Some(THIS),
        // It would move the time back all the same.
        Request::ReleaseQuarantine(release) if release.clocks_were_right => Some(THIS),
        Request::Restrict(restrict) if restrict.selection.clocks_were_right => Some(THIS),
        // It would destroy the mail of edges that this one only withdraws, and suspend others unsaid.
        Request::Restrict(Restrict { action: Action::Revoke, selection, .. })
            if selection.issued_by.is_some() =>
        {
            Some(THIS)
        }
        Request::Restrict(Restrict { action: Action::Revoke | Action::Suspend, selection, .. })
            if selection.issued_by.is_none() =>
        {
            None
        }
        // These cut off, or mend the nodes and relays. Some are served where `status` is not.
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
        "the authority runs a release before {needed}, and might do something else by this; nothing was changed. \
         Upgrade the authority first, or use its own release's `postern`"
    );
    Err(Error::new(ErrorKind::Refused, message))
}
