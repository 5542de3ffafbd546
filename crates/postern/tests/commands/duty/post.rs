//! A duty desk with its gateway, and an officer who calls it as the page does.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::Mutex;

use postern_cluster::reserve_address;
use serde_json::{Value, json};
use ureq::Agent;

use crate::support::{Desk, POSTERN, Running, eventually, text};

pub(crate) struct Post {
    desk: Mutex<Option<Running>>,
    gateway: Mutex<Option<Running>>,
    address: SocketAddr,
    pub gateway_address: SocketAddr,
    pub net: Desk,
}

pub(crate) struct Officer {
    url: String,
    agent: Agent,
    pub name: String,
    pub token: String,
    login: Mutex<String>,
}

impl Post {
    /// Each phone is in the mission beside it, which hq leads. Neither the gateway nor the desk runs yet.
    pub(crate) fn with(phones: &[(&str, &str)]) -> Self {
        let net = Desk::with_devices(&["hq"]);
        for (name, mission) in phones {
            net.join(name, &net.json(&format!("device add {name} --mission {mission}")));
        }
        for mission in std::collections::BTreeSet::from_iter(phones.iter().map(|(_, mission)| mission)) {
            net.run(&format!("mission join {mission} hq --lead")).exits(0);
            net.run(&format!("mission set {mission} --talk leads")).exits(0);
        }
        eventually("hq knows the phones", || net.list("--home hq contacts").len() == phones.len());
        Self::beside(net)
    }

    pub(crate) fn beside(net: Desk) -> Self {
        net.write_secret("tokens", "secret desk\n");
        net.write_secret("desk.key", &"5a".repeat(32));
        let [address, gateway_address] = [(); 2].map(|()| reserve_address().unwrap());
        Self { desk: None.into(), gateway: None.into(), address, gateway_address, net }
    }

    pub(crate) fn started(self) -> Self {
        self.start_gateway("hq");
        self.start_desk("--dir desk");
        self
    }

    pub(crate) fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Kills the one that runs.
    pub(crate) fn start_gateway(&self, home: &str) {
        self.kill_gateway();
        let line = format!(
            "--home {home} gateway --listen {} --token-file tokens --consumer desk",
            self.gateway_address
        );
        *self.gateway.lock().unwrap() = Some(self.serve(&line));
    }

    /// Kills the one that runs, and returns the new one's process id.
    pub(crate) fn start_desk(&self, options: &str) -> u32 {
        self.kill_desk();
        let (address, gateway) = (self.address, self.gateway_address);
        let fixed = format!(
            "desk --listen {address} --key-file desk.key --gateway http://{gateway} --token-file tokens"
        );
        self.desk.lock().unwrap().insert(self.serve(&format!("{fixed} {options}"))).child.id()
    }

    pub(crate) fn kill_gateway(&self) {
        self.gateway.lock().unwrap().take();
    }

    pub(crate) fn kill_desk(&self) {
        self.desk.lock().unwrap().take();
    }

    /// A limit on the size of files then makes its writes fail, its log's too, and does not end it.
    pub(crate) fn serve(&self, line: &str) -> Running {
        let mut command = Command::new("sh");
        command
            .args(["-c", r#"trap '' XFSZ; exec "$@" 2>>servers.log"#, "sh", POSTERN, "--json"])
            .args(line.split(' '));
        command.current_dir(self.net.path(""));
        let mut server = Running::start(command);
        server.next_object();
        server
    }

    /// The line is a name, and any options.
    pub(crate) fn officer(&self, line: &str) -> Officer {
        let added = self.net.json(&format!("desk officer add --dir desk {line}"));
        let agent = Agent::config_builder().http_status_as_error(false).proxy(None).build().into();
        let (name, token) = (text(&added["name"]).into(), text(&added["token"]).into());
        Officer { url: self.url(), agent, name, token, login: Mutex::default() }
    }
}

impl Drop for Post {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", std::fs::read_to_string(self.net.path("servers.log")).unwrap_or_default());
        }
    }
}

impl Officer {
    /// With the login that she has. A body makes it a POST.
    pub(crate) fn try_call(&self, path: &str, body: Option<&Value>) -> Result<(u16, Vec<u8>), ureq::Error> {
        let (url, login) = (format!("{}{path}", self.url), format!("Bearer {}", self.login.lock().unwrap()));
        let answer = match body {
            Some(body) => self.agent.post(url).header("authorization", login).send_json(body),
            None => self.agent.get(url).header("authorization", login).call(),
        }?;
        Ok((answer.status().as_u16(), answer.into_body().into_with_config().read_to_vec()?))
    }

    pub(crate) fn log_in(&self) -> bool {
        let answer = self.try_call("/v1/login", Some(&json!({"name": self.name, "token": self.token})));
        let Ok((200, body)) = answer else { return false };
        *self.login.lock().unwrap() = text(&serde_json::from_slice::<Value>(&body).unwrap()["token"]).into();
        true
    }

    /// Logs in and repeats the request until the desk has answered it.
    pub(crate) fn call(&self, path: &str, body: Option<&Value>) -> (u16, Vec<u8>) {
        let mut answer = None;
        eventually("the desk answers", || {
            let ask = || self.try_call(path, body).ok().filter(|(status, _)| *status != 401);
            answer = ask().or_else(|| self.log_in().then(ask)?);
            answer.is_some()
        });
        answer.unwrap()
    }

    #[track_caller]
    pub(crate) fn get(&self, path: &str) -> Value {
        let (status, body) = self.call(path, None);
        assert_eq!(status, 200, "{path}");
        serde_json::from_slice(&body).unwrap()
    }

    pub(crate) fn post(&self, path: &str, body: Value) -> (u16, Value) {
        let (status, body) = self.call(path, Some(&body));
        (status, serde_json::from_slice(&body).unwrap())
    }

    /// Its text is its key too. Returns its number.
    pub(crate) fn order(&self, to: Value, text: &str) -> u64 {
        let order = json!({"key": text, "to": to, "text": text, "ask_ack": true, "valid_for_seconds": 3_600});
        let mut answer = (0, Value::Null);
        eventually("the desk knows its contacts", || {
            answer = self.post("/v1/orders", order.clone());
            answer.1["code"] != "contacts_unknown"
        });
        answer.1["number"].as_u64().unwrap_or_else(|| panic!("{answer:?}"))
    }

    /// All pages, the oldest first.
    pub(crate) fn entries(&self, filter: &str) -> Vec<Value> {
        let (mut all, mut before) = (Vec::new(), Some(u64::MAX));
        while let Some(end) = before {
            let page = self.get(&format!("/v1/entries?before={end}&{filter}"));
            all.extend(page["entries"].as_array().unwrap().iter().cloned());
            before = page["next"].as_u64();
        }
        all.reverse();
        all
    }

    /// Waits until the answer has that value at that JSON pointer, and returns the answer.
    #[track_caller]
    pub(crate) fn awaits(&self, path: &str, pointer: &str, value: Value) -> Value {
        let mut answer = Value::Null;
        let mut has_it = || {
            answer = self.get(path);
            answer.pointer(pointer).unwrap_or_default() == &value
        };
        let waited =
            std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| eventually(pointer, &mut has_it)));
        assert!(waited.is_ok(), "no {value} at {pointer} of {answer:#}");
        answer
    }

    #[track_caller]
    pub(crate) fn awaits_states(&self, order: u64, states: &[(&str, &str)]) {
        for (name, state) in states {
            self.awaits(&format!("/v1/orders/{order}?search={name}"), "/people/0/state", json!(state));
        }
    }
}
