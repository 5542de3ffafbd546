//! A restriction outlives everything but its own undoing, and a command that exits with 0 did what it says.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

use jiff::Timestamp;

use crate::support::{Desk, POSTERN, column, eventually};

/// A command whose questions are answered on a terminal, which `script` provides.
struct Dialogue {
    child: Child,
    screen: BufReader<ChildStdout>,
}

impl Dialogue {
    fn start(desk: &Desk, line: &str) -> Self {
        let mut script = Command::new("script");
        script.args(["--quiet", "--return", "--command", &format!("'{POSTERN}' {line}"), "/dev/null"]);
        script.current_dir(desk.path(".")).env("POSTERN_ADMIN", "net/admin.toml");
        let mut child = script.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Self { screen: BufReader::new(child.stdout.take().unwrap()), child }
    }

    /// What it shows up to the next `[y/N]`.
    fn question(&mut self) -> String {
        let mut shown = Vec::new();
        self.screen.read_until(b']', &mut shown).unwrap();
        let shown = String::from_utf8(shown).unwrap();
        assert!(shown.ends_with("[y/N]"), "it asked nothing, and said {shown:?}");
        shown
    }

    fn answer(&mut self, word: &str) {
        writeln!(self.child.stdin.as_mut().unwrap(), "{word}").unwrap();
    }

    fn exit_code(mut self) -> i32 {
        self.child.wait().unwrap().code().unwrap()
    }
}

/// A moment that is surely after all that has been sent, and surely before all that will be.
fn quiet_moment(desk: &Desk) -> Timestamp {
    let moment = Timestamp::now() + jiff::SignedDuration::from_secs(3);
    let early = || desk.json("status")["time"]["early"].as_i64().unwrap();
    eventually("the moment has passed", || early() > moment.as_millisecond());
    moment
}

fn replace(desk: &Desk, name: &str, home: &str) {
    desk.join(home, &desk.json(&format!("device replace {name} --yes")));
}

#[test]
fn a_release_frees_one_phone_of_a_name_and_not_an_earlier_thief() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.send("a", "b", "first-thief");
    replace(&desk, "a", "a2");
    desk.send("a2", "b", "owner");
    let release = format!("quarantine release --device a --before {} --yes", quiet_moment(&desk));
    desk.send("a2", "b", "second-thief");
    desk.run(&release).exits(1).says("not revoked");
    desk.json("revoke --device a --yes");
    desk.json(&release);
    assert_eq!(desk.collect("b"), ["owner"]);
}

#[test]
fn an_edge_is_closed_to_what_an_earlier_phone_sent_too() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.send("a", "b", "owner");
    let lost = quiet_moment(&desk);
    replace(&desk, "a", "a2");
    desk.json(&format!("quarantine release --device a --before {lost} --yes"));
    assert_eq!(desk.json("suspend --edge a:b --yes")["edges"], 1);
    assert_eq!(desk.collect("b"), [""; 0]);
    desk.json("resume --edge a:b --yes");
    assert_eq!(desk.collect("b"), ["owner"]);
}

#[test]
fn a_suspended_edge_outlives_a_new_phone_and_an_import() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.json("suspend --edge a:b --yes");
    replace(&desk, "b", "b2");
    desk.json("operator add kim --role issuer --out kim.toml");
    desk.write("grants.csv", "from,to,valid_for\na,b,30d\nb,a,30d\n");
    let imported = desk.json("--admin kim.toml grant import grants.csv");
    desk.run("--home a --timeout 3 send --to b early").exits(3).says("queued");
    assert_eq!(desk.collect("b2"), [""; 0]);
    assert_eq!(imported["suspended"], 1);
    assert_eq!(column(&desk.list("grant list --state suspended"), "from"), ["a"]);
    desk.run("why a b").exits(0).says("postern resume --edge a:b");

    desk.json("resume --edge a:b --yes");
    desk.send("a", "b", "resumed");
    assert_eq!(desk.collect("b2"), ["early", "resumed"]);
    assert!(desk.list("grant list --expiring").is_empty(), "the import's renewal was lost");
}

