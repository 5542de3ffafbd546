//! Finds the edges that coming frames are for, and brings them into the processor's cache together.
//!
//! A bundle's edge, queue, receipts and session are each reached through the one before, and each step misses the
//! cache. Taken a step at a time for many frames, those misses overlap. Nothing here changes or decides anything.

use postern_wire::{GrantId, Header, LinkId, first_field};
use smallvec::SmallVec;

use super::Relay;

/// The numbers of the fields that lead from a frame to its first envelope.
const IN_SUBMIT: &[u32] = &[3, 1, 2];
const IN_COPY: &[u32] = &[2, 1];
const IN_FORWARD: &[u32] = &[6, 3, 3, 1, 2];

fn grant_at(path: &[u32], frame: &[u8]) -> Option<GrantId> {
    Some(Header::parse(path.iter().copied().try_fold(frame, first_field)?).ok()?.grant)
}

impl Relay {
    pub(super) fn warm_for(&self, link: LinkId, frames: &[&[u8]]) {
        let paths = if self.peers.caller(link).is_some() { &[IN_COPY, IN_FORWARD][..] } else { &[IN_SUBMIT] };
        let grants: SmallVec<[_; 32]> =
            frames.iter().filter_map(|frame| paths.iter().find_map(|path| grant_at(path, frame))).collect();
        let edges = self.custody.directory().warm(grants.into_iter());
        self.accepts.warm(&edges);
        self.sessions.warm(&edges);
    }
}

#[test]
fn the_paths_lead_to_envelopes() {
    use postern_wire::pb::peer_request::Kind;
    use postern_wire::{Message, pb};

    let envelope = bytes::Bytes::from_static(b"envelope");
    let envelopes = vec![pb::Ticketed { ticket: 300, envelope: envelope.clone() }];
    let submit = pb::Submit { envelopes, body: "body".into(), ..Default::default() };
    let submit = pb::FromDevice { kind: Some(pb::from_device::Kind::Submit(submit)) };
    let forward = Kind::Forward(pb::Forward { session: 7, sender: "id".into(), frame: Some(submit.clone()) });
    let copy = Kind::Copy(pb::Copy { envelopes: vec![envelope.clone()], ..Default::default() });
    let [forward, copy] = [forward, copy].map(|kind| pb::PeerRequest { kind: Some(kind) }.encode_to_vec());
    for (path, frame) in [(IN_SUBMIT, submit.encode_to_vec()), (IN_FORWARD, forward), (IN_COPY, copy)] {
        let found = |bytes| path.iter().copied().try_fold(&frame[..bytes], first_field);
        assert_eq!(found(frame.len()), Some(&envelope[..]));
        assert!((0..frame.len()).all(|bytes| found(bytes).is_none()));
    }
}
