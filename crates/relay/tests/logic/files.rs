//! The pieces of files: what keeps them, what stops them, and what their handover counts as.

use postern_store::{Config, MemoryDisk};
use postern_wire::limits::{CHUNK_BYTES, PIECE_BYTES};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{AttachedFile, BundleId, GrantId, Header, Lane, Place, Receipt, pb};

use crate::authority::{MISSION, RECIPIENTS, SENDER};
use crate::rig::{
    Device, NEXT_DAY, Rig, acknowledge, collect, envelope, is_caught_up, place, signed, signed_receipt,
};

const EDGE: u8 = RECIPIENTS[0];
const MAP: &[u8] = b"map";

fn rig_with(store: Config) -> Rig {
    let mut rig = Rig::cold(MemoryDisk::new(0), store);
    rig.run(100);
    rig
}

/// It lists every file here. No relay has it.
fn order() -> Header {
    *envelope(EDGE, place(1), b"orders", NEXT_DAY).header()
}

#[test]
fn a_releases_preview_counts_neither_half_a_file_nor_what_is_free_already() {
    let (rig, first_half) = (&mut with_map(), vec![7; PIECE_BYTES]);
    let whole = sole_piece(b"second half");
    submit(rig, Header { file: whole.file, place: whole.place, ..sole_piece(&first_half) }, &first_half);
    submit(rig, order(), b"orders");
    rig.run(500);
    rig.authority.order(pb::MeasureKind::RevokeDevice, SENDER);
    let counts = |rig: &mut Rig, skips_released| {
        rig.run(50);
        let grants = vec![order().grant.to_bytes()];
        let inspect = pb::Inspect { grants, received_before: u64::MAX, skips_released, ..Default::default() };
        rig.tell_feed(1, pb::feed_reply::Kind::Inspect(inspect));
        rig.run(5);
        let edge = rig.members[1].inspection.take().unwrap().edges.remove(0);
        (edge.files, edge.earlier_files, edge.earlier)
    };
    assert_eq!(counts(rig, true), (2, 1, Some(1)));
    rig.authority.order_before(pb::MeasureKind::ReleaseQuarantine, EDGE, (rig.start + rig.now().0).0);
    assert_eq!([counts(rig, true), counts(rig, false)], [(2, 0, Some(0)), (2, 1, Some(1))]);
}

fn sole_piece(body: &[u8]) -> Header {
    let (plain, Place { run, seq, .. }) = (*envelope(EDGE, place(1), body, NEXT_DAY).header(), order().place);
    let file = AttachedFile { id: plain.bundle(), bundle: order().bundle(), run, seq };
    Header { grant: plain.grant.other_lane(), place: Place::of_piece(file.id, 1), file: Some(file), ..plain }
}

fn submit(rig: &mut Rig, header: Header, body: &[u8]) -> Device {
    let (sender, is_long) = (rig.connect(0, SENDER), body.len() > CHUNK_BYTES);
    for (index, data) in (0..).zip(body.chunks(CHUNK_BYTES).filter(|_| is_long)) {
        let (bundle, grants, data) =
            (header.bundle().to_bytes(), vec![header.grant.to_bytes()], data.to_vec().into());
        rig.send(sender, FromDevice::Upload(pb::Upload { bundle, index, data, grants, is_hurried: false }));
    }
    rig.submit(sender, &[signed(header)], if is_long { &[] } else { body });
    sender
}

fn with_map() -> Rig {
    let mut rig = rig_with(Config::default());
    submit(&mut rig, sole_piece(MAP), MAP);
    rig.run(50);
    assert_eq!(held(&rig), [1; 3]);
    rig
}

fn held(rig: &Rig) -> [u64; 3] {
    [0, 1, 2].map(|relay| rig.report(relay).bundles)
}

fn gets_map(rig: &mut Rig, relay: usize) -> bool {
    gets_map_among(rig, relay, 1)
}

fn gets_map_among(rig: &mut Rig, relay: usize, pieces: u32) -> bool {
    let (phone, piece) = (rig.connect(relay, EDGE), sole_piece(MAP));
    let (lane, file) = (piece.grant.to_bytes(), piece.bundle().to_bytes());
    let files = vec![pb::WantedFile { lane, file, from: 1, pieces, ..Default::default() }];
    rig.send(phone, collect(1));
    rig.send(phone, FromDevice::Fetch(pb::Fetch { request: 1, files, afresh: false }));
    rig.run(100);
    rig.told(phone).iter().any(|it| matches!(it, ToDevice::Parcel(parcel) if parcel.body == MAP))
}

/// Whether it was never handed over, if there is an answer.
fn take_back(rig: &mut Rig, header: Header) -> Option<bool> {
    take_back_with(rig, header, &[])
}

fn take_back_with(rig: &mut Rig, header: Header, files: &[&[u8]]) -> Option<bool> {
    let sender = rig.connect(0, SENDER);
    let cancel = pb::Cancel {
        grant: header.grant.to_bytes(),
        run: header.place.run,
        seq: header.place.seq,
        bundle: header.bundle().to_bytes(),
        expires_at: NEXT_DAY.0,
        expired_and_queued_after: Some(0),
        take_back: true,
        files: files.iter().map(|it| sole_piece(it).bundle().to_bytes()).collect(),
        ..Default::default()
    };
    rig.send(sender, FromDevice::Cancel(cancel));
    rig.run(100);
    rig.told(sender).into_iter().find_map(|frame| match frame {
        ToDevice::CancelAnswer(answer) => Some(answer.never_handed),
        _ => None,
    })
}

