//! Which requests an earlier release's authority would misunderstand.
//!
//! It ignores the fields that it does not know, and does what it always did. The command would then report what this
//! release does. So such a request is refused, while all that an upgrade or an emergency needs goes through.

use postern_admin::{Action, Error, ErrorKind, NodeState, Request, Restrict, Status, Target};

type Release = [u32; 3];

/// The first release that does what this one means by the request, unless any does.
pub(crate) fn needed_for(request: &Request) -> Option<Release> {
    let is_since_third = match request {
        Request::ResumeDeliveries { .. } => return Some([0, 5, 0]),
        Request::SyncRoster(_) => return Some([0, 4, 0]),
        Request::AddGrants(add) if add.sync.is_some() => return Some([0, 4, 0]),
        Request::ReleaseQuarantine(release) if release.is_list || !release.untagged_to.is_empty() => {
            return Some([0, 4, 0]);
        }
        // It would confirm a rule that is suspended or has just been narrowed, and tell relays of no end in time.
        Request::SetMissions(set) if set.talk.is_none() || set.until.is_some() => return Some([0, 4, 0]),
        // It would destroy the mail of edges that this one only withdraws, and suspend others unsaid.
        Request::Restrict(Restrict { action: Action::Revoke, selection, .. })
            if selection.issued_by.is_some() =>
        {
            return Some([0, 5, 0]);
        }
        // It would lift the suspensions that have other causes too.
        Request::Restrict(Restrict { action: Action::Resume, selection, .. })
            if selection.issued_by.is_some()
                || selection.targets.iter().any(|it| matches!(it, Target::Mission { .. })) =>
        {
            return Some([0, 4, 0]);
        }
        Request::AddDevices(add) => add.rows.iter().any(|row| row.has_left || !row.person.is_empty()),
        Request::AddOperator(add) => !add.missions.is_empty(),
        Request::ReplaceDevice { is_broken, .. } => *is_broken,
        Request::Restrict(restrict) => restrict.selection.issued_by.is_some(),
        Request::SetMissions(_) | Request::ChangeMembers(_) | Request::DiscardQuarantine(_) => true,
        _ => false,
    };
    is_since_third.then_some([0, 3, 0])
}

/// The leader's. Release 0.1.0 does not say, and 0.2.0 calls itself 0.1.0.
pub(crate) fn of_leader(status: &Status) -> Release {
    let leader = status.authority.iter().find(|node| node.state == NodeState::Leading);
    let version = leader.and_then(|node| node.version.as_deref()).unwrap_or_default();
    let mut numbers = version.split(['.', '-']).map(|it| it.parse().unwrap_or(0));
    [(); 3].map(|()| numbers.next().unwrap_or(0))
}

/// An earlier leader takes signing keys only one epoch at a time.
pub fn takes_skipped_signers(status: &Status) -> bool {
    of_leader(status) >= [0, 4, 0]
}

pub(crate) fn check(leader: Release, needed: Release) -> Result<(), Error> {
    if leader >= needed {
        return Ok(());
    }
    let message = format!(
        "the authority runs a release before {}, and would do something else by this; nothing was changed. \
         Upgrade the authority first, or use its own release's `postern`",
        needed.map(|it| it.to_string()).join(".")
    );
    Err(Error::new(ErrorKind::Refused, message))
}
