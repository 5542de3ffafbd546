//! A dispatch server with grants to and from 40,000 phones.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use postern_admin::{GrantsRenewed, RenewGrants, Request, Validity};
use postern_device::{Client, Options, Outgoing, State};

use crate::site::{PATIENCE, Site, sync};

const PHONES: usize = 40_000;
const WEEK_MS: u64 = 7 * 24 * 3_600_000;
const ORDER_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) fn orders(site: &Site) -> Result<()> {
    let names: Vec<_> = (0..=PHONES).map(|index| format!("unit-{index}")).collect();
    let names: Vec<_> = names.iter().map(String::as_str).collect();
    let (invites, own) = (site.add(&names)?, names[0]);
    site.grant(&Vec::from_iter(names[1..].iter().flat_map(|other| [(own, *other), (*other, own)])))?;
    site.join(names[1], &invites[1])?;
    let start = Instant::now();
    let hub = site.join(own, &invites[0])?;
    sync(&hub, true)?;
    println!("hub, joining and the whole directory: {:.1?}", start.elapsed());
    let from_new_process = |when| -> Result<()> {
        let start = Instant::now();
        let client = Client::open(&site.home(own), &Options::default())?;
        let (opened, ordered) = (start.elapsed(), order(&client)?);
        drop(client);
        let all = start.elapsed();
        println!(
            "hub, an order from a new process, {when}: {all:.2?} (open {opened:.2?}, order {ordered:.2?})"
        );
        Ok(())
    };

    hub.follow()?;
    from_new_process("beside a follower")?;
    report("at rest", (0..50).map(|_| order(&hub)).collect::<Result<_>>()?);
    let start = Instant::now();
    let times = std::thread::scope(|scope| {
        let renewal = scope.spawn(|| renew(site, 1).and_then(|()| await_renewal(&hub)));
        let mut times = Vec::new();
        while !renewal.is_finished() {
            times.push(order(&hub)?);
            std::thread::sleep(ORDER_INTERVAL);
        }
        renewal.join().expect("the renewal panicked").map(|()| times)
    })?;
    report(&format!("during a renewal of {:.1?}", start.elapsed()), times);
    drop(hub);
    renew(site, 2)?;
    from_new_process("with a renewal to fetch")
}

/// From the call until two zones have it.
fn order(hub: &Client) -> Result<Duration> {
    let (start, to) = (Instant::now(), ["unit-1".to_owned()]);
    let sent = hub.send(Outgoing { to: &to, payload: b"go", valid_for: PATIENCE, idempotency_key: None })?;
    ensure!(hub.wait_accepted(sent.id, PATIENCE)?[0].state == State::Accepted, "an order was not accepted");
    Ok(start.elapsed())
}

fn renew(site: &Site, weeks: u64) -> Result<()> {
    let request = RenewGrants {
        expiring_within_ms: weeks * WEEK_MS,
        skip_lapsed: false,
        mission: None,
        validity: Validity::ForMs(weeks * WEEK_MS),
        dry_run: false,
    };
    let renewed: GrantsRenewed = site.cluster.admin().ask(Request::RenewGrants(request))?;
    ensure!(renewed.renewed == 2 * PHONES, "{} grants were renewed", renewed.renewed);
    Ok(())
}

/// Goes by the traffic, since listing the contacts would hold the orders up.
fn await_renewal(hub: &Client) -> Result<()> {
    loop {
        let before = hub.status().traffic_bytes;
        std::thread::sleep(Duration::from_secs(1));
        let status = hub.status();
        if status.synced && status.traffic_bytes - before < 100_000 {
            break;
        }
    }
    Ok(())
}

fn report(when: &str, mut times: Vec<Duration>) {
    times.sort();
    let [median, p99, longest] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("hub, {} orders {when}: median {median:.0?}, p99 {p99:.0?}, longest {longest:.0?}", times.len());
}
