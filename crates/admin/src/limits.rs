//! Limits of the operator API.

use std::time::Duration;

/// For the name of a device, a mission, a zone, a relay or an operator.
pub const NAME_BYTES_MAX: usize = 128;
pub const REASON_BYTES_MAX: usize = 4_096;
/// Rows in one import, or edges that one request grants.
pub const ROWS_MAX: usize = 10_000_000;
/// Rows in one frame. [`crate::Request::into_frames`] splits longer lists.
pub const FRAME_ROWS_MAX: usize = 5_000;
/// Names that one request compares with every device's.
pub const SLIPS_MAX: usize = 100;
/// Devices and edges in one revocation, so that it fits a frame.
pub const SUBJECTS_MAX: usize = 2_000_000;
/// Edges that one mission's rule permits, so that one revocation can end them all.
pub const RULED_EDGES_MAX: usize = 1_000_000;
/// Missions of one device.
pub const MEMBERSHIPS_MAX: usize = 5_000;
// A grant between two such devices has each mission's name and tag, and when its sender joined it.
const _: () =
    assert!(MEMBERSHIPS_MAX * (NAME_BYTES_MAX + 40) < postern_wire::limits::TO_DEVICE_FRAME_BYTES_MAX);
pub const RULE_TERM_DEFAULT: Duration = Duration::from_secs(30 * 24 * 3600);
pub const RULE_TERM_MIN: Duration = Duration::from_secs(60);
pub const PAGE_ITEMS_DEFAULT: usize = 100;
pub const PAGE_ITEMS_MAX: usize = 10_000;
/// Row errors or changes that one answer spells out. The rest are only counted.
pub const LISTED_MAX: usize = 1_000;
pub const INVITE_VALIDITY_DEFAULT: Duration = Duration::from_secs(7 * 24 * 3600);
pub const INVITE_VALIDITY_MAX: Duration = Duration::from_secs(90 * 24 * 3600);
pub const GRANT_VALIDITY_MAX: Duration = Duration::from_secs(10 * 366 * 24 * 3600);
/// The longest that one request may ask to be kept waiting.
pub const WAIT_MAX: Duration = Duration::from_secs(60);
