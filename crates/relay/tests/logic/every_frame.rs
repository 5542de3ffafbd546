//! Floods of every kind of frame, from good, suspended and revoked devices, at a large and branched mailbox.
//! Work is counted in the relay's steps, and apart from those in the bytes that it allocates.

use allocation_counter::measure;
use bytes::Bytes;
use postern_relay::steps_taken;
use postern_store::{Config, MemoryDisk};
use postern_wire::pb::MeasureKind;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Entropy, GrantId, Message, Place, pb};

use crate::authority::{RECIPIENTS, SENDER, card, retirement};
use crate::rig::{Device, NEXT_DAY, Rig, collect, envelope, is_caught_up, place, receipt};

const EDGE: u8 = RECIPIENTS[0];
const BYSTANDER: u8 = RECIPIENTS[1];
/// Each of three branches has this many bundles.
const BRANCH: u64 = 40_000;
const SHORT_RUNS: u64 = 1_000;
const RECEIPTS: u64 = 1_000;
const IDLE_EDGES: u64 = 20_000;
/// A step of the rig is 10 ms. In each, a device sends what one read of its socket can bring.
const FLOOD_STEPS: u64 = 300;
const READ_BYTES: usize = 64 << 10;
const FRAMES_A_READ_MAX: usize = 300;

/// What one frame, or one turn of one relay, may cost. Both are far below the mailbox's size times a read's frames.
const STEPS_AT_ONCE_MAX: u64 = 200_000;
const ALLOCATED_AT_ONCE_MAX: u64 = 16 << 20;
/// What a whole flood may cost the three relays. The allowances of an edge's two devices come to 20 million.
const STEPS_MAX: u64 = 30_000_000;
const KEPT_BYTES_MAX: i64 = 8 << 20;
/// Each relay takes a good sender's bundles until 16 MiB wait for its disk.
const KEPT_BUNDLE_BYTES_MAX: i64 = 3 * (48 << 20);

/// One frame of each kind that the decoder knows, so that a new kind cannot be left out.
fn every_kind() -> Vec<FromDevice> {
    let fields = (1..1_024u32).flat_map(|number| [number << 3, number << 3 | 2]);
    let frames = fields.map(|key| [key as u8 | 0x80, (key >> 7) as u8, 0]);
    frames.filter_map(|frame| pb::FromDevice::decode(&frame[..]).ok()?.kind).collect()
}

fn edge_id() -> Bytes {
    GrantId([EDGE; 16]).to_bytes()
}

fn submit(places: impl Iterator<Item = Place>) -> FromDevice {
    let ticketed = |place: Place| pb::Ticketed {
        ticket: place.seq,
        envelope: envelope(EDGE, place, b"order", NEXT_DAY).bytes().clone(),
    };
    FromDevice::Submit(pb::Submit {
        envelopes: places.map(ticketed).collect(),
        body: "order".into(),
        ..Default::default()
    })
}

fn on_branch(run: u64, seq: u64) -> Place {
    Place { first: 2, run, seq, parent: place(1).run }
}

/// It frees nothing, and is news as long as `count` rises.
fn idle_receipt(edge: u8, run: u64, count: u64) -> Bytes {
    receipt(edge, Place { first: 1 << 30, run: 1 << 30 | run, seq: (1 << 30) + count, parent: 1 })
}

