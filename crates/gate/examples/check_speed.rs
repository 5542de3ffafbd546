//! Times one gate check, alone and with the look-up of a random grant, at two numbers of grants.
//! As in the incident, one device in thirteen and one grant in a hundred are revoked.

use std::error::Error;
use std::hint::black_box;
use std::time::{Duration, Instant};

use postern_gate::{Acquaintance, Gate, Renewal, Stamp, Terms, Verdict};
use postern_wire::pb::{self, MeasureKind};
use postern_wire::{
    BootId, BootTime, DeviceId, Entropy, GrantId, Hash, IdMap, KeyRing, Signable, SigningKey, Time, merkle,
};

const CHECKS: usize = 5_000_000;

fn main() -> Result<(), Box<dyn Error>> {
    let mut entropy = Entropy::from_os();
    for grants in [500_000, 5_000_000] {
        let devices: Vec<_> = (0..grants * 2 / 25).map(|_| DeviceId(entropy.bytes())).collect();
        let edges: Vec<_> = (0..grants).map(|_| random_terms(&devices, &mut entropy)).collect();
        let gate = gate_for(&devices, &edges, &mut entropy)?;
        let table: IdMap<_, _> = edges.iter().map(|terms| (terms.grant, *terms)).collect();
        let asked: Vec<_> = (0..CHECKS).map(|_| edges[entropy.below(grants) as usize]).collect();
        let (alone_ns, released) = time(&gate, asked.iter());
        let (with_look_up_ns, released_too) = time(&gate, asked.iter().map(|terms| &table[&terms.grant]));
        assert_eq!(released, released_too);
        println!(
            r#"{{"grants":{grants},"check_ns":{alone_ns:.1},"with_look_up_ns":{with_look_up_ns:.1},"released":{released}}}"#
        );
    }
    Ok(())
}

fn random_terms(devices: &[DeviceId], entropy: &mut Entropy) -> Terms {
    let [sender, recipient] = [(); 2].map(|()| devices[entropy.below(devices.len() as u64) as usize]);
    Terms {
        grant: GrantId(entropy.bytes()),
        sender,
        recipient,
        acquaintance: Acquaintance { since: Time(0), phone: recipient },
        not_after: Time(u64::MAX),
        after_revocation: 0,
    }
}

fn gate_for(devices: &[DeviceId], edges: &[Terms], entropy: &mut Entropy) -> Result<Gate, Box<dyn Error>> {
    let key = SigningKey::generate(entropy);
    let mut keys = KeyRing::new(key.public());
    keys.add_signer(&pb::SignerCard { epoch: 1, key: key.public().to_bytes(), ..Default::default() }.sign(
        keys.network(),
        0,
        &key,
    ))?;

    let measure = |kind: MeasureKind, subjects: Vec<u8>| pb::Measure {
        kind: kind.into(),
        subjects: subjects.into(),
        ..Default::default()
    };
    let measures = vec![
        measure(MeasureKind::RevokeDevice, devices.iter().step_by(13).flat_map(|device| device.0).collect()),
        measure(
            MeasureKind::RevokeGrant,
            edges.iter().step_by(100).flat_map(|terms| terms.grant.0).collect(),
        ),
    ];
    let revocation = pb::Revocation {
        number: 1,
        previous_hash: Hash::default().to_bytes(),
        measures,
        ..Default::default()
    };
    let mut gate = Gate::default();
    gate.revocations.add(revocation.sign(keys.network(), 1, &key), revocation)?;

    let (renewal, boot) = (Renewal::draw(entropy, BootTime::default()), BootId::default());
    let nonce_root = merkle::leaf(key.public(), boot, renewal.nonce()).to_bytes();
    let checkpoint = Some(pb::Checkpoint { nonce_root, ..Default::default() }.sign(keys.network(), 1, &key));
    let proof = pb::Lease {
        checkpoint,
        boot: boot.to_bytes(),
        nonce: renewal.nonce().to_bytes(),
        ..Default::default()
    };
    gate.extend(renewal.answer(proof, (key.public(), boot), &keys, BootTime::default())?);
    Ok(gate)
}

/// Nanoseconds for each check, and how many passed.
fn time<'a>(gate: &Gate, asked: impl Iterator<Item = &'a Terms>) -> (f64, usize) {
    let (now, stamp) = (
        BootTime(Duration::from_secs(1)),
        Stamp { expires_at: Time(u64::MAX), received_at: Time(0), mission: None, untagged_at: None },
    );
    let start = Instant::now();
    let released = asked
        .filter(|terms| matches!(gate.check(black_box(now), terms, black_box(stamp)), Verdict::Release(_)))
        .count();
    (start.elapsed().as_nanos() as f64 / CHECKS as f64, released)
}
