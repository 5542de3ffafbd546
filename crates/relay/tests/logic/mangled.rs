//! Devices that hold true keys send frames with any values in them. `fuzz/relay.rs` searches from the same script.

use postern_store::{Config, MemoryDisk};
use postern_wire::limits::CHUNK_BYTES;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{AttachedFile, Header, Lane, Message, Place, Receipt, pb};

use crate::authority::{RECIPIENTS, SENDER, key, root};
use crate::rig::{
    NEXT_DAY, Rig, acknowledge, collect, envelope, is_caught_up, place, signed, signed_receipt,
};

const EDGE: u8 = RECIPIENTS[0];
const MAP: &[u8] = b"map";

/// A file's whole way. Before each frame is a byte: the device in its lowest bit, then the relay, and then a pause.
pub(crate) fn script() -> Vec<u8> {
    let header = |seq, body: &[u8]| *envelope(EDGE, place(seq), body, NEXT_DAY).header();
    let (order, long) = (header(1, b"orders").with_urgency(true), [0; CHUNK_BYTES + 20]);
    let piece = |body: &[u8]| {
        let (plain, Place { run, seq, .. }) = (header(1, body), order.place);
        let file = AttachedFile { id: plain.bundle(), bundle: order.bundle(), run, seq };
        Header {
            grant: plain.grant.other_lane(),
            place: Place::of_piece(file.id, 1),
            file: Some(file),
            ..plain
        }
    };
    let (map, photo) = (piece(MAP), piece(&long));
    let submit = |header, body: &'static [u8]| {
        let envelopes = vec![pb::Ticketed { ticket: 1, envelope: signed(header).bytes().clone() }];
        FromDevice::Submit(pb::Submit { envelopes, body: body.into(), ..Default::default() })
    };
    let upload = |index, data: &'static [u8]| {
        let (bundle, grants) = (photo.bundle().to_bytes(), vec![photo.grant.to_bytes()]);
        FromDevice::Upload(pb::Upload { bundle, index, data: data.into(), grants, is_hurried: true })
    };
    let wanted = |it: Header| {
        let (lane, file) = (it.grant.to_bytes(), it.bundle().to_bytes());
        pb::WantedFile { lane, file, from: 1, pieces: 1, ..Default::default() }
    };
    let fetch =
        FromDevice::Fetch(pb::Fetch { request: 1, files: [map, photo].map(wanted).into(), afresh: true });
    let (expires_at, lineage) = (Some(NEXT_DAY), Some(Default::default()));
    let receipt = Receipt {
        grant: map.grant,
        place: map.place,
        expires_at,
        lineage,
        lane: Lane::Files,
        ..Receipt::default()
    };
    let cancel = pb::Cancel {
        grant: photo.grant.to_bytes(),
        run: photo.place.run,
        seq: 1,
        bundle: photo.bundle().to_bytes(),
        expires_at: NEXT_DAY.0,
        ..Default::default()
    };
    let acceptance =
        pb::Acceptance { grant: order.grant.to_bytes(), run: order.place.run, seq: 2, ..Default::default() };
    let grants = vec![order.grant.to_bytes(), map.grant.to_bytes()];
    let frames = [
        (0x10, submit(order, b"orders")),
        (0x10, submit(map, MAP)),
        (0x00, upload(0, &[])),
        (0x00, upload(1, &[0; 20])),
        (0x00, submit(photo, &[])),
        (0x02, submit(header(2, b"more"), b"more")),
        (0x10, FromDevice::Acceptance(acceptance)),
        (0x50, FromDevice::Watch(pb::Watch { grants, request: 1, ..Default::default() })),
        (0x51, collect(1)),
        (0xf1, fetch.clone()),
        (0x01, acknowledge(EDGE, order.place)),
        (0x11, FromDevice::Acknowledge(pb::Acknowledgement::untagged(vec![signed_receipt(EDGE, &receipt)]))),
        (0x10, FromDevice::Cancel(cancel)),
        (0x01, FromDevice::Forgot(pb::Forgot { takeover: 1, ..Default::default() })),
        (0x11, fetch),
    ];
    let encode =
        |(lead, kind)| [vec![lead], pb::FromDevice { kind: Some(kind) }.encode_length_delimited_to_vec()];
    frames.into_iter().flat_map(encode).flatten().collect()
}

fn frames(mut script: &[u8]) -> impl Iterator<Item = (usize, FromDevice)> {
    std::iter::from_fn(move || {
        let lead = usize::from(*script.split_off_first()?);
        Some((lead, pb::FromDevice::decode_length_delimited(&mut script).ok()?.kind?))
    })
}

/// Adds what no mutation would hit on: signatures, and a whole chunk for an empty one.
fn complete(frame: &mut FromDevice) {
    match frame {
        FromDevice::Upload(upload) if upload.data.is_empty() => upload.data = vec![0; CHUNK_BYTES].into(),
        FromDevice::Acceptance(it) => *it = it.clone().signed(root().public().network(), &key(SENDER)),
        FromDevice::Acknowledge(batch) => {
            for bytes in &mut batch.receipts {
                *bytes = Receipt::parse(bytes).map_or(bytes.clone(), |it| signed_receipt(EDGE, &it));
            }
        }
        _ => {}
    }
}

/// No relay may panic, and each must open what it has stored and serve again. Returns whether the map was handed over.
pub(crate) fn play(script: &[u8]) -> bool {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::tiny());
    rig.run(100);
    let mut links = [[None; 3]; 2];
    for (lead, mut frame) in frames(script) {
        let (device, relay) = (lead & 1, (lead >> 1 & 7) % 3);
        let open = links[device][relay].filter(|link| rig.is_connected(*link));
        let link =
            *links[device][relay].insert(open.unwrap_or_else(|| rig.connect(relay, [SENDER, EDGE][device])));
        complete(&mut frame);
        rig.send(link, frame);
        rig.run(lead as u64 >> 4);
    }
    let told = Vec::from_iter(links[1].into_iter().flatten().flat_map(|link| rig.told(link)));
    // Long enough for what waits to be sorted.
    rig.run(300);
    (0..3).for_each(|relay| rig.restart(relay));
    rig.run(100);
    assert!((0..3).all(|relay| rig.is_whole(relay) && rig.report(relay).damaged == 0));
    let [_, bystander] = [EDGE, SENDER].map(|device| {
        let link = rig.connect(0, device);
        rig.send(link, collect(1));
        link
    });
    rig.run(30);
    assert!(is_caught_up(&rig.told(bystander), 1));
    told.iter().any(|it| matches!(it, ToDevice::Parcel(parcel) if parcel.body == MAP))
}

#[test]
fn no_mangled_frame_about_a_file_breaks_a_relay() {
    assert!(play(&script()));
    let count = frames(&script()).count();
    for seed in 0..std::env::var("POSTERN_SEEDS").map_or(30, |count| count.parse().unwrap()) {
        let (mut script, mut dice) = (script(), postern_wire::Entropy::from_seed(seed));
        for _ in 0..=dice.below(12) {
            let (mut mangled, at) = (script.clone(), dice.below(script.len() as u64 - 8) as usize);
            mangled[at..=at + dice.below(8) as usize].fill([0, 0xff, 1, 0x7f][dice.below(4) as usize]);
            if frames(&mangled).count() == count {
                script = mangled;
            }
        }
        assert!(std::panic::catch_unwind(|| play(&script)).is_ok(), "seed {seed}");
    }
}