fn acknowledge_pieces(grant: GrantId, place: Place) -> FromDevice {
    let (expires_at, lineage) = (Some(NEXT_DAY), Some(Default::default()));
    let receipt = Receipt { grant, place, expires_at, lineage, lane: Lane::Files, ..Receipt::default() };
    FromDevice::Acknowledge(pb::Acknowledgement::untagged(vec![signed_receipt(EDGE, &receipt)]))
}

/// Runs until relay 0 answers. Returns whether the phone may then forget the receipt.
fn sign_for_map(rig: &mut Rig) -> bool {
    let (phone, Header { grant, place, .. }) = (rig.connect(0, EDGE), sole_piece(MAP));
    rig.send(phone, collect(1));
    rig.run(50);
    rig.send(phone, acknowledge_pieces(grant, place));
    rig.send(phone, FromDevice::Fetch(pb::Fetch { request: 1, ..Default::default() }));
    let answer = (0..500).find_map(|_| {
        rig.run(1);
        rig.told(phone)
            .into_iter()
            .find_map(|it| if let ToDevice::Fetched(it) = it { Some(it) } else { None })
    });
    !answer.unwrap().sign_again
}

#[test]
fn a_merge_that_hurries_a_file_stops_no_other_bulk() {
    let (rig, film) = (&mut rig_with(Config::default()), vec![1; 64 * CHUNK_BYTES]);
    submit(rig, sole_piece(&film), &film);
    let epoch = rig.report(0).placement_epoch;
    for peer in [1, 2] {
        let summary = pb::Summary { merge: u64::MAX, epoch, answers_marks: true, ..Default::default() };
        rig.ask_as_peer(peer, 0, pb::peer_request::Kind::Summary(summary));
    }
    rig.run(100);
    let photo = vec![2; 2 * CHUNK_BYTES];
    submit(rig, *envelope(EDGE, place(2), &photo, NEXT_DAY).header(), &photo);
    rig.run(100);
    assert_eq!(held(rig), [2; 3]);
}

#[test]
fn a_piece_counts_as_a_handover_of_its_bundle() {
    let rig = &mut with_map();
    assert!(gets_map(rig, 1));
    assert_eq!(take_back(rig, order()), Some(false));
    rig.authority.revoke_edge(EDGE);
    rig.run(50);
    let evidence = rig.members[1].testimony.clone().unwrap().evidence.unwrap();
    let stretch = pb::Stretch { run: order().place.run, from: 1, to: 1, ..Default::default() };
    assert_eq!(evidence.mailboxes[0].edges[0].handed, [stretch]);
}

#[test]
fn testimony_tells_of_files_that_wait_were_handed_over_and_are_signed_for() {
    let run = sole_piece(MAP).place.run;
    for (is_handed, is_signed) in [(false, false), (true, false), (true, true)] {
        let rig = &mut with_map();
        assert!(!is_handed || gets_map(rig, 1));
        assert!(!is_signed || sign_for_map(rig));
        rig.authority.revoke_edge(EDGE);
        rig.run(50);
        let evidence = rig.members[1].testimony.clone().unwrap().evidence.unwrap();
        let files = evidence.mailboxes[0].edges[0].files.clone().unwrap();
        let waiting = Vec::from_iter(files.waiting.iter().map(|it| it.run));
        let expected = [!is_signed, is_handed, is_signed].map(|is_so| Vec::from_iter(is_so.then_some(run)));
        assert_eq!([waiting, files.handed, files.collected], expected);
        assert!(evidence.counts_files && !files.is_cut_short);
    }
}

#[test]
fn the_fence_of_its_bundle_stops_a_piece() {
    let rig = &mut with_map();
    assert_eq!(take_back(rig, order()), Some(true));
    assert!(!gets_map(rig, 1));
}

#[test]
fn a_receipt_that_its_signer_may_forget_outlasts_a_power_cut() {
    let rig = &mut with_map();
    assert!(sign_for_map(rig));
    for relay in 0..3 {
        rig.disk(relay).lose_power();
        rig.restart(relay);
    }
    rig.run(300);
    assert_eq!(held(rig), [0; 3]);
}

#[test]
fn a_file_goes_on_when_a_receipt_has_freed_the_piece_that_was_asked_for() {
    let (rig, sole) = (&mut rig_with(Config::default()), sole_piece(MAP));
    let first = Header { place: sole.place, file: sole.file, ..sole_piece(b"legend") };
    submit(rig, first, b"legend");
    submit(rig, Header { place: Place::of_piece(sole.bundle(), 2), ..sole }, MAP);
    rig.run(50);
    assert!(sign_for_map(rig));
    assert_eq!(held(rig), [1; 3]);
    assert!(gets_map_among(rig, 0, 2));
}

#[test]
fn one_zones_disk_lets_no_receipt_be_forgotten() {
    let rig = &mut with_map();
    [1, 2].into_iter().for_each(|relay| rig.disk(relay).stall(true));
    assert!(!sign_for_map(rig));
    rig.disk(2).stall(false);
    assert!(sign_for_map(rig));
}

