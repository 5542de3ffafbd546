use postern_admin::Diagnosis;

#[derive(Debug, Clone, Default)]
pub struct Metrics {
    pub leading: bool,
    /// Leading, and done hearing witnesses.
    pub signing: bool,
    pub checkpoint: u64,
    pub revocation: u64,
    pub revocation_committed: u64,
    pub placement_epoch: u64,
    pub effective_epoch: u64,
    pub devices: usize,
    pub grants: usize,
    /// This and the rest are known only to the leader.
    pub relays_connected: usize,
    pub partitions_short: usize,
    pub time_in_doubt: bool,
    pub diagnosis: Diagnosis,
    pub problem_codes: Vec<String>,
    pub note_codes: Vec<String>,
}
