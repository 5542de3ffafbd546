use serde::{Deserialize, Serialize};

use crate::*;

/// From a name as it was asked for to the device's own spelling.
pub type KnownNames = std::collections::BTreeMap<String, String>;

/// What a [`Response`] holds.
pub trait Answer: Sized {
    fn from_response(response: Response) -> Option<Self>;
}

impl Answer for Response {
    fn from_response(response: Response) -> Option<Self> {
        Some(response)
    }
}

impl Answer for () {
    fn from_response(response: Response) -> Option<Self> {
        matches!(response, Response::Done).then_some(())
    }
}

/// No two variants hold the same type, so a caller names the response that it expects by that type.
macro_rules! responses {
    ($($variant:ident($holds:ty)),* $(,)?) => {
        #[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Response {
            Done,
            $($variant($holds)),*
        }

        $(impl Answer for $holds {
            fn from_response(response: Response) -> Option<Self> {
                if let Response::$variant(answer) = response { Some(answer) } else { None }
            }
        })*
    };
}

responses!(
    Status(Status),
    DevicesAdded(DevicesAdded),
    Invite(DeviceInvite),
    DeviceReplaced(DeviceReplaced),
    Devices(Page<DeviceInfo>),
    Device(DeviceDetail),
    Mailbox(Mailbox),
    KnownNames(KnownNames),
    Missions(Page<MissionInfo>),
    Mission(MissionInfo),
    MissionsSet(MissionsSet),
    MembersChanged(MembersChanged),
    GrantsAdded(GrantsAdded),
    GrantsRenewed(GrantsRenewed),
    Grants(Page<GrantInfo>),
    Explanation(Explanation),
    Restricted(Restricted),
    Revocation(RevocationStatus),
    Revocations(Page<RevocationStatus>),
    Report(Attested<RevocationReport>),
    Exposure(Exposure),
    ReportedBundles(Page<ReportedBundle>),
    Quarantine(Page<QuarantinedEdge>),
    Operator(OperatorInfo),
    Operators(Vec<OperatorInfo>),
    Audit(Page<AuditLine>),
    RelayInvites(Vec<RelayInvite>),
    Relays(Vec<RelayInfo>),
    Relay(RelayInfo),
    WrittenOff(WrittenOff),
    Resumption(Resumption),
    HeldUp(Vec<HeldUp>),
    Keepers(Keepers),
    Members(Vec<Member>),
);