#[test]
fn a_receipt_that_its_signer_may_forget_outlasts_its_relay_and_a_power_cut() {
    let rig = &mut with_map();
    assert!(sign_for_map(rig));
    rig.stop(0);
    for relay in [1, 2] {
        rig.disk(relay).lose_power();
        rig.restart(relay);
    }
    rig.run(300);
    assert_eq!([1, 2].map(|relay| rig.report(relay).bundles), [0; 2]);
}

#[test]
fn a_relay_whose_disk_hangs_lets_no_receipt_be_forgotten() {
    let rig = &mut with_map();
    rig.disk(0).stall(true);
    assert!(!sign_for_map(rig));
}

#[test]
fn a_relay_that_missed_the_cancellation_frees_the_file_and_brings_it_to_no_other() {
    let rig = &mut with_map();
    rig.stop(2);
    take_back(rig, sole_piece(MAP));
    rig.unanswered = Some(2);
    [2, 1].into_iter().for_each(|relay| rig.restart(relay));
    rig.run(500);
    assert_eq!(held(rig), [0; 3]);
    assert!(rig.is_whole(1));
}

#[test]
fn a_start_brings_no_cancelled_piece_back() {
    let rig = &mut with_map();
    take_back(rig, sole_piece(MAP));
    rig.restart(0);
    assert_eq!(held(rig), [0; 3]);
}

#[test]
fn a_piece_that_comes_after_its_cancellation_goes_at_its_relays_next_merge() {
    for other_cancellations in [0, 8] {
        let rig = &mut with_map();
        take_back(rig, sole_piece(MAP));
        (0..other_cancellations).for_each(|file| _ = take_back(rig, sole_piece(&[file])));
        submit(rig, sole_piece(MAP), MAP);
        rig.run(100);
        let phone = rig.connect(0, EDGE);
        rig.send(phone, collect(1));
        rig.run(300);
        assert_eq!(held(rig)[0], 0, "beside {other_cancellations} other cancellations");
    }
}

/// Relay 0 has missed the cancellation of a file that takes several answers, and does not get to ask.
fn with_missed_cancellation() -> Rig {
    let (mut rig, film) = (rig_with(Config::default()), vec![1; 600 << 10]);
    let piece = sole_piece(&film);
    for number in 1..=3 {
        let body = vec![number as u8; film.len()];
        let place = Place::of_piece(piece.bundle(), number);
        submit(&mut rig, Header { place, file: piece.file, ..sole_piece(&body) }, &body);
        rig.run(100);
    }
    let before = rig.disk(0).snapshot();
    take_back(&mut rig, piece);
    (rig.members[0].disk, rig.unanswered) = (before, Some(0));
    rig
}

#[test]
fn a_relay_that_returns_with_a_cancelled_file_to_no_partition_lets_it_go() {
    let rig = &mut with_missed_cancellation();
    rig.authority.has_dropped_first = true;
    rig.run(100);
    rig.restart(0);
    assert_eq!(held(rig), [3, 0, 0]);
    rig.run(500);
    let before = rig.merge_bytes;
    rig.run(300);
    assert!(held(rig) == [0; 3] && rig.merge_bytes - before < CHUNK_BYTES);
}

#[test]
fn a_merge_that_keeps_bringing_nothing_slows_down_and_is_reported() {
    let rig = &mut with_missed_cancellation();
    rig.loses_notes = true;
    [0, 1].into_iter().for_each(|relay| rig.restart(relay));
    rig.run(3_000);
    let before = rig.merge_bytes;
    rig.run(1_000);
    assert!(rig.merge_bytes - before < 3 << 20);
    assert_eq!(rig.report(1).stuck_merges.len(), 1);
    rig.loses_notes = false;
    rig.run(7_000);
    assert!(held(rig) == [0; 3] && rig.report(1).stuck_merges.is_empty());
}

#[test]
fn pieces_outlast_restarts_while_the_journal_is_sorted_and_cleaned() {
    let rig = &mut rig_with(Config { segment_bytes: 4 << 10, ..Config::tiny() });
    for seq in 1..=20 {
        let body = &[seq as u8; 500];
        rig.run(200);
        submit(rig, sole_piece(body), body);
        submit(rig, *envelope(EDGE, place(seq), body, NEXT_DAY).header(), body);
        rig.run(50 * seq);
        rig.restart(0);
        assert_eq!(rig.report(0).bundles, 2 * seq);
    }
}

#[test]
fn a_relay_that_is_alone_lets_no_receipt_be_forgotten() {
    let rig = &mut with_map();
    rig.apart = vec![(0, 1), (0, 2)];
    rig.run(500);
    assert!(!sign_for_map(rig));
}

#[test]
fn a_sender_that_has_forgotten_its_cancellation_is_shown_that_and_no_loss() {
    let (rig, piece) = (&mut with_map(), sole_piece(MAP));
    let kept = |rig: &mut Rig| {
        let (sender, grants, after) =
            (rig.connect(0, SENDER), vec![piece.grant.to_bytes()], vec![piece.place.run]);
        rig.send(sender, FromDevice::Watch(pb::Watch { grants, after, request: 1, ..Default::default() }));
        rig.run(20);
        let answer = rig
            .told(sender)
            .into_iter()
            .find_map(|it| if let ToDevice::Watched(it) = it { Some(it) } else { None });
        answer.unwrap().files.first().map(|file| (file.through, file.fence.is_some()))
    };
    assert_eq!(kept(rig), Some((1, false)));
    assert_eq!(take_back(rig, piece), Some(true));
    assert_eq!(kept(rig), Some((u32::MAX, true)));
}

