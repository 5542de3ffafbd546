use std::time::Duration;

use postern_gate::{Acquaintance, Gate, Lease, LeaseError, Renewal, Stamp, Terms, Verdict};
use postern_wire::pb::{self, MeasureKind, Reason};
use postern_wire::{
    BootId, BootTime, DeviceId, Entropy, Envelope, GrantId, Hash, Header, KeyRing, MissionTag, Place,
    PublicKey, Signable, SigningKey, Time, merkle,
};

const RELAY: (PublicKey, BootId) = (PublicKey([1; 32]), BootId([2; 16]));
const EDGE: Terms = Terms {
    grant: GrantId([3; 16]),
    sender: DeviceId([4; 16]),
    recipient: DeviceId([5; 16]),
    acquaintance: Acquaintance { since: Time(0), phone: DeviceId([5; 16]) },
    not_after: Time(2_000_000),
    after_revocation: 0,
};
const CHECKPOINT_TIME: u64 = 1_000_000;
const LONG_LIVED: Stamp =
    Stamp { expires_at: Time(1_500_000), received_at: Time(900_000), mission: None, untagged_at: None };
const RIDGE: MissionTag = MissionTag([6; 8]);
const HARBOUR: MissionTag = MissionTag([7; 8]);
const ORDER: Stamp = Stamp { mission: Some(RIDGE), ..LONG_LIVED };

fn at(ms: u64) -> BootTime {
    BootTime(Duration::from_millis(ms))
}

struct Authority {
    key: SigningKey,
    keys: KeyRing,
}

impl Authority {
    fn new() -> Self {
        let (root, key) = (SigningKey::from_seed([6; 32]), SigningKey::from_seed([7; 32]));
        let mut keys = KeyRing::new(root.public());
        keys.add_signer(
            &pb::SignerCard { epoch: 1, key: key.public().to_bytes(), ..Default::default() }.sign(
                keys.network(),
                0,
                &root,
            ),
        )
        .unwrap();
        Self { key, keys }
    }

    fn proof(&self, renewal: &Renewal, revocation: u64, hash: Hash) -> pb::Lease {
        let tree = merkle::Tree::new(vec![
            Hash([9; 32]),
            merkle::leaf(RELAY.0, RELAY.1, renewal.nonce()),
            Hash([8; 32]),
        ]);
        let checkpoint = pb::Checkpoint {
            number: 10,
            time_early: CHECKPOINT_TIME,
            time_late: CHECKPOINT_TIME,
            revocation,
            revocation_hash: hash.to_bytes(),
            nonce_root: tree.root().to_bytes(),
            ..Default::default()
        };
        pb::Lease {
            countersignatures: Vec::new(),
            checkpoint: Some(checkpoint.sign(self.keys.network(), 1, &self.key)),
            boot: RELAY.1.to_bytes(),
            nonce: renewal.nonce().to_bytes(),
            leaf: 1,
            path: tree.path(1),
        }
    }

    fn lease(&self, drawn_ms: u64, received_ms: u64, revocation: u64, hash: Hash) -> Lease {
        let renewal = Renewal::draw(&mut Entropy::from_seed(1), at(drawn_ms));
        renewal.answer(self.proof(&renewal, revocation, hash), RELAY, &self.keys, at(received_ms)).unwrap()
    }
}

fn open_gate(drawn_ms: u64, received_ms: u64) -> Gate {
    let mut gate = Gate::default();
    gate.extend(Authority::new().lease(drawn_ms, received_ms, 0, Hash::default()));
    gate
}

/// Returns the running hash after it.
fn add(gate: &mut Gate, (number, previous): (u64, Hash), request: u8, kind: i32, subject: [u8; 16]) -> Hash {
    let revocation = pb::Revocation {
        number,
        previous_hash: previous.to_bytes(),
        request: vec![request].into(),
        measures: vec![pb::Measure {
            kind,
            subjects: subject.to_vec().into(),
            before: 950_000,
            mission: RIDGE.to_bytes(),
            ..Default::default()
        }],
        ..Default::default()
    };
    let authority = Authority::new();
    let signed = revocation.sign(authority.keys.network(), 1, &authority.key);
    let hash = Hash::of(&[&signed.payload]);
    gate.revocations.add(signed, revocation).unwrap();
    hash
}