/// The dearest frames of a kind. `count` rises by one with each.
fn hostile(kind: &FromDevice, device: u8, count: u64, entropy: &mut Entropy) -> FromDevice {
    let mut any = |below| entropy.below(below);
    match kind {
        FromDevice::Hello(_) => FromDevice::Hello(pb::Hello {
            retirement: (any(50) == 0).then(|| pb::Retirement { bulletin: None, ..retirement() }),
            ..pb::Hello::new(Some(card(device)))
        }),
        FromDevice::Join(_) => FromDevice::Join(pb::Join { enrolment: Some(card(device)) }),
        FromDevice::Submit(_) => submit(std::iter::once(match any(3) {
            // Each second one fills a gap.
            0 => on_branch(50, 2 + (count ^ 1)),
            1 => on_branch(1_000_000 + count, 2),
            _ => on_branch(100, 2 + any(BRANCH)),
        })),
        FromDevice::Upload(_) => FromDevice::Upload(pb::Upload {
            is_hurried: false,
            bundle: u128::from(count / 2).to_be_bytes().to_vec().into(),
            index: (count % 2) as u32,
            data: vec![0; [1, 16_400][any(2) as usize]].into(),
            grants: vec![edge_id(); 1 + any(2) as usize * 999],
        }),
        FromDevice::Collect(_) => collect(count),
        FromDevice::Acknowledge(_) => {
            let edge = if any(100) == 0 { BYSTANDER } else { EDGE };
            FromDevice::Acknowledge(pb::Acknowledgement::untagged(vec![idle_receipt(
                edge,
                any(RECEIPTS),
                1 + count,
            )]))
        }
        FromDevice::Rewind(_) => FromDevice::Rewind(pb::Rewind {
            grant: edge_id(),
            gaps: vec![
                pb::Gap {
                    run: 7,
                    seq: 2,
                    first: 1,
                    parent: 0,
                    unwanted_through: u64::MAX,
                    ..Default::default()
                };
                64 * (count % 2) as usize
            ],
            ..Default::default()
        }),
        FromDevice::Watch(_) => FromDevice::Watch(pb::Watch {
            grants: vec![edge_id(); 100],
            request: 1,
            everywhere: true,
            ..Default::default()
        }),
        FromDevice::Fetch(_) => {
            let lane = postern_wire::GrantId::parse(&edge_id()).unwrap().other_lane().to_bytes();
            let file = |index: u64| (u128::from(index) << 64).to_be_bytes().to_vec().into();
            let wanted = |index| pb::WantedFile {
                lane: lane.clone(),
                file: file(index),
                from: 1,
                pieces: 9,
                ..Default::default()
            };
            FromDevice::Fetch(pb::Fetch {
                request: 1,
                files: (1..=1_000).map(wanted).collect(),
                afresh: count.is_multiple_of(4),
            })
        }
        FromDevice::Ping(_) => FromDevice::Ping(pb::Ping::default()),
        FromDevice::Lookout(_) => FromDevice::Lookout(vec![7; 32].into()),
        FromDevice::Credit(_) => FromDevice::Credit(count * 16),
        FromDevice::OrdinaryCredit(_) => FromDevice::OrdinaryCredit(count * 16),
        FromDevice::Forgot(_) => FromDevice::Forgot(pb::Forgot { takeover: 1, ..Default::default() }),
        FromDevice::Cancel(_) => FromDevice::Cancel(pb::Cancel {
            grant: edge_id(),
            run: 100 + any(4),
            seq: 2 + any(BRANCH),
            bundle: u128::from(count).to_be_bytes().to_vec().into(),
            expires_at: NEXT_DAY.0,
            expired_and_queued_after: count.is_multiple_of(2).then_some(0),
            take_back: count.is_multiple_of(3),
            has_one_number: count.is_multiple_of(3),
            is_cancellation: count.is_multiple_of(6),
            is_budgeted: count.is_multiple_of(5),
            ..Default::default()
        }),
        FromDevice::Acceptance(_) => FromDevice::Acceptance(pb::Acceptance {
            grant: edge_id(),
            run: 100 + any(4),
            seq: 2,
            signature: vec![count as u8; 64].into(),
        }),
        FromDevice::GiveUps(_) => {
            let mark = |index: u64| u128::from(64 * count + index).to_be_bytes().to_vec().into();
            let give_up = |index| pb::GiveUp { mark: mark(index), until: NEXT_DAY.0, ..Default::default() };
            FromDevice::GiveUps(pb::GiveUps { give_ups: (0..64).map(give_up).collect(), slips: None })
        }
        FromDevice::WakeToken(_) => FromDevice::WakeToken(
            ["a", "b"][count as usize % 2].repeat(postern_wire::limits::WAKE_TOKEN_BYTES_MAX),
        ),
    }
}

