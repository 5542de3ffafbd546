//! Two zones' file systems really run out of space, because something else has taken it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use postern_admin::Action;
use postern_cluster::Node;
use postern_device::{Client, Event, Outgoing, Pending, State, Wait};
use postern_faults::Faults;
use postern_wire::pb::Reason;

use crate::scene::{BUNDLES, HOUR, Scene, eventually, get};
use crate::scratch_disk::ScratchDisk;

const REPORT_BYTES: usize = 100_000;

#[test]
#[ignore = "needs root, to mount and fill file systems of its own"]
fn two_zones_out_of_space_accept_nothing_keep_a_revocation_and_recover() {
    let disks = [(); 2].map(|()| ScratchDisk::mount());
    let folders = disks.each_ref().map(|disk| disk.mount_point.join("data").display().to_string());
    let scene = Scene::empty(1, |cluster| {
        cluster.configure(move |node, config| {
            if let Some(at) = ["relay-south-0", "relay-west-0"].iter().position(|name| *name == node.name) {
                config.insert("data".into(), folders[at].clone().into());
            }
        });
    });
    let relays @ [north, south, west] = &crate::relays(&scene);
    scene.queue_orders(HOUR);
    let gang = scene.gang(0, relays);
    let a = scene.open("a");
    a.follow().unwrap();

    // A keeps a few reports on their way until both relays are out of space.
    let full = AtomicBool::new(false);
    let mut sent = thread::scope(|scope| {
        let load = scope.spawn(|| {
            let mut sent = 0;
            while !full.load(Ordering::SeqCst) {
                if queued(&a) < 20 {
                    send_report(&a, sent);
                    sent += 1;
                }
                thread::sleep(Duration::from_millis(5));
            }
            sent
        });
        // The load must end even if this panics.
        let filling = scope.spawn(|| {
            // If the blocks went first, A's share would stop it before the stores had used their last files.
            disks.iter().for_each(ScratchDisk::take_inodes);
            eventually("both relays are out of files", || is_full(south) && is_full(west));
            disks.iter().for_each(ScratchDisk::fill);
            eventually("both relays are out of space", || is_full(south) && is_full(west));
        });
        let filled = filling.join();
        full.store(true, Ordering::SeqCst);
        filled.map(|()| load.join().unwrap()).unwrap()
    });
    for relay in [south, west] {
        assert!(std::fs::read_to_string(&relay.log).unwrap().contains("No space left on device"));
    }
    let sent_before = sent;
    (sent..sent + 10).for_each(|number| send_report(&a, number));
    sent += 10;
    let is_refused = |each: &Pending| matches!(each.waits_for, Wait::Retry(_));
    eventually("the reports are refused", || a.outbox().unwrap().last().is_some_and(is_refused));
    // The disks stay full through several retries.
    thread::sleep(Duration::from_secs(2));
    let accepted = sent - queued(&a);
    assert!(accepted <= sent_before, "a bundle was accepted with two zones full");

    // Whatever was accepted must be on a full disk too.
    scene.cluster.wipe(&north.name).unwrap();
    let (c, mut collected) = (scene.open("c"), 0);
    c.follow().unwrap();
    let mut collect_up_to = |count: usize| {
        eventually("C has what was accepted", || {
            while let Some(event) = c.next_event(Duration::ZERO).unwrap() {
                assert!(!matches!(event, Event::Skipped(_)), "{event:?}");
                if let Event::Bundle(bundle) = event {
                    assert!(collected < BUNDLES || bundle.payload == report(collected - BUNDLES));
                    collected += 1;
                }
            }
            collected >= BUNDLES + count
        });
    };
    collect_up_to(accepted);

    // The two full relays are the only witnesses.
    scene.await_commit(scene.restrict(Action::Revoke, gang.devices()));
    gang.assert_gets_nothing_more(|| {
        scene.cluster.kill(&south.name).unwrap();
        scene.cluster.start(&south.name).unwrap();
        eventually("a relay starts on a full disk", || get(south, "/readyz").contains("releasing: yes"));
        disks.iter().for_each(ScratchDisk::free);
        disks.iter().for_each(ScratchDisk::free_inodes);
        eventually("the rest is accepted", || queued(&a) == 0);
        collect_up_to(sent);
    });
    scene.cluster.start(&north.name).unwrap();
    relays.iter().for_each(crate::assert_returns_to_service);
}

#[test]
#[ignore = "needs root, to mount a file system of its own"]
fn a_senders_share_follows_the_smallest_real_disk() {
    let disk = ScratchDisk::mount();
    let folder = disk.mount_point.join("data").display().to_string();
    let scene = Scene::empty(1, |cluster| {
        cluster.configure(move |node, config| {
            if node.name == "relay-west-0" {
                config.insert("data".into(), folder.clone().into());
            }
        });
    });
    let (a, video) = (scene.open("a"), vec![7; 4 << 20]);
    a.follow().unwrap();
    let is_refused =
        || a.outbox().unwrap().iter().any(|each| each.waits_for == Wait::Retry(Reason::QuotaExceeded));
    let mut megabytes = 0;
    while !is_refused() {
        a.send(Outgoing { to: &["c".into()], payload: &video, valid_for: HOUR, idempotency_key: None })
            .unwrap();
        eventually("it is accepted or refused", || queued(&a) == 0 || is_refused());
        megabytes += 4;
        assert!(megabytes < 512, "one edge has half of a disk of 1 GiB");
    }
    assert!(megabytes > 150, "{megabytes}");
}

fn is_full(relay: &Node) -> bool {
    get(relay, "/metrics").contains("\npostern_relay_disk_full 1.0\n")
}

fn report(number: usize) -> Vec<u8> {
    number.to_le_bytes().repeat(REPORT_BYTES / size_of::<usize>())
}

fn send_report(client: &Client, number: usize) {
    let (to, payload) = (&["c".into()], &report(number));
    client.send(Outgoing { to, payload, valid_for: HOUR, idempotency_key: None }).unwrap();
}

fn queued(client: &Client) -> usize {
    client.outbox().unwrap().iter().filter(|pending| pending.state == State::Queued).count()
}
