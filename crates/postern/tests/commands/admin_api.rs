//! The admin API, as another system calls it.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use serde_json::{Value, json};

use crate::console::agent;
use crate::support::{Desk, Ran, Running, column, text};

const SERVE: &str = "admin-api --listen 127.0.0.1:0 --token-file tokens --json";

struct Api {
    url: String,
    _server: Running,
}

impl Api {
    /// The token `first` stands for the desk's own key.
    fn at(desk: &Desk, other_tokens: &str) -> Self {
        desk.write_secret("tokens", &format!("first\n{other_tokens}"));
        let mut server = Running::start(desk.command(SERVE));
        Self { url: text(&server.next_object()["url"]).into(), _server: server }
    }

    /// A null body makes it a GET.
    fn call(&self, token: &str, key: Option<&str>, path: &str, body: Value) -> (u16, Value) {
        let (url, bearer) = (format!("{}/v1/{path}", self.url), format!("Bearer {token}"));
        let response = match (body, agent().post(&url).header("Authorization", &bearer)) {
            (Value::Null, _) => agent().get(&url).header("Authorization", &bearer).call(),
            (body, post) => {
                key.iter().fold(post, |post, key| post.header("Idempotency-Key", *key)).send_json(body)
            }
        };
        let mut response = response.unwrap();
        (response.status().into(), response.body_mut().read_json().unwrap())
    }

    #[track_caller]
    fn ok(&self, path: &str, body: Value) -> Value {
        let (status, answer) = self.call("first", None, path, body);
        assert_eq!(status, 200, "{answer}");
        answer
    }

    #[track_caller]
    fn get(&self, path: &str) -> Value {
        self.ok(path, Value::Null)
    }

    #[track_caller]
    fn fails(&self, token: &str, path: &str, body: Value, expected: (u16, &str)) -> Value {
        let (status, answer) = self.call(token, None, path, body);
        assert_eq!((status, answer["code"].as_str().unwrap_or_default()), expected, "{answer}");
        answer
    }
}

#[test]
fn the_example_enrols_and_revokes_a_phone_with_curl() {
    let desk = Desk::with_devices(&[]);
    let api = Api::at(&desk, "");
    let run = |arguments: &[&str]| {
        let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/curl/phone.sh"));
        Ran::of(script.args(arguments).env("API", &api.url).env("TOKEN", "first"))
    };
    desk.join("ana", &run(&["enrol", "ana", "ridge"]).exits(0).object());
    desk.run("--home ana recv").exits(0);
    run(&["revoke", "nobody"]).exits(22);
    assert_eq!(run(&["revoke", "ana"]).exits(0).object()["state"], "committed");
    desk.run("--home ana recv").exits(1).says("revoked");
}

#[test]
fn a_restriction_that_is_not_committed_is_no_success_on_any_route() {
    let desk = Desk::with_devices(&["a", "b", "c", "d", "e"]);
    desk.json("operator add kim --role viewer --out kim.toml");
    desk.json("mission set red --talk all");
    let api = Api::at(&desk, "");
    // With most relays silent, nothing commits however long this takes.
    let silent = ["relay-south-0", "relay-west-0"];
    silent.iter().for_each(|relay| desk.cluster().kill(relay).unwrap());
    let changes = [
        ("revoke", json!({"devices": ["a"]})),
        ("revoke", json!({"devices": ["a"]})),
        ("suspend", json!({"edges": [{"from": "b", "to": "c"}]})),
        ("operators/kim/revoke", json!({})),
    ];
    for (path, body) in changes.clone() {
        let answer = api.fails("first", &format!("{path}?wait_ms=50"), body, (409, "pending"));
        assert_eq!(answer["revocation"]["state"], "pending");
    }
    api.fails("first", "revocations/1", Value::Null, (409, "pending"));
    let mut hasty = Running::start(desk.command(&format!("{SERVE} --timeout 1s")));
    let hasty = Api { url: text(&hasty.next_object()["url"]).into(), _server: hasty };
    let slow_changes = [
        ("memberships", json!({"devices": ["d"], "leave": "red"})),
        ("devices/e/replace", json!({})),
        ("rules", json!({"missions": ["red"], "talk": "none"})),
        ("grants/import", json!({"csv": "from,to,valid_for\nc,b,1d\n", "sync": true, "max_ended": 99})),
    ];
    for (path, body) in slow_changes.clone() {
        let (status, answer) = hasty.call("first", None, path, body);
        assert!(status == 503 || (status == 409 && answer["code"] == "pending"), "{path}: {answer}");
    }

    silent.iter().for_each(|relay| desk.cluster().start(relay).unwrap());
    assert_eq!(api.get("revocations/1?wait_ms=60000")["state"], "committed");
    for (path, body) in changes.into_iter().chain(slow_changes) {
        assert_eq!(api.ok(path, body)["state"], "committed", "{path}");
    }
    assert_eq!(api.get("devices/e")["earlier_revocations"].as_array().unwrap().len(), 1);
}