fn with_large_mailbox() -> Rig {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::default());
    let idle_edge = |number: u64| {
        let id = Bytes::from(u128::from(number).to_be_bytes().to_vec());
        let grant = pb::Grant {
            number: 1,
            grant: id.clone(),
            sender: id,
            recipient: edge_id(),
            ..Default::default()
        };
        pb::Signed { payload: grant.encode_to_vec().into(), signer: 1, signature: vec![0; 64].into() }
    };
    rig.directory.grants.extend((0..IDLE_EDGES).map(idle_edge));
    rig.run(200);
    let sender = rig.connect(0, SENDER);
    let branches = (100..103).flat_map(|run| (2..2 + BRANCH).map(move |seq| on_branch(run, seq)));
    let short_runs = (0..SHORT_RUNS).map(|run| on_branch(1_000 + run, 2));
    let places: Vec<_> = [place(1)].into_iter().chain(branches).chain(short_runs).collect();
    for part in places.chunks(1_000) {
        rig.send(sender, submit(part.iter().copied()));
        rig.run(3);
    }
    let (recipient, receipts) = (rig.connect(0, EDGE), (0..RECEIPTS).map(|run| idle_receipt(EDGE, run, 0)));
    rig.send(recipient, FromDevice::Acknowledge(pb::Acknowledgement::untagged(receipts.collect())));
    rig.hang_up(recipient);
    rig.run(100);
    assert!((0..3).all(|relay| rig.report(relay).bundles == places.len() as u64));
    rig
}

#[derive(Debug, Default)]
struct Cost {
    steps: u64,
    steps_at_once: u64,
    allocated_at_once: u64,
}

impl Cost {
    fn add(&mut self, work: impl FnOnce()) {
        self.add_shared(1, work);
    }

    fn add_turn(&mut self, rig: &mut Rig) {
        self.add_shared(rig.members.len() as u64, || rig.run(1));
    }

    fn add_shared(&mut self, relays: u64, work: impl FnOnce()) {
        let before = steps_taken();
        self.allocated_at_once = self.allocated_at_once.max(measure(work).bytes_total / relays);
        self.steps += steps_taken() - before;
        self.steps_at_once = self.steps_at_once.max((steps_taken() - before) / relays);
    }
}

/// The recipient collects all the while, slowly, and acknowledges nothing.
fn start(rig: &mut Rig, device: u8) -> Device {
    let link = rig.connect(0, device);
    rig.send(link, FromDevice::Credit(1 << 20));
    rig.send(link, collect(1));
    link
}

/// The disks are stuck, so that whatever is written stays in memory.
fn flood(rig: &mut Rig, kind: &FromDevice, device: u8, entropy: &mut Entropy) -> Result<(), String> {
    let (mut cost, mut count) = (Cost::default(), 0);
    let collector = start(rig, EDGE);
    rig.run(300);
    rig.told(collector);
    rig.members.iter().for_each(|member| member.disk.stall(true));
    // Two links take each other's stream away.
    let mut links = [if device == EDGE { collector } else { rig.connect(0, device) }, rig.connect(0, device)];
    // What housekeeping frees must not hide what the flood keeps, so it is counted from the lowest point.
    let (mut kept, mut kept_most) = (0, 0);
    for _ in 0..FLOOD_STEPS {
        let memory = measure(|| {
            let (mut bytes, first) = (0, count);
            while cost.steps <= STEPS_MAX && bytes < READ_BYTES && count - first < FRAMES_A_READ_MAX as u64 {
                let link = &mut links[usize::from(entropy.below(4) == 0)];
                if !rig.is_connected(*link) {
                    cost.add(|| *link = rig.connect(0, device));
                }
                if rig.is_paused(*link) {
                    break;
                }
                let frame = hostile(kind, device, count, entropy);
                (bytes, count) = (bytes + frame.encoded_len(), count + 1);
                cost.add(|| rig.send(*link, frame));
            }
            cost.add_turn(rig);
            [collector, links[0], links[1]].into_iter().for_each(|link| drop(rig.told(link)));
        });
        kept = (kept + memory.bytes_current).max(0);
        kept_most = kept.max(kept_most);
    }
    let brings_bundles = device == SENDER && matches!(kind, FromDevice::Submit(_) | FromDevice::Upload(_));
    let kept_max = if brings_bundles { KEPT_BUNDLE_BYTES_MAX } else { KEPT_BYTES_MAX };
    let is_accepting = brings_bundles || rig.members.iter().all(|member| member.relay.accepting().is_ok());
    let bystander = rig.connect(0, BYSTANDER);
    rig.send(bystander, collect(1));
    rig.run(20);
    let is_served = is_caught_up(&rig.told(bystander), 1);
    rig.members.iter().for_each(|member| member.disk.stall(false));
    [collector, links[0], links[1], bystander].into_iter().for_each(|link| rig.hang_up(link));

    let name: String = format!("{kind:?}").chars().take_while(char::is_ascii_alphabetic).collect();
    let outcome = format!(
        "{count} of {name} from {device}: {cost:?}, kept {kept_most} bytes, accepting {is_accepting}, serving {is_served}"
    );
    println!("{outcome}");
    let is_cheap = cost.steps <= STEPS_MAX
        && cost.steps_at_once <= STEPS_AT_ONCE_MAX
        && cost.allocated_at_once <= ALLOCATED_AT_ONCE_MAX
        && kept_most <= kept_max;
    if is_cheap && is_accepting && is_served { Ok(()) } else { Err(outcome) }
}