/// A phone that has asked for the files with these sole pieces, in this order.
fn fetching(rig: &mut Rig, bodies: &[&[u8]]) -> Device {
    let want = |piece: Header| pb::WantedFile {
        lane: piece.grant.to_bytes(),
        file: piece.bundle().to_bytes(),
        from: 1,
        pieces: 1,
        ..Default::default()
    };
    let (phone, files) = (rig.connect(0, EDGE), bodies.iter().map(|body| want(sole_piece(body))).collect());
    rig.send(phone, collect(1));
    rig.send(phone, FromDevice::Fetch(pb::Fetch { request: 1, files, afresh: false }));
    phone
}

/// The pieces that have come, and the news.
fn fetched(rig: &mut Rig, phone: Device) -> (Vec<Vec<u8>>, Vec<pb::FileNews>) {
    let (mut bodies, mut news) = (Vec::new(), Vec::new());
    rig.run(100);
    for frame in rig.told(phone) {
        match frame {
            ToDevice::Parcel(parcel) => bodies.push(parcel.body.to_vec()),
            ToDevice::Fetched(answer) => news.extend(answer.news),
            _ => {}
        }
    }
    (bodies, news)
}

#[test]
fn a_file_that_a_release_does_not_free_is_called_held_and_holds_up_no_other() {
    let (rig, late, unsent) = (&mut with_map(), &b"late"[..], &b"unsent"[..]);
    rig.run(500);
    let theft = rig.start + rig.now().0;
    submit(rig, sole_piece(late), late);
    rig.run(50);
    rig.authority.order(pb::MeasureKind::RevokeDevice, SENDER);
    rig.authority.order_before(pb::MeasureKind::ReleaseQuarantine, EDGE, theft.0);
    rig.run(50);
    let phone = fetching(rig, &[late, unsent, MAP]);
    let (bodies, news) = fetched(rig, phone);
    assert_eq!(bodies, [MAP]);
    let is_held = |body| news.iter().any(|it| it.is_held && it.file == sole_piece(body).bundle().0[..]);
    assert_eq!([late, unsent, MAP].map(is_held), [true, true, false]);

    rig.authority.order_before(pb::MeasureKind::ReleaseQuarantine, EDGE, u64::MAX);
    assert_eq!(fetched(rig, phone).0, [late]);
}

#[test]
fn a_discarded_file_is_called_withheld() {
    let rig = &mut with_map();
    rig.authority.order(pb::MeasureKind::RevokeDevice, SENDER);
    rig.authority.order(pb::MeasureKind::DiscardQuarantine, EDGE);
    rig.run(50);
    let phone = fetching(rig, &[MAP]);
    assert!(matches!(fetched(rig, phone).1[..], [pb::FileNews { is_withheld: true, is_held: true, .. }]));
}

const SEALED: &[u8] = b"the name of the map";

fn slip() -> pb::Slip {
    let (lane, file) = (sole_piece(MAP).grant.to_bytes(), sole_piece(MAP).bundle().to_bytes());
    pb::Slip { lane, file, pieces: 1, expires_at: NEXT_DAY.0, sealed: SEALED.into(), ..Default::default() }
}

fn ask_about_slips(rig: &mut Rig, relay: usize, slips: pb::Slips) -> Option<pb::Slips> {
    let phone = rig.connect(relay, EDGE);
    rig.send(phone, FromDevice::GiveUps(pb::GiveUps { slips: Some(slips), ..Default::default() }));
    rig.run(50);
    rig.told(phone).into_iter().find_map(|it| if let ToDevice::GiveUps(it) = it { it.slips } else { None })
}

fn leave_slip(rig: &mut Rig) {
    assert!(
        ask_about_slips(rig, 0, pb::Slips { slips: vec![slip()], ..Default::default() }).unwrap().are_kept
    );
}

fn slips_at(rig: &mut Rig, relay: usize) -> Option<Vec<pb::Slip>> {
    ask_about_slips(rig, relay, pb::Slips { wanted: 9, holds_receipts: true, ..Default::default() })
        .map(|it| it.slips)
}

#[test]
fn a_slip_outlasts_each_disk_in_turn_until_its_file_is_signed_for() {
    let rig = &mut with_map();
    leave_slip(rig);
    for relay in 0..3 {
        rig.wipe(relay);
        rig.run(500);
        assert_eq!(slips_at(rig, relay), Some(vec![slip()]));
    }
    assert!(sign_for_map(rig));
    assert_eq!(slips_at(rig, 1), Some(Vec::new()));
}

#[test]
fn a_suspended_phone_gets_no_slips() {
    let rig = &mut with_map();
    leave_slip(rig);
    rig.authority.order(pb::MeasureKind::SuspendDevice, EDGE);
    rig.run(50);
    assert_eq!(slips_at(rig, 0), None);
}

#[test]
fn a_revoked_phones_slips_are_erased_needed_or_not() {
    for is_signed_for in [false, true] {
        let rig = &mut with_map();
        let is_legible = |rig: &Rig| {
            let shows = |data: &mut Vec<u8>| data.windows(SEALED.len()).any(|it| it == SEALED);
            let disks = [0, 1, 2].map(|relay| rig.disk(relay));
            disks.map(|disk| disk.files().iter().any(|(name, _)| disk.edit(name, shows) == Some(true)))
        };
        leave_slip(rig);
        assert_eq!(is_legible(rig), [true; 3]);
        assert!(!is_signed_for || sign_for_map(rig));
        rig.run(1_100);
        rig.authority.order(pb::MeasureKind::RevokeDevice, EDGE);
        rig.run(3_500);
        assert_eq!(is_legible(rig), [false; 3]);
    }
}

