//! When relays want a phone woken.

use postern_wire::pb::from_device::Kind as FromDevice;

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{NEXT_DAY, Rig, envelope, place};

const EDGE: u8 = RECIPIENTS[0];

fn with_token(token: &str) -> Rig {
    let mut rig = Rig::new();
    let phone = rig.connect(1, EDGE);
    rig.send(phone, FromDevice::WakeToken(token.into()));
    rig.run(10);
    rig
}

fn send(rig: &mut Rig, relay: usize, seq: u64) {
    let sender = rig.connect(relay, SENDER);
    rig.submit(sender, &[envelope(EDGE, place(seq), b"orders", NEXT_DAY)], b"orders");
}

/// The relays that call in that time. Only the calls of those that `reach` the endpoint go through.
fn callers(rig: &mut Rig, seconds: u64, reach: &[usize]) -> Vec<usize> {
    let mut callers = Vec::new();
    for _ in 0..seconds * 10 {
        rig.run(10);
        let now = rig.now();
        for (index, member) in rig.members.iter_mut().enumerate() {
            let Some(call) = member.relay.next_wake_call(now) else { continue };
            callers.push(index);
            if reach.contains(&index) {
                member.relay.wake_call_went_through(now, call.device);
            }
        }
    }
    callers
}

#[test]
fn custodians_take_turns_until_a_call_goes_through_and_later_mail_waits_five_minutes() {
    let mut rig = with_token("token");
    (0..3).for_each(|relay| send(&mut rig, relay, relay as u64 + 1));
    assert_eq!(callers(&mut rig, 60, &[1, 2]), [0, 1]);
    send(&mut rig, 2, 4);
    assert!(callers(&mut rig, 240, &[0]).is_empty());
    assert_eq!(callers(&mut rig, 400, &[0]), [0]);
}

#[test]
fn a_stale_relay_calls_nobody_and_a_revocation_ends_the_retries() {
    let mut rig = with_token("token");
    rig.members[0].is_cut_from_authority = true;
    rig.run(800);
    send(&mut rig, 1, 1);
    assert_eq!(callers(&mut rig, 14, &[]), [1, 2]);
    rig.authority.revoke_edge(EDGE);
    assert!(callers(&mut rig, 120, &[]).is_empty());
}

#[test]
fn a_token_that_could_steer_the_call_is_not_kept() {
    for token in ["../admin", "a?b", "a%2Fb", "a\r\nb", "@host", &"a".repeat(257)] {
        let mut rig = with_token(token);
        send(&mut rig, 0, 1);
        assert!(callers(&mut rig, 3, &[0]).is_empty(), "{token}");
    }
}