fn append(gate: &mut Gate, kind: MeasureKind, subject: [u8; 16]) {
    let tip = (gate.revocations.number() + 1, gate.revocations.hash());
    add(gate, tip, tip.0 as u8, kind.into(), subject);
}

fn outcome(gate: &Gate, ms: u64, terms: &Terms, stamp: Stamp) -> Result<&'static str, Reason> {
    match gate.check(at(ms), terms, stamp) {
        Verdict::Release(_) => Ok("release"),
        Verdict::Notice(_) => Ok("notice"),
        Verdict::Wait(reason) | Verdict::Refuse(reason) => Err(reason),
    }
}

#[test]
fn a_gate_starts_closed() {
    assert_eq!(outcome(&Gate::default(), 0, &EDGE, LONG_LIVED), Err(Reason::Starting));
}

#[test]
fn a_lease_ages_from_its_nonce_not_from_its_arrival() {
    let gate = open_gate(0, 6_000);
    assert_eq!(outcome(&gate, 6_999, &EDGE, LONG_LIVED), Ok("release"));
    assert_eq!(outcome(&gate, 7_000, &EDGE, LONG_LIVED), Err(Reason::CheckpointStale));
    assert_eq!(gate.lease().unwrap().kill_at(None), at(9_000));
}

#[test]
fn the_timer_comes_before_the_expiry_of_exposed_bytes() {
    let gate = open_gate(0, 500);
    assert_eq!(gate.lease().unwrap().kill_at(Some(Time(CHECKPOINT_TIME + 3_000))), at(2_070));
    assert_eq!(gate.lease().unwrap().kill_at(Some(Time(u64::MAX))), at(9_000));
}

#[test]
fn a_replayed_or_borrowed_checkpoint_gives_no_lease() {
    let (authority, mut entropy) = (Authority::new(), Entropy::from_seed(2));
    let (old, new) = (Renewal::draw(&mut entropy, at(0)), Renewal::draw(&mut entropy, at(1)));
    let proof = authority.proof(&old, 0, Hash::default());
    assert_eq!(new.answer(proof.clone(), RELAY, &authority.keys, at(2)).unwrap_err(), LeaseError::OtherNonce);
    let relabelled = pb::Lease { nonce: new.nonce().to_bytes(), ..proof.clone() };
    assert!(matches!(new.answer(relabelled, RELAY, &authority.keys, at(2)), Err(LeaseError::Unproven(_))));
    let other_relay = (PublicKey([0; 32]), RELAY.1);
    assert!(matches!(old.answer(proof, other_relay, &authority.keys, at(2)), Err(LeaseError::Unproven(_))));
}

#[test]
fn a_checkpoint_that_goes_back_or_forks_is_refused() {
    let (authority, mut gate) = (Authority::new(), Gate::default());
    append(&mut gate, MeasureKind::RevokeDevice, EDGE.recipient.0);
    let hash = gate.revocations.hash();
    assert_eq!(gate.vet(&authority.lease(0, 0, 1, hash), 9, 0), Ok(()));
    assert_eq!(gate.vet(&authority.lease(0, 0, 1, hash), 10, 0), Err(LeaseError::GoesBack));
    assert_eq!(gate.vet(&authority.lease(0, 0, 0, Hash::default()), 9, 0), Err(LeaseError::GoesBack));
    assert_eq!(gate.vet(&authority.lease(0, 0, 1, Hash([1; 32])), 9, 0), Err(LeaseError::Forks));
    assert_eq!(gate.vet(&authority.lease(0, 0, 2, Hash([1; 32])), 9, 0), Err(LeaseError::Forks));
}