#[test]
fn a_sender_hears_of_an_awaited_file_unless_its_last_piece_is_there() {
    for (mut rig, count) in [(rig_with(Config::default()), 1), (with_map(), 0)] {
        let awaited = |rig: &mut Rig, sender| -> usize {
            rig.run(50);
            rig.told(sender)
                .iter()
                .map(|it| if let ToDevice::Answers(it) = it { it.awaited.len() } else { 0 })
                .sum()
        };
        let early = submit(&mut rig, order(), b"orders");
        rig.run(50);
        leave_slip(&mut rig);
        assert_eq!(awaited(&mut rig, early), count);
        let late = submit(&mut rig, order(), b"orders");
        assert_eq!(awaited(&mut rig, late), count);
        let in_same_run = submit(&mut rig, *envelope(EDGE, place(2), b"more", NEXT_DAY).header(), b"more");
        assert_eq!(awaited(&mut rig, in_same_run), count);
    }
}

#[test]
fn reports_count_a_file_apart_from_bundles_even_on_an_edge_that_has_had_none() {
    let mut rig = with_map();
    for (received_before, earlier_files) in [(1, 0), (u64::MAX, 1)] {
        let inspect =
            pb::Inspect { grants: vec![order().grant.to_bytes()], received_before, ..Default::default() };
        rig.tell_feed(1, pb::feed_reply::Kind::Inspect(inspect));
        rig.run(5);
        let edge = rig.members[1].inspection.take().unwrap().edges.remove(0);
        assert_eq!((edge.bundles, edge.files, edge.earlier_files), (0, 1, earlier_files));
    }
    let queues = rig.report(1).usage.unwrap().queues;
    assert_eq!(Vec::from_iter(queues.iter().map(|it| (it.bundles, it.files))), [(0, 1)]);
}

#[test]
fn pieces_are_in_their_senders_account_for_files_until_they_go_and_across_a_restart() {
    let (mut rig, film) = (with_map(), vec![7; 3 * CHUNK_BYTES]);
    submit(&mut rig, sole_piece(&film), &film);
    rig.run(100);
    rig.restart(1);
    rig.run(200);
    let holdings = |rig: &Rig| [0, 1, 2].map(|relay| rig.report(relay).usage.unwrap().senders.remove(0));
    assert!(holdings(&rig).iter().all(|it| it.file_bytes == it.bytes && it.bytes > film.len() as u64));
    take_back(&mut rig, sole_piece(&film));
    assert!(holdings(&rig).iter().all(|it| it.file_bytes == it.bytes && it.bytes < film.len() as u64));
}

#[test]
fn a_piece_that_comes_behind_its_fence_does_not_hide_the_cause() {
    let (rig, piece) = (&mut rig_with(Config::default()), sole_piece(MAP));
    let (phone, sender) = (fetching(rig, &[MAP]), rig.connect(0, SENDER));
    rig.run(10);
    let cancel = pb::Cancel {
        grant: piece.grant.to_bytes(),
        bundle: piece.bundle().to_bytes(),
        expires_at: NEXT_DAY.0,
        expired_and_queued_after: Some(0),
        take_back: true,
        is_cancellation: true,
        file_fault: pb::FileFault::Damaged.into(),
        ..Default::default()
    };
    rig.send(sender, FromDevice::Cancel(cancel));
    rig.submit(sender, &[signed(piece)], MAP);
    let (parcels, news) = fetched(rig, phone);
    assert_eq!((parcels.len(), news.first().map(pb::FileNews::fault)), (0, Some(pb::FileFault::Damaged)));
}

#[test]
fn a_frame_that_names_an_edge_again_and_again_goes_through_its_slips_once() {
    let mut rig = with_map();
    for part in 0..4 {
        let of_stored_run =
            |last| pb::Slip { file: [&slip().file[..14], &[part, last]].concat().into(), ..slip() };
        let slips = pb::Slips { slips: (0..=u8::MAX).map(of_stored_run).collect(), ..Default::default() };
        assert!(ask_about_slips(&mut rig, 0, slips).unwrap().are_kept);
    }
    let envelope = signed(order()).bytes().clone();
    let envelopes = (1..=1_000).map(|ticket| pb::Ticketed { ticket, envelope: envelope.clone() }).collect();
    for frame in [
        FromDevice::Watch(pb::Watch { grants: vec![order().grant.to_bytes(); 1_000], ..Default::default() }),
        FromDevice::Submit(pb::Submit { envelopes, body: b"orders"[..].into(), ..Default::default() }),
    ] {
        let sender = rig.connect(0, SENDER);
        rig.steps_at_once = 0;
        rig.send(sender, frame);
        rig.run(100);
        assert!(rig.steps_at_once < crate::large::STEPS_AT_ONCE_MAX, "{}", rig.steps_at_once);
    }
}

