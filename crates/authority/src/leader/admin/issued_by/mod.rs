//! What `--issued-by` selects: all that an operator's key has touched.

pub(super) mod releases;
pub(super) mod resumptions;
pub(super) mod reverts;
pub(super) mod undo;