#[test]
fn a_bundle_becomes_a_notice_as_soon_as_it_is_too_near_its_expiry_to_be_released() {
    let gate = open_gate(0, 1_000);
    let stamp = Stamp { expires_at: Time(CHECKPOINT_TIME + 3_000), ..LONG_LIVED };
    assert_eq!(outcome(&gate, 1_500, &EDGE, stamp), Ok("release"));
    assert_eq!(outcome(&gate, 1_600, &EDGE, stamp), Ok("notice"));
}

#[test]
fn a_lease_that_was_read_late_gives_up_nothing_more_than_four_seconds_early() {
    let gate = open_gate(0, 5_000);
    let stamp = Stamp { expires_at: Time(CHECKPOINT_TIME + 5_000), ..LONG_LIVED };
    assert_eq!(outcome(&gate, 5_900, &EDGE, stamp), Err(Reason::TimeUncertain));
    assert_eq!(outcome(&gate, 6_100, &EDGE, stamp), Ok("notice"));
}

#[test]
fn a_lapsed_grant_holds_bundles_and_notices() {
    let (gate, lapsed) = (open_gate(0, 0), Terms { not_after: Time(CHECKPOINT_TIME), ..EDGE });
    assert_eq!(outcome(&gate, 0, &lapsed, LONG_LIVED), Err(Reason::GrantLapsed));
    let (expired, lapsing) = (
        Stamp { expires_at: Time(1), ..LONG_LIVED },
        Terms { not_after: Time(CHECKPOINT_TIME + 1_000), ..EDGE },
    );
    assert_eq!(outcome(&gate, 0, &lapsed, expired), Err(Reason::GrantLapsed));
    assert_eq!(outcome(&gate, 0, &lapsing, expired), Err(Reason::GrantLapsed));
    assert_eq!(outcome(&gate, 0, &EDGE, expired), Ok("notice"));
}

#[test]
fn each_measure_stops_the_edge() {
    for (kind, subject, reason) in [
        (MeasureKind::RevokeDevice, EDGE.recipient.0, Reason::RecipientRevoked),
        (MeasureKind::RevokeDevice, EDGE.sender.0, Reason::Quarantined),
        (MeasureKind::RevokeGrant, EDGE.grant.0, Reason::EdgeRevoked),
        (MeasureKind::DiscardQuarantine, EDGE.grant.0, Reason::EdgeRevoked),
        (MeasureKind::SuspendDevice, EDGE.recipient.0, Reason::Suspended),
        (MeasureKind::SuspendDevice, EDGE.sender.0, Reason::Suspended),
        (MeasureKind::SuspendGrant, EDGE.grant.0, Reason::Suspended),
        (MeasureKind::HoldGrant, EDGE.grant.0, Reason::EdgeHeld),
    ] {
        let mut gate = open_gate(0, 0);
        append(&mut gate, kind, [0; 16]);
        assert_eq!(outcome(&gate, 0, &EDGE, LONG_LIVED), Ok("release"));
        append(&mut gate, kind, subject);
        assert_eq!(outcome(&gate, 0, &EDGE, LONG_LIVED), Err(reason));
    }
}

#[test]
fn resuming_lifts_a_suspension_but_no_revocation() {
    let mut gate = open_gate(0, 0);
    append(&mut gate, MeasureKind::SuspendDevice, EDGE.recipient.0);
    append(&mut gate, MeasureKind::ResumeDevice, EDGE.recipient.0);
    assert_eq!(outcome(&gate, 0, &EDGE, LONG_LIVED), Ok("release"));
    append(&mut gate, MeasureKind::RevokeDevice, EDGE.recipient.0);
    append(&mut gate, MeasureKind::ResumeDevice, EDGE.recipient.0);
    assert_eq!(outcome(&gate, 0, &EDGE, LONG_LIVED), Err(Reason::RecipientRevoked));
}

#[test]
fn a_quarantine_release_frees_only_what_came_before_its_time() {
    let mut gate = open_gate(0, 0);
    append(&mut gate, MeasureKind::RevokeDevice, EDGE.sender.0);
    append(&mut gate, MeasureKind::ReleaseQuarantine, EDGE.grant.0);
    assert_eq!(outcome(&gate, 0, &EDGE, LONG_LIVED), Ok("release"));
    assert_eq!(
        outcome(&gate, 0, &EDGE, Stamp { received_at: Time(950_000), ..LONG_LIVED }),
        Err(Reason::Quarantined)
    );
}

