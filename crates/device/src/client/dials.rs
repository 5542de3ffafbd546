//! Says why no relay serves the device. Its logic only dials again, and needs no reasons.

use std::io::ErrorKind;

use postern_net::{Event, Tunnel};
use postern_wire::LinkId;

use crate::Device;

/// Custodians are dialled first, and a large network has many more addresses than anyone would read.
const ADDRESSES_MAX: usize = 6;
const SILENT: &str = "no answer";
const UNHELPFUL: &str = "it answered, but does not serve this device";
const FOREIGN: &str = "it is a relay of another network, or a revoked one";

/// What has become of each address since a relay last served.
pub(super) struct Dials {
    proxy: Option<String>,
    tried: Vec<Tried>,
}

struct Tried {
    address: String,
    cause: String,
    has_wrong_key: bool,
    opened: Option<LinkId>,
}

impl Dials {
    pub(super) fn through(tunnel: &Tunnel) -> Self {
        Self { proxy: tunnel.proxy.as_ref().map(|proxy| proxy.address().to_owned()), tried: Vec::new() }
    }

    /// After each poll. The logic gives up on a silent address without any event.
    pub(super) fn follow(&mut self, device: &Device) {
        if device.is_served() {
            self.tried.clear();
        } else {
            device.links().for_each(|(_, address)| _ = self.entry(address));
            let foreign = self.tried.iter_mut().filter(|it| device.is_foreign(&it.address));
            foreign.filter(|it| it.cause == UNHELPFUL).for_each(|it| it.cause = FOREIGN.into());
        }
    }

    /// Before the device has taken the event.
    pub(super) fn hear(&mut self, event: &Event, device: &Device) {
        let error = match event {
            Event::Opened { .. } => None,
            Event::Closed { error, .. } => Some(error),
            _ => return,
        };
        let link = device.links().find(|(link, _)| *link == event.link());
        let Some(tried) = link.and_then(|(_, address)| self.entry(address)) else { return };
        // An authority node gives directions, and hangs up.
        if tried.opened == Some(event.link()) {
            return;
        }
        tried.opened = error.is_none().then_some(event.link()).or(tried.opened);
        let kind = error.map(|error| error.kind());
        // Noise and TLS take turns, and only TLS learns why it fails.
        if tried.has_wrong_key && kind == Some(ErrorKind::InvalidData) {
            return;
        }
        let cause = error.map_or(UNHELPFUL.into(), ToString::to_string);
        if error.is_some() && cause != tried.cause && !device.is_served() {
            tracing::info!(address = tried.address, error = cause, "a link has failed");
        }
        (tried.cause, tried.has_wrong_key) = (cause, kind == Some(ErrorKind::PermissionDenied));
    }

    fn entry(&mut self, address: &str) -> Option<&mut Tried> {
        if self.tried.len() < ADDRESSES_MAX && self.tried.iter().all(|it| it.address != address) {
            self.tried.push(Tried {
                address: address.into(),
                cause: SILENT.into(),
                has_wrong_key: false,
                opened: None,
            });
        }
        self.tried.iter_mut().find(|it| it.address == address)
    }

    pub(super) fn describe(&self) -> Option<String> {
        let groups = self.tried.chunk_by(|one, next| one.cause == next.cause).map(|alike| {
            let addresses = Vec::from_iter(alike.iter().map(|it| it.address.escape_debug().to_string()));
            format!("{}: {}", addresses.join(", "), alike[0].cause)
        });
        let way = self.proxy.as_ref().map(|proxy| format!("through the proxy at {proxy} to "));
        (!self.tried.is_empty()).then(|| way.unwrap_or_default() + &Vec::from_iter(groups).join("; "))
    }
}
