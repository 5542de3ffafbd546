use std::time::Duration;

#[derive(Debug, Clone)]
pub struct Config {
    /// A longer record gets a segment of its own.
    pub segment_bytes: u32,
    /// Segments kept allocated for what must be written even on a full disk.
    pub reserve_segments: u32,
    /// How much more than the reserve can spare is taken on the hope that a further file will be made.
    pub overdraft_bytes: u32,
    /// The store counts as full rather than grow past this, reserve included.
    pub disk_bytes_max: u64,
    /// With more than this waiting for the disk, the store is busy.
    pub unsynced_bytes_max: usize,
    /// How much of the newest durable data stays in memory.
    pub recent_bytes: usize,
    /// The highest pace of sorting, and of cleaning on top of what appending calls for.
    pub clean_bytes_per_second: u64,
    /// How long a segment that is still mostly live may keep its dead records.
    pub clean_patience: Duration,
    /// A record that has lived this long is likely to stay, and is sorted into a run.
    pub youth: Duration,
    /// The most that a small store sorts into one run from the journal. With less than a segment, nothing is sorted.
    pub sort_bytes: u64,
    /// A large store sorts up to so many times as much.
    pub sort_growth_max: u64,
    /// Less than this stays in the journal.
    pub run_bytes_min: u64,
    pub scrub_bytes_per_second: u64,
    /// The pause between two scrubs of the whole store.
    pub scrub_rest: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            segment_bytes: 8 << 20,
            reserve_segments: 2,
            overdraft_bytes: 0,
            disk_bytes_max: u64::MAX,
            unsynced_bytes_max: 16 << 20,
            recent_bytes: 4 << 20,
            clean_bytes_per_second: 64 << 20,
            clean_patience: Duration::from_secs(180),
            youth: Duration::from_secs(3),
            sort_bytes: 256 << 20,
            sort_growth_max: 3,
            run_bytes_min: 256 << 10,
            scrub_bytes_per_second: 1 << 20,
            scrub_rest: Duration::from_secs(3600),
        }
    }
}

impl Config {
    /// Sizes and times at which a few seconds of simulation roll, sort, clean, recycle and scrub segments.
    pub fn tiny() -> Self {
        Self {
            segment_bytes: 32 << 10,
            // Its reserve is smaller than one body.
            overdraft_bytes: u32::MAX,
            unsynced_bytes_max: 256 << 10,
            recent_bytes: 4 << 10,
            clean_patience: Duration::from_secs(10),
            youth: Duration::from_millis(200),
            sort_bytes: 64 << 10,
            sort_growth_max: 1,
            run_bytes_min: 512,
            scrub_bytes_per_second: 64 << 10,
            scrub_rest: Duration::from_secs(5),
            ..Self::default()
        }
    }
}
