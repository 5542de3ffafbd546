//! The package's dashboard, through a real Prometheus.

use serde_json::{Value, json};

use crate::console::agent;
use crate::support::{Desk, Running, eventually, text};

#[test]
#[ignore = "needs prometheus on PATH"]
fn every_query_of_the_dashboard_has_an_answer_and_follows_the_network() {
    let (desk, address) = (Desk::with_devices(&["a", "b"]), postern_cluster::reserve_address().unwrap());
    let targets = Vec::from_iter(desk.cluster().nodes().iter().map(|node| node.metrics));
    let job =
        json!({"job_name": "postern", "scrape_interval": "200ms", "static_configs": [{"targets": targets}]});
    desk.write("prometheus.yml", json!({"scrape_configs": [job]}).to_string());
    let options =
        format!("--config.file prometheus.yml --storage.tsdb.path series --web.listen-address {address}");
    let _prometheus = Running::start(desk.command_of("prometheus".as_ref(), &options));

    let dashboard: Value =
        serde_json::from_str(include_str!("../../../../packaging/dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    // The sum of its series, if it has any.
    let answer = |query: &Value| -> Option<f64> {
        let query = text(&query["expr"]).replace("$__rate_interval", "1m");
        let response = agent().get(format!("http://{address}/api/v1/query")).query("query", query).call();
        let answer: Value = response.ok()?.body_mut().read_json().ok()?;
        let values = answer["data"]["result"]
            .as_array()?
            .iter()
            .map(|it| text(&it["value"][1]).parse::<f64>().unwrap());
        values.reduce(|sum, value| sum + value)
    };
    let shown =
        |title: &str| answer(&panels.iter().find(|panel| panel["title"] == title).unwrap()["targets"][0]);
    let shows = |expected: &[(&str, f64)]| {
        for (title, value) in expected {
            eventually(&format!("{title} shows {value}"), || shown(title) == Some(*value));
        }
    };
    for query in panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap()) {
        eventually(&format!("{query} has an answer"), || answer(query).is_some());
    }
    shows(&[
        ("Accepting", 1.0),
        ("Delivering", 1.0),
        ("Failures to spare", 1.0),
        ("Nodes down", 0.0),
        ("Devices", 2.0),
        ("Problems", 0.0),
    ]);

    desk.send("a", "b", "order");
    shows(&[("Bundles held", 3.0)]);
    // A bundle is held before it counts as stored, and a scrape can fall between the two.
    eventually("Bundles a second is above 0", || shown("Bundles a second") > Some(0.0));
    ["relay-south-0", "relay-west-0"].iter().for_each(|relay| desk.cluster().kill(relay).unwrap());
    desk.run("revoke --device b --yes --timeout 1s").exits(3);
    shows(&[("Nodes down", 2.0), ("Pending revocations", 1.0), ("Accepting", 0.0)]);
    assert!(shown("Problems") > Some(0.0));
    ["authority-south", "authority-west"].iter().for_each(|node| desk.cluster().kill(node).unwrap());
    shows(&[("Nodes down", 4.0), ("Delivering", 0.0)]);
}
