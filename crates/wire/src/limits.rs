//! Every limit and protocol period. `docs/limits.md` states the same for users.

use std::time::Duration;

use crate::Pace;

pub const PAYLOAD_BYTES_MAX: usize = 16 << 20;
pub const RECIPIENTS_MAX: usize = 1_000_000;
pub const ENVELOPES_A_FRAME_MAX: usize = 1_000;
pub const VALIDITY_MAX: Duration = Duration::from_secs(30 * 24 * 3600);
/// What a relay allows on top, since a bundle that was dated by a wrong clock cannot be signed again.
pub const VALIDITY_CLOCK_SLACK: Duration = Duration::from_secs(25 * 3600);

/// Plaintext bytes in each chunk of a body but the last.
pub const CHUNK_PLAIN_BYTES: usize = 16 << 10;
pub const CHUNK_TAG_BYTES: usize = 16;
pub const CHUNK_BYTES: usize = CHUNK_PLAIN_BYTES + CHUNK_TAG_BYTES;
pub const CHUNKS_MAX: usize = PAYLOAD_BYTES_MAX / CHUNK_PLAIN_BYTES;
pub const BODY_BYTES_MAX: usize = CHUNKS_MAX * CHUNK_BYTES;

pub const FILE_BYTES_MAX: u64 = 1 << 30;
/// In one bundle.
pub const FILES_MAX: usize = 100;
/// For a file's name, and for its type.
pub const FILE_NAME_BYTES_MAX: usize = 255;
/// Plaintext bytes in each piece of a file but the last.
pub const PIECE_BYTES: usize = 1 << 20;
/// Each piece of a file takes an envelope for each of them, and files do not go in steps.
pub const FILE_RECIPIENTS_MAX: usize = 1_000;
/// Unfinished files that a device may have asked for on one link.
pub const FETCHED_FILES_MAX: usize = 1_024;

/// A frame from a device, and any frame from a peer that is not yet trusted.
pub const DEVICE_FRAME_BYTES_MAX: usize = 512 << 10;
/// A frame to a device. Only one paper that cannot be split, such as a grant that names the most missions, goes
/// past [`DEVICE_FRAME_BYTES_MAX`], which is all that phones before release 0.4.0 read.
pub const TO_DEVICE_FRAME_BYTES_MAX: usize = 1 << 20;
/// What a writer puts into one frame of a list that grows with the data. The rest goes into further frames.
pub const FRAME_BUDGET_BYTES: usize = DEVICE_FRAME_BYTES_MAX - (4 << 10);
/// What a relay keeps for a leader on release 0.6.0 comes back in its Hello, which is read as a stranger's frame.
pub const DEPOSIT_BYTES_MAX: usize = DEVICE_FRAME_BYTES_MAX / 2;
/// One restriction that a node or a relay keeps until a leader has dealt with it.
pub const KEPT_BYTES_MAX: usize = 8 << 20;
/// All those of one operator's key, and of all unknown keys together.
pub const KEPT_A_KEY: usize = 1_024;
pub const KEPT_A_KEY_BYTES: usize = 16 << 20;
pub const KEPT_FOR_STRANGERS: usize = 64;
pub const KEPT_FOR_STRANGERS_BYTES: usize = 2 << 20;
/// One this short is limited only by their number.
pub const KEPT_SHORT_BYTES: usize = 8 << 10;
/// A frame from a relay to another node, or from an operator to the authority.
pub const NODE_FRAME_BYTES_MAX: usize = 64 << 20;
/// For all callers of a port that are not yet trusted: their connections, what they have sent and what they
/// have been sent. The costliest gives way.
pub const STRANGER_BYTES_MAX: usize = 128 << 20;
/// A signed enrolment, which a relay passes on for a stranger.
pub const ENROLMENT_BYTES_MAX: usize = 1_024;
/// Once the unfinished frames of trusted devices come to this, one that holds more than an equal share is dropped.
pub const UNFINISHED_FRAME_BYTES_MAX: usize = 128 << 20;
/// Handshakes under way at one listener. The oldest gives way.
pub const HANDSHAKES_MAX: usize = 2_048;
/// Callers that wait for a handshake at one listener. The oldest of the longest lane gives way.
pub const CALLERS_WAITING_MAX: usize = 4_096;
/// Handshakes of callers without a good pass or knock, but for those that turn out to be welcome.
pub const STRANGER_HANDSHAKES: Pace = Pace { interval: Duration::from_millis(10), burst: 1_024 };
/// Handshakes of all revoked devices together, beyond their own allowance.
pub const LAST_HANDSHAKES: Pace = Pace { interval: Duration::from_millis(200), burst: 16 };
/// How often one device or relay goes ahead of strangers at one relay.
pub const KNOCKS: Pace = Pace { interval: Duration::from_secs(2), burst: 16 };
/// Enough to fetch a dismissal at once, even if the first link breaks.
pub const REVOKED_KNOCKS: Pace = Pace { interval: Duration::from_secs(60), burst: 2 };
/// A relay knows at least this many of the latest calls and knocks for replays.
pub const KNOCKS_REMEMBERED: usize = 50_000;
/// A call that is further from the relay's time than this is served only once it is confirmed.
pub const CALL_AGE_MAX: Duration = Duration::from_secs(30);
/// For a dialled link's handshake, and for a caller from when it is accepted until it is trusted.
/// At 2.4 kbit/s, TLS takes 20 s with no packet lost.
pub const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(60);
/// For a caller of a metrics port, or of the console without a session.
pub const HTTP_STRANGER_TIME_MAX: Duration = Duration::from_secs(30);
/// A device link that is silent for this long is closed.
pub const DEVICE_SILENCE_MAX: Duration = Duration::from_secs(120);
/// Connections of one device at one relay. The oldest gives way.
pub const DEVICE_LINKS_MAX: usize = 4;
/// The edges of one link whose last parcel both ends remember, so that the next can be shorter.
pub const LINK_SLOTS_MAX: usize = 1_024;
/// Half-downloaded bodies that one `Collect` names. Any others come again from their start.
pub const PARTIALS_MAX: usize = 1_024;
/// Envelopes that a device may have submitted on one link without an answer.
pub const UNANSWERED_MAX: usize = 8_192;