#[test]
fn either_ends_leaving_stops_that_missions_orders_and_nothing_else() {
    for leaver in [EDGE.sender, EDGE.recipient] {
        let mut gate = open_gate(0, 0);
        append(&mut gate, MeasureKind::LeaveMission, leaver.0);
        assert_eq!(outcome(&gate, 0, &EDGE, ORDER), Ok("notice"));
        assert_eq!(gate.admit_order(&EDGE, RIDGE, [RIDGE].into_iter()), Err(Reason::NotMember));
        assert_eq!(outcome(&gate, 0, &EDGE, Stamp { mission: Some(HARBOUR), ..ORDER }), Ok("release"));
        assert_eq!(outcome(&gate, 0, &EDGE, LONG_LIVED), Ok("release"));
        let lapsing = Terms { not_after: Time(CHECKPOINT_TIME + 1_000), ..EDGE };
        assert_eq!(outcome(&gate, 0, &lapsing, ORDER), Err(Reason::GrantLapsed));

        append(&mut gate, MeasureKind::ReturnToMission, leaver.0);
        assert_eq!(outcome(&gate, 0, &EDGE, ORDER), Ok("release"));
        assert_eq!(gate.admit_order(&EDGE, RIDGE, [HARBOUR, RIDGE].into_iter()), Ok(()));
    }
}

#[test]
fn an_order_for_a_mission_that_the_grant_does_not_name_is_not_admitted() {
    assert_eq!(
        open_gate(0, 0).admit_order(&EDGE, RIDGE, [HARBOUR].into_iter()),
        Err(Reason::DirectoryBehind)
    );
}

#[test]
fn a_hold_and_a_suspension_are_lifted_apart() {
    for [first, second] in [
        [MeasureKind::ResumeGrant, MeasureKind::ReopenGrant],
        [MeasureKind::ReopenGrant, MeasureKind::ResumeGrant],
    ] {
        let mut gate = open_gate(0, 0);
        for kind in [MeasureKind::HoldGrant, MeasureKind::SuspendGrant, first] {
            append(&mut gate, kind, EDGE.grant.0);
        }
        let left = if first == MeasureKind::ResumeGrant { Reason::EdgeHeld } else { Reason::Suspended };
        assert_eq!(outcome(&gate, 0, &EDGE, LONG_LIVED), Err(left));
        assert_eq!(gate.admit(&EDGE), Err(Reason::Suspended));
        append(&mut gate, second, EDGE.grant.0);
        assert_eq!((outcome(&gate, 0, &EDGE, LONG_LIVED), gate.admit(&EDGE)), (Ok("release"), Ok(())));
    }
}

#[test]
fn releasing_a_hold_passes_the_senders_leaving_but_not_the_recipients() {
    let mut gate = open_gate(0, 0);
    append(&mut gate, MeasureKind::HoldGrant, EDGE.grant.0);
    append(&mut gate, MeasureKind::LeaveMission, EDGE.sender.0);
    assert_eq!(outcome(&gate, 0, &EDGE, ORDER), Err(Reason::EdgeHeld));

    append(&mut gate, MeasureKind::ReleaseHeld, EDGE.grant.0);
    assert_eq!(outcome(&gate, 0, &EDGE, ORDER), Ok("release"));
    assert_eq!(
        outcome(&gate, 0, &EDGE, Stamp { received_at: Time(950_000), ..ORDER }),
        Err(Reason::EdgeHeld)
    );
    assert_eq!(gate.admit(&EDGE), Err(Reason::Suspended));

    append(&mut gate, MeasureKind::LeaveMission, EDGE.recipient.0);
    assert_eq!(outcome(&gate, 0, &EDGE, ORDER), Ok("notice"));
    append(&mut gate, MeasureKind::HoldGrant, EDGE.grant.0);
    assert_eq!(outcome(&gate, 0, &EDGE, LONG_LIVED), Err(Reason::EdgeHeld));
}

