//! Times the checker on a made-up history: `speed FOLDER BUNDLES`. Each bundle takes four lines.

use std::error::Error;
use std::path::Path;
use std::time::Instant;

use postern_history::{Event, Options, Writer, check_folder};
use rayon::prelude::*;

const FILES: u64 = 16;
const DEVICES: u64 = 40_000;
const EDGES: u64 = 500_000;
const START: u64 = 1_800_000_000_000_000;
const FAR: u64 = 2 * START;

fn ends(edge: u64) -> [String; 2] {
    [edge % DEVICES, (edge + 1 + edge / DEVICES) % DEVICES].map(|device| format!("device-{device}"))
}

fn write(folder: &Path, file: u64, bundles: u64) -> std::io::Result<()> {
    let mut writer = Writer::create(&folder.join(format!("{file}.jsonl")))?;
    for edge in (file..EDGES).step_by(FILES as usize) {
        writer.write(&Event::Granted {
            asked_at: START,
            at: START,
            edges: vec![ends(edge)],
            expires_at: FAR,
        })?;
    }
    for n in (file..bundles).step_by(FILES as usize) {
        let scattered = u128::from(n).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
        let (ends, id, at) = (ends(n % EDGES), format!("{scattered:032x}"), START + 10 * n);
        let (from, device, id) = (&*ends[0], &*ends[1], &*id);
        writer.write(&Event::Sent {
            audience: None,
            at,
            due_at: at,
            id,
            from,
            to: vec![device],
            n,
            expires_at: FAR,
            digest: id,
            lane: None,
        })?;
        writer.write(&Event::Accepted { at: at + 1, id, to: vec![device] })?;
        writer.write(&Event::Handed {
            at: at + 2,
            device,
            from,
            relay: "relay:west:0",
            asked_at: START,
            id: Some(id),
        })?;
        writer.write(&Event::Delivered {
            slow_since: None,
            lane: None,
            at: at + 3,
            id,
            device,
            from,
            digest: id,
            late: false,
            maybe_late: false,
            urgent: false,
        })?;
    }
    writer.write(&Event::<&str>::Settled { at: START + 10 * bundles, timed_out: false })?;
    writer.flush()
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, folder, bundles] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: speed FOLDER BUNDLES".into());
    };
    let (folder, bundles) = (Path::new(folder), bundles.parse()?);
    std::fs::create_dir(folder)?;
    (0..FILES).into_par_iter().try_for_each(|file| write(folder, file, bundles))?;
    let started = Instant::now();
    let report = check_folder(folder, &Options::default())?;
    println!("{report}\nchecked in {:.1?}", started.elapsed());
    Ok(std::fs::remove_dir_all(folder)?)
}