#[test]
fn a_file_is_fenced_with_its_bundle_so_a_sender_that_forgets_the_request_hears_of_it() {
    let (rig, piece) = (&mut with_map(), sole_piece(MAP));
    assert_eq!(take_back_with(rig, order(), &[MAP]), Some(true));
    assert_eq!(held(rig), [0; 3]);
    let (sender, grants, after) =
        (rig.connect(1, SENDER), vec![piece.grant.to_bytes()], vec![piece.place.run]);
    rig.send(sender, FromDevice::Watch(pb::Watch { grants, after, request: 1, ..Default::default() }));
    rig.run(50);
    assert!(
        rig.told(sender).iter().any(|it| matches!(it, ToDevice::Watched(it) if it.files[0].fence.is_some()))
    );
}

#[test]
fn a_suspended_sender_fences_no_file_by_repeating_a_cancellation() {
    let rig = &mut with_map();
    take_back(rig, order());
    rig.authority.order(pb::MeasureKind::SuspendDevice, SENDER);
    rig.run(50);
    assert_eq!(take_back_with(rig, order(), &[MAP]), Some(true));
    assert_eq!(held(rig), [1; 3]);
}

#[test]
fn no_release_shows_a_slip_unless_it_frees_the_file() {
    let released_before = |time: u64| {
        let mut rig = with_map();
        leave_slip(&mut rig);
        rig.authority.order(pb::MeasureKind::RevokeDevice, SENDER);
        rig.authority.order_before(pb::MeasureKind::ReleaseQuarantine, EDGE, time);
        rig.run(50);
        rig
    };
    let times = Vec::from_iter((with_map().start.0..).take(4_096));
    let first = times.partition_point(|time| !gets_map(&mut released_before(*time), 0));
    let is_shown = |index: usize| slips_at(&mut released_before(times[index]), 0) == Some(vec![slip()]);
    assert_eq!([first - 1, first].map(is_shown), [false, true]);
}

#[test]
fn a_sender_hears_of_an_awaited_file_though_its_link_has_first_cancelled_something() {
    let rig = &mut rig_with(Config::default());
    leave_slip(rig);
    let (sender, Header { grant, place: Place { run, seq, .. }, .. }) = (rig.connect(0, SENDER), order());
    let (grant, bundle, expires_at) = (grant.to_bytes(), order().bundle().to_bytes(), NEXT_DAY.0);
    let cancel = pb::Cancel { grant, run, seq, bundle, expires_at, take_back: true, ..Default::default() };
    rig.send(sender, FromDevice::Cancel(cancel));
    rig.run(50);
    let counts = [2, 3].map(|seq| {
        rig.submit(sender, &[envelope(EDGE, place(seq), b"more", NEXT_DAY)], b"more");
        rig.run(50);
        rig.told(sender)
            .iter()
            .filter(|it| matches!(it, ToDevice::Answers(it) if !it.awaited.is_empty()))
            .count()
    });
    assert_eq!(counts, [1, 0]);
}

#[test]
fn a_slip_says_if_a_leaving_has_stopped_its_file() {
    for (measure, not_member) in
        [(pb::MeasureKind::LeaveMission, true), (pb::MeasureKind::SuspendDevice, false)]
    {
        let rig = &mut rig_with(Config::default());
        let slips = vec![pb::Slip { mission: MISSION.to_bytes(), ..slip() }];
        ask_about_slips(rig, 0, pb::Slips { slips, ..Default::default() });
        rig.authority.order(measure, SENDER);
        rig.run(50);
        let slip = slips_at(rig, 1).unwrap().remove(0);
        assert_eq!((slip.sealed.len(), slip.not_member), (0, not_member));
    }
}

#[test]
fn a_hole_lasts_only_if_its_sender_is_revoked_and_two_custodians_have_it() {
    use pb::MeasureKind::{RevokeDevice, SuspendDevice};
    for (measure, keepers, hole) in [(RevokeDevice, 0, 1), (RevokeDevice, 2, 0), (SuspendDevice, 0, 0)] {
        let rig = &mut rig_with(Config::default());
        leave_slip(rig);
        if keepers > 0 {
            rig.apart = vec![(0, 2), (1, 2)];
            submit(rig, sole_piece(MAP), MAP);
            rig.run(50);
            (rig.apart, rig.unanswered) = (Vec::new(), Some(2));
        }
        rig.authority.order(measure, SENDER);
        rig.run(300);
        let phone = fetching(rig, &[MAP]);
        assert_eq!(fetched(rig, phone).1[0].is_stranded, hole > 0);
        assert_eq!(slips_at(rig, 2).unwrap()[0].lasting_hole, hole);
    }
}

/// Piece `seq` of a file, which has its edge's number.
fn offer_piece(rig: &mut Rig, edge: u8, seq: u32) -> Option<pb::Reason> {
    let body = [&[edge, seq as u8][..], &[0; PIECE_BYTES - 2]].concat();
    let plain = *envelope(edge, place(1), &body, NEXT_DAY).header();
    let file = AttachedFile { id: BundleId([edge; _]), ..sole_piece(MAP).file.unwrap() };
    let (grant, place) = (plain.grant.other_lane(), Place::of_piece(file.id, seq));
    let sender = submit(rig, Header { grant, place, file: Some(file), ..plain }, &body);
    rig.run(150);
    let mut answers = rig.told(sender).into_iter();
    answers
        .find_map(|it| if let ToDevice::Answers(it) = it { Some(it.refused.first()?.reason()) } else { None })
}