#[test]
fn a_new_phone_does_not_bring_back_an_edge_that_a_sync_left_out() {
    let desk = Desk::with_devices(&["a", "b", "c"]);
    desk.json("revoke --device c --yes");
    desk.write("grants.csv", "from,to,valid_for\na,b,30d\n");
    desk.write("kept.csv", "from,to,valid_for\na,b,30d\nb,c,30d\n");
    desk.run("grant sync grants.csv --dry-run").exits(0).says("5 edges withdrawn");
    assert_eq!(desk.json("grant sync kept.csv --yes")["withdrawn"], 4);
    assert_eq!(desk.json("device replace c --yes")["grants"], 1);
    assert_eq!(column(&desk.list("grant list --state active"), "from"), ["a", "b"]);
}

#[test]
fn only_an_admin_grants_a_revoked_edge_again() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.json("operator add kim --role issuer --out kim.toml");
    desk.json("revoke --edge a:b --yes");
    desk.write("grants.csv", "from,to,valid_for\na,b,30d\n");
    for command in ["add a b", "add --mission red", "import grants.csv", "import grants.csv --dry-run"] {
        desk.run(&format!("--admin kim.toml grant {command} --regrant")).exits(1).says("admin");
    }
    desk.run("--home a send --to b no").exits(1);
    assert_eq!(desk.json("--admin kim.toml grant add b a --regrant")["renewed"], 1);
    assert_eq!(desk.json("grant add a b --regrant")["regranted"], 1);
}

#[test]
fn what_is_revoked_is_neither_resumed_nor_suspended() {
    let desk = Desk::with_devices(&["a", "b", "c"]);
    desk.json("revoke --device a --edge b:c --yes");
    for action in ["resume", "suspend"] {
        for selector in ["--device a", "--edge b:c", "--device a --dry-run"] {
            desk.run(&format!("{action} {selector} --yes")).exits(1).says("is revoked");
        }
    }
    desk.run("resume --device a b --yes").exits(1).says("is revoked");
    assert_eq!(desk.list("revocation list").len(), 1);

    // One phone that is gone already must not keep the others from being cut off.
    for command in ["suspend --device a b c", "resume --mission red"] {
        let outcome = desk.json(&format!("{command} --yes"));
        assert_eq!([&outcome["devices"], &outcome["revoked"]], [2, 1]);
    }
}

#[test]
fn a_selection_that_grows_after_its_preview_is_shown_again() {
    let desk = Desk::with_devices(&["a", "b"]);
    let mut revoke = Dialogue::start(&desk, "revoke --mission red");
    assert!(revoke.question().contains("2 devices"));
    desk.enrol("c");
    revoke.answer("y");
    assert!(revoke.question().contains("3 devices"));
    assert!(desk.list("revocation list").is_empty());
    revoke.answer("y");
    assert_eq!((revoke.exit_code(), desk.list("device list --state revoked").len()), (0, 3));
}

#[test]
fn a_sync_withdraws_no_edge_that_its_preview_did_not_show() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.write("grants.csv", "from,to,valid_for\na,b,30d\n");
    let mut sync = Dialogue::start(&desk, "grant sync grants.csv");
    assert!(sync.question().contains("Withdraw 1 edge"));
    desk.enrol("c");
    desk.json("grant add a c");
    sync.answer("y");
    assert!(sync.question().contains("Withdraw 2 edges"));
    sync.answer("n");
    assert_eq!((sync.exit_code(), desk.list("grant list --state active").len()), (1, 3));
}

#[test]
fn an_import_refuses_an_unknown_zone_and_corrects_a_wrong_one() {
    let desk = Desk::with_devices(&[]);
    let import = |zone: &str| {
        desk.write("roster.csv", format!("device,mission,zone\na,red,{zone}\n"));
        desk.run("--json device import roster.csv")
    };
    let zone = || desk.json("device show a")["device"]["zone"].clone();
    import("Nord").exits(2).says("line 2").says("north, south, west");
    desk.run("device add a --mission red --zone Nord").exits(2);
    assert_eq!(import("West").exits(0).object()["added"], 1);
    desk.run("device add a --mission red --zone south").exits(1).says("device import");
    assert_eq!(zone(), "west");
    let corrected = import("north").exits(0).object();
    assert_eq!([&corrected["corrected"], &corrected["unchanged"]], [1, 0]);
    assert_eq!(import("").exits(0).object()["unchanged"], 1);
    assert_eq!(zone(), "north");
}
