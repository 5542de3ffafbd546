//! The marks that a leader on release 0.6.0 gives this relay while it keeps deliveries closed. A later leader converts them.

use bytes::Bytes;
use postern_wire::limits::DEPOSIT_BYTES_MAX;
use postern_wire::pb;

use super::{Custody, SignedKind, number_in};

impl Custody {
    pub(crate) fn deposit(&self) -> Bytes {
        let record = self.signed_records().newest(SignedKind::Deposit);
        record.map(|it| it.payload.slice(size_of::<u64>()..)).unwrap_or_default()
    }

    /// An empty one is saved too, since a record that is only freed can come back at the next start.
    pub(crate) fn keep_deposit(&mut self, deposit: &[u8]) {
        if deposit.len() <= DEPOSIT_BYTES_MAX && self.deposit() != deposit {
            let serial = self.signed_records().newest(SignedKind::Deposit).map_or(0, |it| number_in(&it) + 1);
            let payload = [&serial.to_be_bytes(), deposit].concat().into();
            self.save_signed(SignedKind::Deposit, 0, &pb::Signed { payload, ..Default::default() });
        }
    }
}
