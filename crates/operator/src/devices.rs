//! Inviting and replacing phones.

use std::str::FromStr;

use postern_admin::*;

use crate::Client;

/// Where the web app is served.
#[derive(Clone, serde::Serialize)]
pub struct AppAddress(String);

impl FromStr for AppAddress {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_odd = |c: char| c == '#' || c.is_whitespace();
        let is_sound =
            text.strip_prefix("https://").is_some_and(|rest| !rest.is_empty() && !rest.contains(is_odd));
        let rule = "it must begin with https://, and have no # or space and at most 1,000 bytes";
        (is_sound && text.len() <= 1_000).then(|| Self(text.into())).ok_or(rule)
    }
}

impl AppAddress {
    /// A browser keeps what follows the # from every server.
    pub fn link(&self, invite: &DeviceInvite) -> String {
        format!("{}#{}", self.0, invite.invite)
    }

    pub fn add_to(&self, invites: &mut [DeviceInvite]) {
        invites.iter_mut().for_each(|it| it.link = Some(self.link(it)));
    }
}

/// A repeat changes nothing, so it must not pass for one that has put the old phone's mail in quarantine.
pub fn check_same_fate(
    device: &DeviceInfo,
    earlier: SlowReplacement,
    is_broken: bool,
    advice: &str,
) -> Result<(), Error> {
    if is_broken || !earlier.delivers_sent {
        return Ok(());
    }
    let message = format!(
        "number {} has replaced the phone of {} as broken, so what it has sent is DELIVERED, and nothing was changed. If it \
         is broken, say so again. If a thief may have it, `postern quarantine discard --released-too` deletes what is not \
         yet collected. To replace the new phone too, {advice}",
        earlier.revocation, device.name
    );
    Err(Error::new(ErrorKind::Refused, message))
}

pub fn replaced_already(device: &DeviceInfo, earlier: SlowReplacement, advice: &str) -> String {
    format!(
        "{} has just had a new phone, by number {}, so this is taken for a repeat and revokes nothing. \
         To replace the new phone too, {advice}",
        device.name, earlier.revocation
    )
}

#[derive(serde::Serialize)]
pub struct AddedDevice {
    #[serde(flatten)]
    pub invite: DeviceInvite,
    /// False if the name was there before. Only the caller knows whether this is a repeat, or a namesake who must not
    /// get that invite.
    pub added: bool,
    /// The caller's id shows that it is a repeat.
    #[serde(skip)]
    pub is_repeat: bool,
}

impl Client {
    /// `None` if the name exists, and waits for no invite of this operator's.
    pub fn add_device(
        &mut self,
        name: String,
        mission: String,
        zone: Option<String>,
        invite_valid_ms: Option<u64>,
    ) -> Result<Option<AddedDevice>, Error> {
        let rows = vec![DeviceRow { name, mission, zone: zone.unwrap_or_default(), ..Default::default() }];
        let add = AddDevices { rows, invite_valid_ms, corrects_nothing: true, ..Default::default() };
        let DevicesAdded { mut invites, added, is_repeat, .. } = self.ask(Request::AddDevices(add))?;
        Ok(invites.pop().map(|invite| AddedDevice { invite, added: added > 0, is_repeat }))
    }

    /// With its mailbox.
    pub fn show_device(&mut self, name: String) -> Result<DeviceDetail, Error> {
        let detail: DeviceDetail = self.ask(Request::ShowDevice { name, replacement: None })?;
        let mailbox = match self.ask(Request::ShowMailbox { name: detail.device.id.to_string() }) {
            // The leader cannot read the request, or the phone has just been replaced.
            Err(error) if matches!(error.kind, ErrorKind::Refused | ErrorKind::NotFound) => None,
            answer => Some(answer?),
        };
        Ok(DeviceDetail { mailbox, ..detail })
    }

    /// Fails if this operator could mark no device. It goes before a server is added, so that none is left without its mark.
    pub fn check_may_mark_servers(&mut self) -> Result<(), Error> {
        let nothing = MarkServers { are_servers: true, dry_run: true, ..Default::default() };
        self.ask::<MembersChanged>(Request::MarkServers(nothing)).map(drop)
    }

    pub fn mark_servers(&mut self, names: Vec<String>, are_servers: bool) -> Result<MembersChanged, Error> {
        self.ask(Request::MarkServers(MarkServers { names, are_servers, ..Default::default() }))
    }

    /// For one that is confirmed, and begins with a look at the device.
    pub fn intend_replacement(&mut self, name: String, is_broken: bool) {
        let (request, reason) = Default::default();
        self.intend(Some(&Request::ReplaceDevice { request, name, reason, shown: None, is_broken }));
    }

    /// Whether its commit waits for a held-up request. That may be the caller's own, who must then hear how to make it.
    pub fn is_held_up(&mut self, earlier: SlowReplacement) -> Result<bool, Error> {
        let request = Request::RevocationStatus { number: earlier.revocation, wait_ms: 0 };
        Ok(self.ask::<RevocationStatus>(request)?.awaits_repeat)
    }

    /// The invite for what may be the repeat of a replacement that was left pending. `None` if the new phone has
    /// joined: it may be stolen in its turn, and then the repeat must not pass for done.
    pub fn finish_replacement(
        &mut self,
        device: &DeviceInfo,
        earlier: SlowReplacement,
    ) -> Result<Option<DeviceInvite>, Error> {
        let name = device.id.to_string();
        if device.state == DeviceState::Active {
            Ok(None)
        } else if earlier.is_unfinished {
            let (request, reason) = (earlier.request, String::new());
            let same = Request::ReplaceDevice { request, name, reason, shown: None, is_broken: false };
            Ok(Some(self.ask::<DeviceReplaced>(same)?.invite))
        } else {
            // If the first invite has gone astray, this is as good as a replacement.
            self.ask(Request::Reinvite { name, invite_valid_ms: None }).map(Some)
        }
    }
}
