//! How fast the disk takes synced writes from three writers, as a ceiling for both brokers.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::RngExt;
use rayon::prelude::*;

use crate::nodes::NODES;

const WRITE_BYTES: u64 = 1 << 20;
const FILE_BYTES: u64 = 256 << 20;
/// Disks take a burst faster than they can keep up.
const BURST: Duration = Duration::from_secs(2);
const WINDOW: Duration = Duration::from_secs(5);

pub(crate) fn limit_mb_per_s(dir: &Path) -> Result<f64> {
    let start = Instant::now();
    let write = |_| -> Result<u64> {
        let (file, mut block) = (tempfile::tempfile_in(dir)?, vec![0u8; WRITE_BYTES as usize]);
        rand::rng().fill(&mut block[..]);
        let (mut offset, mut counted) = (0, 0);
        while start.elapsed() < BURST + WINDOW {
            file.write_all_at(&block, offset)?;
            file.sync_data()?;
            offset = (offset + WRITE_BYTES) % FILE_BYTES;
            counted += if start.elapsed() > BURST { WRITE_BYTES } else { 0 };
        }
        Ok(counted)
    };
    Ok((0..NODES).into_par_iter().map(write).sum::<Result<u64>>()? as f64 / 1e6 / WINDOW.as_secs_f64())
}