fn await_file(rig: &mut Rig, edge: u8, pieces: u32, is_taken_whole: bool) {
    let (lane, file) = (GrantId([edge; _]).other_lane().to_bytes(), BundleId([edge; _]).to_bytes());
    let slips = vec![pb::Slip { lane, file, pieces, is_taken_whole, ..slip() }];
    let (phone, slips) = (rig.connect(0, edge), Some(pb::Slips { slips, ..Default::default() }));
    rig.send(phone, FromDevice::GiveUps(pb::GiveUps { slips, ..Default::default() }));
    rig.run(50);
}

fn rig_for_two_gateways() -> Rig {
    let mut rig = Rig::cold(
        MemoryDisk::new(0),
        Config { disk_bytes_max: 32 << 20, segment_bytes: 1 << 20, ..Config::default() },
    );
    rig.run(100);
    rig
}

#[test]
fn a_file_is_refused_for_good_once_a_later_slip_says_that_it_is_taken_whole() {
    let rig = &mut rig_for_two_gateways();
    await_file(rig, EDGE, 100, false);
    let (seq, reason) = (1..100).find_map(|seq| Some((seq, offer_piece(rig, EDGE, seq)?))).unwrap();
    assert_eq!(reason, pb::Reason::QuotaExceeded);
    await_file(rig, EDGE, 100, true);
    assert_eq!(offer_piece(rig, EDGE, seq), Some(pb::Reason::PayloadTooLarge));
}

#[test]
fn of_two_gateways_files_that_leave_each_other_no_room_one_is_refused_for_good() {
    let alone = &mut rig_for_two_gateways();
    let fitting = (1..100).take_while(|seq| offer_piece(alone, EDGE, *seq).is_none()).count() as u32;
    let rig = &mut rig_for_two_gateways();
    RECIPIENTS.into_iter().for_each(|edge| await_file(rig, edge, fitting, true));
    let mut next = [1, 1];
    let refusals = std::iter::repeat_with(|| {
        [0, 1].map(|index| {
            let refusal = offer_piece(rig, RECIPIENTS[index], next[index]);
            next[index] += u32::from(refusal.is_none());
            refusal
        })
    });
    let last = refusals.take(100).find(|it| it.iter().all(Option::is_some)).unwrap();
    assert_eq!(
        last,
        [pb::Reason::QuotaExceeded, pb::Reason::PayloadTooLarge].map(Some),
        "{next:?} of {fitting}"
    );
}

#[test]
fn a_file_that_lacks_only_a_whole_ones_room_waits_for_that_ones_receipt() {
    let (rig, later) = (&mut rig_for_two_gateways(), RECIPIENTS[1]);
    let fitting = (1..100).take_while(|seq| offer_piece(rig, EDGE, *seq).is_none()).count() as u32;
    RECIPIENTS.into_iter().for_each(|edge| await_file(rig, edge, fitting, true));
    let refused = (1..=fitting).find(|seq| offer_piece(rig, later, *seq).is_some()).unwrap();
    assert_eq!(offer_piece(rig, later, refused), Some(pb::Reason::QuotaExceeded));

    let (grant, place) = (order().grant.other_lane(), Place::of_piece(BundleId([EDGE; _]), fitting));
    let gateway = rig.connect(0, EDGE);
    rig.send(gateway, acknowledge_pieces(grant, place));
    rig.run(300);
    assert!((refused..=fitting).all(|seq| offer_piece(rig, later, seq).is_none()));
}

/// A phone leaves a slip and signs for a bundle while every disk hangs. Returns the link of its restored backup.
fn restore_while_disks_hang(rig: &mut Rig, holds_receipts: bool) -> Device {
    (0..3).for_each(|relay| rig.disk(relay).stall(true));
    let (phone, slips) =
        (rig.connect(0, EDGE), Some(pb::Slips { slips: vec![slip()], holds_receipts, ..Default::default() }));
    rig.send(phone, FromDevice::GiveUps(pb::GiveUps { slips, ..Default::default() }));
    rig.send(phone, acknowledge(EDGE, place(1)));
    rig.run(50);
    let restored = rig.connect(0, EDGE);
    rig.send(restored, collect(1));
    rig.send(
        restored,
        FromDevice::Rewind(pb::Rewind { grant: order().grant.to_bytes(), ..Default::default() }),
    );
    rig.run(50);
    restored
}

fn has_reminder(told: &[ToDevice]) -> bool {
    told.iter().any(|it| matches!(it, ToDevice::Reminders(_)))
}

#[test]
fn a_phone_that_is_reminded_of_a_bundle_finds_its_slip_after_a_power_cut() {
    let rig = &mut with_map();
    submit(rig, order(), b"orders");
    rig.run(50);
    let synced = [0, 1, 2].map(|relay| rig.disk(relay).snapshot());
    let restored = restore_while_disks_hang(rig, false);
    let is_reminded = has_reminder(&rig.told(restored));
    for (relay, disk) in synced.into_iter().enumerate() {
        rig.members[relay].disk = disk;
        rig.restart(relay);
    }
    rig.run(300);
    let slips = slips_at(rig, 0).unwrap();
    assert!(!is_reminded || slips == [slip()]);
}

#[test]
fn a_phone_whose_reminder_waits_for_the_disk_is_sent_on_and_gets_it_if_it_stays() {
    let rig = &mut with_map();
    submit(rig, order(), b"orders");
    rig.run(50);
    let restored = restore_while_disks_hang(rig, false);
    rig.run(300);
    let told = rig.told(restored);
    assert!(
        matches!(told.last(), Some(ToDevice::Verdict(it)) if it.delayed() == pb::Reason::Busy),
        "{told:?}"
    );
    (0..3).for_each(|relay| rig.disk(relay).stall(false));
    rig.run(300);
    let told = rig.told(restored);
    assert!(has_reminder(&told) && is_caught_up(&told, 1), "{told:?}");
}