/// What may wait on one edge before further bundles are refused for the time being.
pub const EDGE_QUEUE_BYTES_MAX: u64 = 4 << 30;
pub const EDGE_QUEUE_BUNDLES_MAX: u64 = 2_000_000;
/// Runs that may wait on one edge. Each sending process starts one.
pub const EDGE_QUEUE_RUNS_MAX: usize = 65_536;
/// Chunks that one sender may have at a relay with no envelope that names them.
pub const LOOSE_UPLOAD_BYTES_MAX: u64 = 256 << 20;
pub const LOOSE_UPLOAD_TIME_MAX: Duration = Duration::from_secs(3600);
/// Receipts that a relay keeps for one recipient: one run a second, for the longest validity.
pub const RECIPIENT_RECEIPTS_MAX: usize = VALIDITY_MAX.as_secs() as usize;
/// Any edge may have this many, so that no sender can use up the quota of the others.
pub const EDGE_RECEIPTS_ASSURED: usize = 1_024;
/// No bundle that has been accepted is valid for longer than this from now.
pub const RECEIPT_VALIDITY_MAX: Duration = VALIDITY_MAX.saturating_add(VALIDITY_CLOCK_SLACK);
pub const RECEIPT_SKIPS_MAX: usize = 64;

/// Bundles that a custodian names for a revocation's report: for one device, and for all together.
pub const REPORT_BUNDLES_A_DEVICE_MAX: usize = 1_000;
/// Beyond it, a report counts files as *at least*.
pub const REPORT_FILES_AN_EDGE_MAX: usize = 1_000;
pub const REPORT_BUNDLES_MAX: usize = 100_000;

pub const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(500);
/// A leader whose bounds on the time are further apart signs nothing.
pub const CHECKPOINT_WIDTH_MAX: Duration = Duration::from_secs(2);
/// At this checkpoint age a relay stops releasing and fences its connections.
pub const LEASE_FENCE_AGE: Duration = Duration::from_secs(7);
/// An edition of a grant has reached every custodian in reach by then.
pub const EDITION_LAG_MAX: Duration = Duration::from_secs(5);
/// How long a relay that the kernel has killed may take to let go of its sockets.
pub const EXIT_TIME_MAX: Duration = Duration::from_millis(900);
/// From when a leaving is issued until it has committed past a silent relay, and a sender that is online has heard.
pub const HEARING_TIME: Duration = Duration::from_secs(15);
pub const LEASE_AGE_MAX: Duration = Duration::from_secs(10);
/// How far two monotonic clocks may run apart, in hundredths.
pub const CLOCK_DRIFT_PERCENT: u32 = 1;
/// How far beyond a device's last word a clearance reaches.
pub const CLEARANCE_SPAN: Duration = Duration::from_secs(60);
/// How long the authority waits for a silent lease holder.
pub const LEASE_WAIT_OUT: Duration = Duration::from_millis(10_200);
/// From when a custodian is found absent until the relay that has been given its seat fetches the old mail.
pub const HEIR_RESTS_FOR: Duration = Duration::from_secs(58);

const _: () = {
    assert!(4 * CHECKPOINT_INTERVAL.as_millis() < LEASE_FENCE_AGE.as_millis());
    assert!(LEASE_FENCE_AGE.as_millis() + 2 * EXIT_TIME_MAX.as_millis() < LEASE_AGE_MAX.as_millis());
    assert!(
        LEASE_AGE_MAX.as_millis() * (100 + CLOCK_DRIFT_PERCENT as u128) < LEASE_WAIT_OUT.as_millis() * 100
    );
    // One frame holds a bundle for the most recipients.
    assert!(ENVELOPES_A_FRAME_MAX * 320 + CHUNK_BYTES < DEVICE_FRAME_BYTES_MAX);
};

/// How many cancelled bundles of one edge its custodians remember, beyond as many as wait on it.
pub const EDGE_CANCELLED_MAX: u64 = 1_000;
/// How many bundles that a device has given up its custodians remember.
pub const GIVE_UPS_MAX: usize = 4_000;
pub const GIVE_UPS_A_FRAME_MAX: usize = 64;
/// For one device. It offers any others again, as files end.
pub const SLIPS_MAX: usize = 16_384;
pub const SLIPS_A_FRAME_MAX: usize = 256;
pub const SLIP_BYTES_MAX: usize = 1_024;
/// A slip outlasts its file by this, so that a copy of the device which comes late still hears of the expiry.
pub const SLIP_AFTERLIFE: Duration = Duration::from_secs(24 * 3600);
/// Room for a push subscription whose endpoint has the 1,000 bytes that UnifiedPush allows.
pub const WAKE_TOKEN_BYTES_MAX: usize = 1_536;

/// A token goes into a URL, so it has none of the characters that mean anything there.
pub fn is_wake_token(token: &str) -> bool {
    (1..=WAKE_TOKEN_BYTES_MAX).contains(&token.len())
        && token.bytes().all(|byte| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_'))
}