#[test]
fn an_unknown_measure_stops_every_release() {
    let mut gate = open_gate(0, 0);
    add(&mut gate, (1, Hash::default()), 1, 99, [0; 16]);
    assert_eq!(outcome(&gate, 0, &EDGE, LONG_LIVED), Err(Reason::UnknownRevocation));
}

#[test]
fn a_fork_is_taken_only_once_it_includes_what_it_replaces() {
    let (mut gate, kind) = (open_gate(0, 0), MeasureKind::RevokeDevice.into());
    let own = add(&mut gate, (1, Hash::default()), 1, kind, EDGE.recipient.0);
    let rival = add(&mut gate, (1, Hash::default()), 2, kind, [9; 16]);
    assert_eq!(gate.revocations.hash(), own);
    let renumbered = add(&mut gate, (2, rival), 1, kind, EDGE.recipient.0);
    assert_eq!((gate.revocations.number(), gate.revocations.hash()), (2, renumbered));
    assert!(
        gate.revocations.is_device_revoked(EDGE.recipient)
            && gate.revocations.is_device_revoked(DeviceId([9; 16]))
    );
}

fn envelope(grant: GrantId, body: &[u8]) -> Envelope {
    let header = Header {
        suite: 1,
        sender_epoch: 0,
        recipient_epoch: 0,
        grant,
        place: Place { first: 1, run: 1, seq: 1, parent: 0 },
        expires_at: LONG_LIVED.expires_at,
        horizon: LONG_LIVED.expires_at,
        body_bytes: body.len() as u32,
        body_hash: Hash::of(&[body]),
        ..Header::default()
    };
    Envelope::new(header, &[0; _], &[0; _], |_| [0; _])
}

fn parcel_under(stamp: Stamp, envelope: &Envelope) -> pb::Parcel {
    let gate = open_gate(0, 0);
    let (Verdict::Release(permit) | Verdict::Notice(permit)) = gate.check(at(0), &EDGE, stamp) else {
        panic!("no permit")
    };
    match permit.parcel(envelope.clone(), b"orders"[..].into(), 0).into_parts().1 {
        pb::to_device::Kind::Parcel(parcel) => parcel,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_permit_for_a_notice_lets_out_neither_key_nor_body() {
    let envelope = envelope(EDGE.grant, b"orders");
    let parcel = parcel_under(LONG_LIVED, &envelope);
    assert_eq!((&parcel.envelope, &parcel.body[..]), (envelope.bytes(), &b"orders"[..]));

    let notice = parcel_under(Stamp { expires_at: Time(1), ..LONG_LIVED }, &envelope);
    assert!(notice.body.is_empty());
    assert!(Envelope::parse(notice.envelope).unwrap().wrapped_key().is_none());
}

#[test]
#[should_panic(expected = "a permit is for one edge")]
fn a_permit_builds_no_parcel_of_another_edge() {
    parcel_under(LONG_LIVED, &envelope(GrantId([9; 16]), b"orders"));
}

#[test]
fn a_lease_that_is_read_late_does_not_turn_the_early_bound_back() {
    let mut gate = open_gate(0, 0);
    let before = gate.time(at(8_000)).unwrap().early;
    gate.extend(Authority::new().lease(0, 8_000, 0, Hash::default()));
    assert_eq!(gate.time(at(8_000)).unwrap().early, before);

    // A prompt one does, and so does any after a lease whose key was retired.
    gate.extend(Authority::new().lease(8_000, 8_100, 0, Hash::default()));
    assert_eq!(gate.time(at(8_100)).unwrap().early, Time(CHECKPOINT_TIME));
    gate.extend(gate.lease().unwrap().voided());
    gate.extend(Authority::new().lease(8_100, 16_000, 0, Hash::default()));
    assert_eq!(gate.time(at(16_000)).unwrap().early, Time(CHECKPOINT_TIME));
}