#[test]
fn a_relay_says_that_it_alone_has_a_slip_only_while_no_other_answers_and_once_its_disk_has_it() {
    for (hanging, answers) in [(0..0, &[(true, false)][..]), (1..3, &[(false, true)]), (0..3, &[])] {
        let rig = &mut with_map();
        hanging.for_each(|relay| rig.disk(relay).stall(true));
        let (phone, slips) =
            (rig.connect(0, EDGE), Some(pb::Slips { slips: vec![slip()], ..Default::default() }));
        rig.send(phone, FromDevice::GiveUps(pb::GiveUps { slips, ..Default::default() }));
        rig.run(300);
        let told = rig.told(phone).into_iter();
        let told = told.filter_map(|it| if let ToDevice::GiveUps(it) = it { it.slips } else { None });
        assert_eq!(Vec::from_iter(told.map(|it| (it.are_kept, it.are_kept_here))), answers);
    }
}

#[test]
fn a_phone_that_holds_its_receipts_is_reminded_while_every_disk_hangs() {
    let rig = &mut with_map();
    submit(rig, order(), b"orders");
    rig.run(50);
    let restored = restore_while_disks_hang(rig, true);
    assert!(has_reminder(&rig.told(restored)));
}

#[test]
fn a_phone_that_signs_early_is_to_search_again_until_every_custodian_has_answered() {
    let rig = &mut with_map();
    let search = |rig: &mut Rig, holds_receipts, after: &[u8]| {
        let slips =
            Some(pb::Slips { wanted: 1, holds_receipts, after: after.to_vec().into(), ..Default::default() });
        let phone = rig.connect(1, EDGE);
        rig.send(phone, FromDevice::GiveUps(pb::GiveUps { slips, ..Default::default() }));
        rig.run(300);
        let mut told = rig.told(phone).into_iter();
        told.find_map(|it| if let ToDevice::GiveUps(it) = it { it.slips } else { None }).unwrap().slips
    };
    assert_eq!(search(rig, false, &[]), []);
    rig.disk(0).stall(true);
    submit(rig, order(), b"orders");
    assert_eq!(search(rig, true, &[]), []);
    let [withheld] = &search(rig, false, &[])[..] else { panic!("the search has ended for good") };
    assert!(withheld.sealed.is_empty() && !withheld.not_member);
    assert_eq!(search(rig, false, &[&withheld.lane[..], &withheld.file].concat()), []);
}

#[test]
fn a_slip_that_is_saved_is_answered_for_without_waiting_for_the_disk() {
    let rig = &mut with_map();
    leave_slip(rig);
    (0..3).for_each(|relay| rig.disk(relay).stall(true));
    submit(rig, order(), b"orders");
    rig.run(50);
    leave_slip(rig);
}

#[test]
fn full_disks_save_a_slip_but_leave_some_of_the_reserve() {
    let rig = &mut rig_with(Config::tiny());
    submit(rig, sole_piece(MAP), MAP);
    rig.run(50);
    crate::full_disks::fill_with_grants(rig);
    assert!((0..3).all(|relay| rig.report(relay).disk_full));
    leave_slip(rig);
    let numbered =
        |last| pb::Slip { file: [last; 16].to_vec().into(), sealed: vec![1; 1_000].into(), ..slip() };
    let flood = pb::Slips { slips: (1..=u8::MAX).map(numbered).collect(), ..Default::default() };
    assert!(!ask_about_slips(rig, 0, flood).unwrap().are_kept);
    for relay in 0..3 {
        rig.disk(relay).set_capacity(None);
        rig.disk(relay).lose_power();
        rig.restart(relay);
    }
    rig.run(1_000);
    let all = pb::Slips { wanted: 256, holds_receipts: true, ..Default::default() };
    assert!(ask_about_slips(rig, 1, all).unwrap().slips.contains(&slip()));
}

#[test]
fn a_release_shows_no_slip_of_a_file_whose_first_piece_came_later_than_its_last() {
    let rig = &mut rig_with(Config::default());
    let last =
        Header { place: Place { seq: 2, ..sole_piece(MAP).place }, horizon: NEXT_DAY, ..sole_piece(MAP) };
    let body = vec![7; PIECE_BYTES];
    let plain = *envelope(EDGE, place(1), &body, NEXT_DAY).header();
    submit(rig, last, MAP);
    rig.run(1_000);
    submit(
        rig,
        Header { body_bytes: plain.body_bytes, body_hash: plain.body_hash, ..sole_piece(MAP) },
        &body,
    );
    rig.run(500);
    assert_eq!(held(rig), [2; 3]);
    ask_about_slips(
        rig,
        0,
        pb::Slips { slips: vec![pb::Slip { pieces: 2, ..slip() }], ..Default::default() },
    );
    rig.authority.order(pb::MeasureKind::RevokeDevice, SENDER);
    for (released_ms, is_shown) in [(5_000, false), (15_000, true)] {
        rig.authority.order_before(pb::MeasureKind::ReleaseQuarantine, EDGE, rig.start.0 + released_ms);
        rig.run(50);
        assert_eq!(!slips_at(rig, 0).unwrap()[0].sealed.is_empty(), is_shown, "{released_ms} ms");
    }
}
