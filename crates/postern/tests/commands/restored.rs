//! Many runs on one edge: each command starts one, and a copy of a sender starts a branch.

use serde_json::Value;

use crate::support::{Desk, eventually};

fn queued(desk: &Desk) -> Option<u64> {
    let why = desk.json("why a b");
    // Shown only if the test fails.
    eprintln!("{why}");
    let custodians = why["custodians"]
        .as_array()
        .filter(|all| all.len() == 3 && all.iter().all(|it| it["answered"] == true))?;
    custodians.iter().map(|custodian| custodian["bundles"].as_u64()).sum()
}

#[test]
fn what_copies_of_a_sender_send_arrives_in_the_order_of_sending() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.send("a", "b", "0");
    let homes = ["a", "second", "third"];
    homes[1..].iter().for_each(|home| desk.copy("a", home));
    for (number, home) in (1..).zip([0, 0, 1, 0, 2, 1, 2, 0]) {
        desk.send(homes[home], "b", &number.to_string());
    }
    assert_eq!(desk.collect("b").concat(), "012345678");
}

#[test]
fn a_restored_recipient_gets_the_rest_of_each_of_many_branches() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.copy("b", "restored");
    let homes: Vec<_> = (0..10).map(|index| format!("a{index}")).collect();
    for home in &homes {
        desk.copy("a", home);
        desk.send(home, "b", "collected");
    }
    assert_eq!(desk.collect("b").len(), homes.len());
    homes.iter().for_each(|home| desk.send(home, "b", home));
    assert_eq!(desk.collect("restored"), homes);
}

#[test]
fn collected_copies_do_not_count_as_queued_after_relays_return() {
    let desk = Desk::with_devices(&["a", "b"]);
    (0..10).for_each(|_| desk.send("a", "b", "early"));
    desk.cluster().kill("relay-west-0").unwrap();
    assert_eq!(desk.collect("b").len(), 10);
    for _ in 0..20 {
        desk.send("a", "b", "late");
        assert_eq!(desk.collect("b"), ["late"]);
    }
    // A receipt that `recv` could not get out in time goes with the next visit.
    eventually("the relay that stays up has the last receipt", || {
        let is_done = |it: &Value| it["relay"] == "relay-north-0" && it["acknowledged_through"] == 30;
        desk.json("why a b")["custodians"].as_array().unwrap().iter().any(is_done) || {
            assert!(desk.collect("b").is_empty());
            false
        }
    });
    desk.cluster().kill("relay-south-0").unwrap();
    desk.cluster().start_all().unwrap();
    eventually("no custodian counts a bundle", || queued(&desk) == Some(0));
}