#[test]
fn a_token_is_its_key_with_that_role_those_missions_and_that_name_in_the_audit() {
    let desk = Desk::with_devices(&["a"]);
    desk.write("tokens", "first\n");
    fs::set_permissions(desk.path("tokens"), Permissions::from_mode(0o644)).unwrap();
    desk.run(SERVE).exits(2).says("chmod 600");
    let kim =
        Api::at(&desk, "").ok("operators", json!({"name": "kim", "role": "issuer", "missions": ["dam"]}));
    desk.write_secret("kim.toml", text(&kim["admin_toml"]));
    let api = Api::at(&desk, "# for the dam\nkims kim.toml\n");
    let cursor = api.get("audit")["items"][0]["number"].clone();

    api.fails("other", "me", Value::Null, (401, "unauthorized"));
    assert_eq!(api.call("kims", None, "devices", json!({"name": "b", "mission": "dam"})).0, 200);
    assert_eq!(api.call("kims", None, "missions/dam/invites", Value::Null).1["total"], 1);
    assert_eq!(api.get("missions/dam/invites")["total"], 0);
    let forbidden = |path, body| api.fails("kims", path, body, (403, "forbidden"));
    forbidden("devices", json!({"name": "c", "mission": "red"}));
    forbidden("missions/red/invites", Value::Null);
    forbidden("revoke", json!({"devices": ["b"]}));
    forbidden("authority/backup", json!({}));
    let audit = api.get(&format!("audit?after={cursor}&operator=kim"));
    assert_eq!(
        column(audit["items"].as_array().unwrap(), "action"),
        [&["device add"][..], &["refused"; 4]].concat()
    );
    assert_eq!(api.ok("operators/kim/renew", json!({"role": "revoker"}))["missions"], json!(["dam"]));
    api.ok("operators/kim/revoke", json!({}));
    forbidden("me", Value::Null);
}

#[test]
fn a_slip_or_a_repeat_does_nothing_that_was_not_meant() {
    let desk = Desk::with_devices(&["a", "b"]);
    let api = Api::at(&desk, "");
    api.fails("first", "revoke", json!({"devices": ["a"], "dryrun": true}), (400, "bad_input"));
    api.fails("first", "revoke?dry_run=true", json!({"devices": ["a"]}), (400, "bad_input"));
    assert_eq!(api.call("first", None, "revoke", json!({"list": "a\nnobody\n"})).1["rows"][0]["line"], 2);
    let tried = api.ok("revoke", json!({"missions": ["red"], "dry_run": true}));
    assert_eq!((text(&tried["state"]), &tried["devices"]), ("dry_run", &json!(2)));
    api.ok("devices", json!({"name": "c", "mission": "red"}));
    api.fails(
        "first",
        "revoke",
        json!({"missions": ["red"], "shown": tried["fingerprint"]}),
        (409, "refused"),
    );
    assert_eq!(api.get("revocations")["total"], 0);

    let keyed = |path, body| api.call("first", Some("one key"), path, body).1;
    assert_eq!(keyed("revoke", json!({"devices": ["a"]}))["number"], 1);
    let replaced = [(); 2].map(|()| keyed("devices/a/replace", json!({})));
    assert_eq!(replaced[0], replaced[1]);
    desk.join("new-a", &replaced[0]);
    assert_eq!(keyed("revoke", json!({"devices": ["a"]}))["number"], 1);
    keyed("revoke", json!({"devices": ["b"]}));
    assert_eq!(
        column(api.get("devices")["items"].as_array().unwrap(), "state"),
        ["active", "revoked", "invited"]
    );
}

