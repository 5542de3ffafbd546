//! The distance between zones, for kernels without netem. It makes a tunnel named `wan`, which gives each packet back
//! after a delay. The hosts of zone Z have addresses in 10.Z.0.0/16, with Z from 1 to 3.

use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use etherparse::Ipv4HeaderSlice;
use tun_rs::{DeviceBuilder, SyncDevice};

#[derive(Parser)]
struct Options {
    /// Between zones 1 and 2, 1 and 3, and 2 and 3.
    #[arg(num_args = 3, required = true)]
    round_trips_ms: Vec<u64>,
}

fn start_line(tunnel: Arc<SyncDevice>) -> Sender<(Instant, Vec<u8>)> {
    let (line, in_flight) = channel::<(Instant, Vec<u8>)>();
    spawn(move || {
        in_flight.into_iter().try_for_each(|(arrival, packet)| {
            sleep(arrival.saturating_duration_since(Instant::now()));
            tunnel.send(&packet).map(drop)
        })
    });
    line
}

fn main() -> Result<()> {
    let options = Options::parse();
    let tunnel =
        Arc::new(DeviceBuilder::new().name("wan").build_sync().context("making a tunnel needs root")?);
    let line = |round_trip: &u64| (Duration::from_millis(*round_trip) / 2, start_line(tunnel.clone()));
    let lines = Vec::from_iter(options.round_trips_ms.iter().map(line));
    println!("ready");
    let mut buffer = vec![0; 1 << 16];
    loop {
        let length = tunnel.recv(&mut buffer)?;
        let Ok(header) = Ipv4HeaderSlice::from_slice(&buffer[..length]) else { continue };
        let pair = (usize::from(header.source()[1]) + usize::from(header.destination()[1])).checked_sub(3);
        if let Some((delay, line)) = pair.and_then(|pair| lines.get(pair)) {
            line.send((Instant::now() + *delay, buffer[..length].to_vec()))?;
        }
    }
}
