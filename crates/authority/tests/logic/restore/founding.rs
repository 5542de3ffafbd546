//! A log without a placement may be a new network's, or come from a folder that was copied before the first use.

use postern_admin::*;

use super::confirmed::silence;
use super::dossiers::add_operator;
use super::network;
use crate::requests::{device, device_rows};
use crate::rig::{Rig, seconds};

fn found(rig: &mut Rig) -> Result<Response, Error> {
    rig.ask_as(rig.root.public(), Request::Found)
}

#[test]
fn an_unused_copy_changes_nothing_until_the_relays_are_heard() {
    for was_started in [false, true] {
        let mut rig = Rig::without_relays(64);
        rig.run(seconds(1));
        let early = was_started.then(|| rig.backup());
        rig.add_relays(1);
        rig.await_ready();
        let id = rig.add_devices("m", &["ben"]).remove(0).id;
        silence(&mut rig, &[0, 1, 2]);
        rig.take_over(early.as_deref());

        let (planted, twin) = (rig.new_key(), Request::AddDevices(device_rows("m", &["ben"])));
        assert_eq!(add_operator(&mut rig, planted, Role::Admin).unwrap_err().kind, ErrorKind::Unavailable);
        assert!(rig.ask(twin).unwrap_err().message.contains("authority found"));
        assert!(rig.has_problem("unfounded"));

        silence(&mut rig, &[]);
        rig.await_ready();
        assert_eq!(rig.ask_as(planted, Request::WhoAmI).unwrap_err().kind, ErrorKind::Forbidden);
        let number = rig.revoke(device("ben"));
        rig.await_commit(number);
        let ben = rig.show("ben").device;
        assert_eq!((ben.id, ben.state), (id, DeviceState::Revoked));
    }
}

#[test]
fn only_the_root_key_founds_a_network_and_it_may_say_so_again() {
    let mut rig = Rig::without_relays(64);
    rig.take_over(None);
    assert_eq!(rig.ask(Request::Found).unwrap_err().kind, ErrorKind::Forbidden);
    assert_eq!(found(&mut rig), Ok(Response::Done));
    assert!(rig.authority.is_new() && rig.has_problem("no_placement"));
    rig.add_relays(1);
    rig.await_ready();
    assert_eq!(found(&mut rig), Ok(Response::Done));
    assert!(!rig.authority.is_new());
}

#[test]
fn a_network_that_is_known_to_have_had_relays_cannot_be_founded() {
    for are_relays_up in [false, true] {
        let mut rig = network();
        rig.take_over(None);
        if !are_relays_up {
            silence(&mut rig, &[0, 1, 2]);
            rig.authority.note_use();
        }
        rig.run(seconds(1));
        assert_eq!(found(&mut rig).unwrap_err().kind, ErrorKind::Refused);
    }
}

#[test]
fn a_network_that_has_been_in_use_stays_closed_while_every_disk_is_empty() {
    let mut rig = network();
    let (placement, relays) = (rig.authority.take_placement_to_note().unwrap(), rig.relays.clone());
    rig.relays.iter_mut().for_each(|relay| relay.wipe());
    rig.take_over(None);
    rig.authority.note_use();
    rig.authority.note_placement(placement);
    rig.run(seconds(60));
    assert!(rig.has_problem("restoring") && rig.relays.iter().all(|relay| relay.leased_at.is_none()));
    let resume = Request::ResumeAuthority { agreed: None };
    assert!(rig.ask_as(rig.root.public(), resume).unwrap_err().message.contains("mount their disks"));

    rig.relays = relays;
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    rig.await_ready();
}