#[test]
fn a_roster_an_incident_and_a_backup_need_no_operators_command() {
    let desk = Desk::with_devices(&[]);
    let api = Api::at(&desk, "");
    let added =
        api.ok("roster/import", json!({"csv": "device,mission,lead\na,red,yes\nb,red,no\nc,red,no\n"}));
    added["invites"].as_array().unwrap().iter().for_each(|invite| desk.join(text(&invite["name"]), invite));
    api.ok("rules", json!({"missions": ["red"], "talk": "leads"}));
    assert_eq!(
        api.ok("grants", json!({"edges": [{"from": "b", "to": "c"}], "for_ms": 600_000}))["granted"],
        1
    );
    assert_eq!(api.ok("grants/renew", json!({"expiring_within_ms": 700_000}))["renewed"], 1);
    assert_eq!(api.get("grants")["total"], 5);
    desk.send("a", "b", "order");
    desk.send("b", "a", "report");
    assert_eq!(api.get("why?from=a&to=b")["grant"]["state"], "active");
    let before = desk.await_relay_dates();

    let number = api.ok("revoke", json!({"devices": ["b"]}))["number"].clone();
    desk.write("report", api.get(&format!("revocations/{number}/report")).to_string());
    desk.run("revocation verify report").exits(0);
    assert_eq!(api.get(&format!("revocations/{number}/devices"))["total"]["never_handed"], 1);
    api.ok("quarantine/release", json!({"devices": ["b"], "before": before}));
    assert_eq!(desk.collect("a"), ["report"]);
    assert_eq!(api.ok("replacements", json!({"devices": ["a", "b"]}))["invites"][0]["name"], "b");
    assert_eq!(
        api.ok("roster/sync", json!({"csv": "device,mission\na,red\nb,red\n", "max_ended": 9}))["members"]["leavers"],
        1
    );
    let change = json!({"change": "maintenance", "for_ms": 60_000});
    assert_eq!(api.ok("relays/relay-west-0/change", change)["state"], "maintenance");

    let backup =
        agent().post(format!("{}/v1/authority/backup", api.url)).header("Authorization", "Bearer first");
    desk.write("backup", backup.send_empty().unwrap().body_mut().read_to_vec().unwrap());
    desk.cluster().kill("authority-west").unwrap();
    assert_eq!(desk.json("authority restore backup --dir net/authority-west")["state"], "restored");
}

#[test]
fn a_late_repeat_under_its_key_changes_nothing_on_any_route() {
    let desk = Desk::with_devices(&["a", "b", "c"]);
    desk.json("operator add kim --role viewer --out kim.toml");
    desk.json("operator add ida --role issuer --out ida.toml");
    let api = Api::at(&desk, "idas ida.toml\n");
    let (kim, nothing) = (json!({"name": "kim", "role": "viewer"}), json!({}));
    let relay = json!({"name": "spare", "zone": "north", "address": "127.0.0.1:1"});
    api.ok("relays", relay.clone());
    let members = |verb: &str| json!({"devices": ["a"], verb: "dam"});
    let talk = |talk: &str| json!({"missions": ["dam"], "talk": talk});
    let sync = json!({"csv": "from,to,valid_for\nb,c,1d\n", "sync": true, "max_ended": 99});
    let edge = json!({"edges": [{"from": "c", "to": "b"}], "regrant": true});
    // Whose change it is, whether a prompt repeat finds nothing to do, and what comes between it and the late one.
    let stories = [
        ("first", ("operators/kim/revoke", nothing.clone()), true, ("operators", kim)),
        (
            "first",
            ("operators/kim/renew", json!({"role": "admin"})),
            false,
            ("operators/kim/renew", json!({"role": "viewer"})),
        ),
        (
            "first",
            ("operators", json!({"name": "lee", "role": "viewer"})),
            false,
            ("operators/lee/revoke", nothing.clone()),
        ),
        ("first", ("relays/spare/revoke", nothing.clone()), true, ("relays", relay.clone())),
        ("first", ("write-offs", json!({"relays": ["spare"]})), false, ("relays", relay)),
        ("idas", ("memberships", members("join")), true, ("memberships", members("leave"))),
        ("first", ("rules", talk("all")), false, ("rules", talk("none"))),
        ("first", ("grants/import", sync), false, ("grants", edge)),
    ];
    for (token, (path, body), has_nothing_to_do, (other, between)) in stories {
        let keyed = |key| api.call(token, Some(key), path, body.clone());
        let first = keyed("one");
        assert_eq!(first.0, 200, "{path}: {}", first.1);
        let prompt = keyed("one");
        assert!(prompt.0 == 200 || !has_nothing_to_do, "{path}: {}", prompt.1);
        api.ok(other, between);
        let (status, late) = keyed("one");
        assert_eq!((status, late["code"].as_str()), (409, Some("refused")), "{path}: {late}");
    }
    assert_eq!(api.call("idas", Some("two"), "memberships", members("join")).0, 200);
    // A lost answer is given again.
    let add = || api.call("idas", Some("one"), "devices", json!({"name": "d", "mission": "dam"}));
    assert_eq!(text(&add().1["invite"]), text(&add().1["invite"]));
}