fn withstands_every_kind(device: u8, measure: Option<MeasureKind>) {
    let seed = u64::from(device) << 8 | measure.unwrap_or_default() as u64;
    let (mut rig, mut entropy) = (with_large_mailbox(), Entropy::from_seed(seed));
    measure.into_iter().for_each(|measure| rig.authority.order(measure, device));
    let mut kinds = every_kind();
    assert!(kinds.iter().any(|kind| matches!(kind, FromDevice::WakeToken(_))));
    // A kind that is newer than `Fetch` goes last, so that adding one leaves the others' floods as they were.
    let drawn = 1 + kinds.iter().position(|kind| matches!(kind, FromDevice::Fetch(_))).unwrap();
    kinds[..drawn].sort_by_cached_key(|_| entropy.below(1_000));
    let failures: Vec<_> =
        kinds.iter().filter_map(|kind| flood(&mut rig, kind, device, &mut entropy).err()).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn a_good_recipient_buys_no_unbounded_work() {
    withstands_every_kind(EDGE, None);
}

#[test]
fn a_suspended_recipient_buys_no_unbounded_work() {
    withstands_every_kind(EDGE, Some(MeasureKind::SuspendDevice));
}

#[test]
fn a_revoked_recipient_buys_no_unbounded_work() {
    withstands_every_kind(EDGE, Some(MeasureKind::RevokeDevice));
}

#[test]
fn a_good_sender_buys_no_unbounded_work() {
    withstands_every_kind(SENDER, None);
}

#[test]
fn a_suspended_sender_buys_no_unbounded_work() {
    withstands_every_kind(SENDER, Some(MeasureKind::SuspendDevice));
}

#[test]
fn a_revoked_sender_buys_no_unbounded_work() {
    withstands_every_kind(SENDER, Some(MeasureKind::RevokeDevice));
}

#[test]
fn purging_a_large_mailbox_takes_many_short_turns() {
    let (mut rig, mut cost) = (with_large_mailbox(), Cost::default());
    rig.authority.revoke_edge(EDGE);
    for _ in 0..1_000 {
        // Testimony looks at each bundle once, and frees none.
        let has_testified = rig.members.iter().all(|member| member.testimony.is_some());
        let before = rig.report(0).bundles;
        if has_testified {
            cost.add(|| rig.run(1))
        } else {
            rig.run(1)
        }
        assert!(before - rig.report(0).bundles < BRANCH / 2);
    }
    assert!(rig.report(0).bundles == 0 && cost.steps_at_once < 3 * BRANCH, "{cost:?}");
}

#[test]
fn a_large_directory_comes_whole_and_ahead_of_the_verdict_in_many_short_turns() {
    let (mut rig, mut cost) = (with_large_mailbox(), Cost::default());
    let (mut phone, mut grants, mut grants_at_once) = (None, 0, 0);
    cost.add(|| phone = Some(start(&mut rig, EDGE)));
    for _ in 0..100 {
        rig.run(1);
        let before = grants;
        for frame in rig.told(phone.unwrap()) {
            match frame {
                ToDevice::Directory(part) => grants += part.grants.len() as u64,
                ToDevice::Parcel(_) | ToDevice::Verdict(_) => assert_eq!(grants, IDLE_EDGES + 1),
                _ => {}
            }
        }
        grants_at_once = grants_at_once.max(grants - before);
    }
    assert!(
        grants == IDLE_EDGES + 1 && grants_at_once < IDLE_EDGES / 4,
        "{grants}, {grants_at_once} at once"
    );
}

#[test]
fn a_large_mailbox_expires_in_many_short_turns() {
    let (mut rig, mut cost) = (with_large_mailbox(), Cost::default());
    rig.start = NEXT_DAY;
    (0..1_000).for_each(|_| cost.add(|| rig.run(1)));
    // One header stands for each branch, and counts no more once the recipient's receipts have gone past it.
    assert!(
        rig.report(0).bundles == 0
            && rig.report(0).bundle_bytes < (3 + SHORT_RUNS) * 300
            && cost.steps_at_once <= STEPS_AT_ONCE_MAX,
        "{cost:?}"
    );
}

#[test]
fn no_turn_looks_at_all_of_many_sessions_and_yet_each_silent_one_is_ended() {
    const SESSIONS: u64 = 40_000;
    let (mut rig, mut cost) = (Rig::new(), Cost::default());
    let links: Vec<_> = (0..SESSIONS).map(|_| rig.open(0, EDGE)).collect();
    (0..postern_wire::limits::HANDSHAKE_TIME_MAX.as_millis() / 10 + 100)
        .for_each(|_| cost.add(|| rig.run(1)));
    assert!(links.into_iter().all(|link| !rig.is_connected(link)));
    assert!((1..SESSIONS / 4).contains(&cost.steps_at_once), "{cost:?}");
}

#[test]
fn a_restored_authority_gets_a_large_directory_whole_in_many_short_turns() {
    let (mut rig, mut grants) = (with_large_mailbox(), 0);
    rig.recall(0);
    for _ in 0..1_000 {
        rig.run(1);
        let frames = std::mem::take(&mut rig.members[0].recalled);
        let count: usize =
            frames.iter().flat_map(|frame| &frame.directory).map(|part| part.grants.len()).sum();
        assert!((count as u64) < IDLE_EDGES / 4);
        grants += count;
        if frames.last().is_some_and(|frame| !frame.more) {
            return assert_eq!(grants, rig.directory.grants.len());
        }
    }
    panic!("the answer has no end");
}

#[test]
fn a_sender_gets_no_more_work_by_way_of_another_relay_and_is_told_to_try_again() {
    let (mut rig, mut cost, mut refused) = (with_large_mailbox(), Cost::default(), 0);
    let sender = rig.connect(1, SENDER);
    let branch = |run: u64| submit(std::iter::once(on_branch(1_000_000 + run, 2)));
    for step in 0..FLOOD_STEPS {
        (0..100).for_each(|frame| cost.add(|| rig.forward(sender, SENDER, 0, branch(100 * step + frame))));
        cost.add_turn(&mut rig);
        for frame in rig.told(sender) {
            let ToDevice::Answers(answers) = frame else { continue };
            assert!(answers.refused.iter().all(|refusal| refusal.reason() == pb::Reason::Busy));
            refused += answers.refused.len();
        }
    }
    assert!(cost.steps <= STEPS_MAX && refused > 0, "{cost:?}");
    rig.run(100);
    rig.told(sender);
    rig.forward(sender, SENDER, 0, branch(100 * FLOOD_STEPS));
    rig.run(10);
    assert!(
        rig.told(sender).iter().any(|frame| matches!(frame, ToDevice::Answers(it) if it.stored.len() == 1))
    );
}
