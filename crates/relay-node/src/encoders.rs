//! Packs drains on the worker threads.

use postern_net::{Errands, Haste};
use postern_relay::{Batch, Encoded, Encoders};

/// To pack this much takes longer than to wake a worker.
const BATCH_BYTES_MIN: usize = 12 << 10;

pub(crate) struct ThreadedEncoders(pub(crate) Errands<Encoded>);

impl Encoders for ThreadedEncoders {
    fn wants(&mut self, bytes: usize) -> bool {
        bytes >= BATCH_BYTES_MIN
    }

    fn begin(&mut self, batch: Batch) {
        self.0.begin(Haste::None, move || batch.encode());
    }

    fn next_done(&mut self) -> Option<Encoded> {
        self.0.next_done()
    }
}