#[test]
fn a_repeat_whose_first_try_still_holds_is_answered_and_changes_nothing() {
    let desk = Desk::with_devices(&["a", "b", "c"]);
    desk.json("operator add kim --role viewer --out kim.toml");
    let api = Api::at(&desk, "");
    let change = |order: Value| ("relays/spare/change", order);
    let roster = "device,mission\na,red\nb,red\nc,red\nd,red\ne,red\n";
    let changes = [
        ("devices", json!({"name": "d", "mission": "red"})),
        ("devices/d/invite", json!({})),
        ("devices/a/identify", json!({"person": "p-1"})),
        ("roster/import", json!({"csv": "device,mission\ne,red\n"})),
        ("roster/sync", json!({"csv": roster, "max_ended": 99})),
        ("grants", json!({"edges": [{"from": "c", "to": "b"}], "for_ms": 40 * 86_400_000_u64})),
        ("grants/import", json!({"csv": "from,to,valid_for\nb,c,41d\n"})),
        ("grants/import", json!({"csv": "from,to,valid_for\na,c,1d\n", "sync": true, "max_ended": 99})),
        ("grants/renew", json!({"expiring_within_ms": 9 * 86_400_000, "for_ms": 2 * 86_400_000})),
        ("memberships", json!({"devices": ["a", "b"], "join": "dam"})),
        ("rules", json!({"missions": ["dam"], "talk": "all"})),
        ("memberships", json!({"devices": ["b", "c"], "leave": "dam"})),
        ("rules", json!({"missions": ["dam"], "talk": "none"})),
        ("rules", json!({"missions": ["everyone"], "talk": "announce", "members": "all"})),
        ("operators/kim/renew", json!({"role": "issuer"})),
        ("relays", json!({"name": "spare", "zone": "north", "address": "127.0.0.1:1"})),
        change(json!({"change": "set_address", "address": "127.0.0.1:2"})),
        change(json!({"change": "maintenance", "for_ms": 3_600_000})),
        change(json!({"change": "drain"})),
        ("write-offs", json!({"relays": ["spare"]})),
    ];
    let mut refused = Vec::new();
    for (path, body) in changes {
        let keyed = || api.call("first", Some("one"), path, body.clone());
        let ((status, first), trail) = (keyed(), api.get("audit"));
        assert_eq!(status, 200, "{path}: {first}");
        let (status, again) = keyed();
        if status != 200 {
            refused.push(format!("{path} {body}: {again}"));
            continue;
        }
        assert_eq!(api.get("audit"), trail, "{path}");
        for field in ["invite", "expires_at", "state"] {
            assert_eq!(again[field], first[field], "{path}");
        }
    }
    assert!(refused.is_empty(), "{refused:#?}");
}

#[test]
fn a_directory_adds_a_server_and_syncs_with_defaults_and_links() {
    let desk = Desk::with_devices(&[]);
    let api = Api::at(&desk, "");
    let server = json!({"name": "hq", "mission": "base", "server": true});
    for _ in 0..2 {
        assert_eq!(api.call("first", Some("one"), "devices", server.clone()).0, 200);
    }
    assert_eq!(api.get("devices/hq")["device"]["is_server"], true);
    let csv = "name,mission,employee id,email\nana,ridge,E1,ana@example.org\n";
    let sync = json!({"csv": csv, "default_leads": ["hq"], "app": "https://app.example/", "revoke_after_ms": 86_400_000});
    let synced = api.ok("roster/sync", sync);
    assert_eq!(
        [&synced["housekeeping"]["spared"], &synced["housekeeping"]["founded"]],
        [&json!(["hq"]), &json!(["ridge"])]
    );
    let invite = &synced["invites"][0];
    let link = format!("https://app.example/#{}", text(&invite["invite"]));
    assert_eq!(["person", "email", "link"].map(|it| text(&invite[it])), ["E1", "ana@example.org", &link]);
    assert_eq!(api.get("missions/ridge")["talk"], "leads");
    api.ok("servers", json!({"devices": ["hq"], "server": false}));
    api.fails("first", "roster/sync", json!({"csv": csv, "default_leads": ["hq"]}), (409, "refused"));
    api.fails("first", "devices/ana/rename", json!({"new_name": "hq"}), (409, "refused"));
}
