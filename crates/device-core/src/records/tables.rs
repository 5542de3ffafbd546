//! Where each kind of record is kept, and typed access to it.

use std::collections::BTreeMap;
use std::marker::PhantomData;

use bytes::Bytes;
use postern_seal::RepeatId;
use postern_wire::{BundleId, DeviceId, GrantId, MissionTag, PublicKey, Time};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{
    Changes, Counters, Cursor, Edge, EdgeRow, Entry, HeldReceipt, Identity, InLine, InboxItem, KnownNetwork,
    Label, Lap, Lapse, LastReceipts, Lost, OrphanSearch, Outcome, Outsider, Partial, Peer, Reach, Receiving,
    Reminding, Repeatable, Run, Sending, SentBundle, SentCopy, Subject, Turns, WaitingGap,
};
use super::{
    FetchRound, FileCopy, FileCopyId, FileReceipt, Piece, ReceivedFile, SentFile, Staged, UnkeptSlip,
};
use crate::store::{KeyBytes, Parked};
use crate::{Error, Result, Settings, Store};

/// The key of a record of type `T`, or the prefix of several.
pub(crate) struct Key<T>(KeyBytes, PhantomData<T>);

impl<T> Key<T> {
    /// A table's.
    pub(crate) fn of(letter: &[u8]) -> Self {
        Self(KeyBytes::from_slice(letter), PhantomData)
    }

    /// As the store has it, unless its table is [filed](Records::file_under).
    pub(crate) fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn id(mut self, id: &[u8]) -> Self {
        self.0.extend_from_slice(id);
        self
    }

    pub(crate) fn number(self, number: impl Into<u64>) -> Self {
        self.id(&number.into().to_be_bytes())
    }
}

/// The first key after all that start with this one.
pub(super) fn end(key: &[u8]) -> KeyBytes {
    let last = key.iter().rposition(|byte| *byte != u8::MAX).expect("a key starts with a letter");
    let mut end = KeyBytes::from_slice(&key[..=last]);
    end[last] += 1;
    end
}

macro_rules! tables {
    ($($(#[$doc:meta])* $name:ident = $letter:literal: $record:ty;)*) => {
        $($(#[$doc])*
        pub(crate) fn $name() -> Key<$record> {
            Key::of($letter)
        })*
    };
}

// A letter is printable, since a store keeps lower keys for itself. `released` names those that earlier formats had.
tables! {
    format = b"v": u8;
    /// Present if release 0.1.0 made the store.
    from_first_release = b"V": ();
    identity = b"i": Identity;
    /// It is there from the dropping of lost records to the [rescue](crate::rescue): whether others may be out of date.
    has_lost_records = b"/d": bool;
    /// How many rescues the device has had.
    rescues = b"/D": u64;
    /// By sender's name, the signed time and position of its last bundle that a rescue has kept in the inbox.
    rescued_through = b"/E": BTreeMap<String, (Time, u64)>;
    known = b"k": KnownNetwork;
    /// The latest, encoded, as relays are told of it.
    retirement = b"g": Bytes;
    pass = b"K": Bytes;
    /// When TLS last got through where Noise had not.
    detour = b"~": Time;
    counters = b"c": Counters;
    settings = b"S": Settings;
    last_lapse = b":": Lapse;
    /// By device.
    peers = b"p": Peer;
    /// By grant. The directory, the outbox and the inbox each keep their share in memory.
    edges = b"e": EdgeRow;
    /// By slot, each with its number.
    changes = b"L": (u64, Changes);
    change_count = b"N": u64;
    /// By grant, until it ends.
    reach = b"M": Reach;
    /// By grant.
    held_edges = b"H": GrantId;
    /// By incoming grant, if its sender is outside any of this device's missions.
    outsiders = b"8": Outsider;
    /// By incoming grant, if the configuration asks for them: the missions whose orders may come on it.
    senders_missions = b"#m": Vec<MissionTag>;
    /// As those, but only while the edge is open and its sender is a member.
    order_givers = b"#g": (GrantId, Vec<MissionTag>);
    /// By tag. None is ever forgotten, since an order may still come for it.
    mission_names = b"T": String;
    /// By tag and grant: the outgoing edges that take a mission's orders.
    audiences = b"U": GrantId;
    /// By the bundle's number: those that wait for a directory which is newer than they are.
    unaddressed = b"X": (u64, BundleId);
    /// By grant, while any bundle is unaddressed: the number of the last one that has got a position meanwhile.
    placed_in_outage = b"/O": u64;
    /// By bundle, for those whose records are [filed](Records::file_under) under their number.
    bundle_numbers = b"I": u64;
    /// By the bundle's number, another table's letter, and the rest of the key there.
    filed = b"B": ();
    /// By bundle.
    sent_bundles = b"o": SentBundle;
    /// By bundle and chunk.
    bodies = b"b": Bytes;
    /// By bundle and index.
    copies = b"a": SentCopy;
    /// By grant and sequence number.
    entries = b"n": Entry;
    /// By the bundle's number and the copy's index.
    lines = b"@": InLine;
    /// By the bundle's number, the copy's index and the topic, each with when a link last had no answer.
    questions = b"6": (Subject, Option<Time>);
    /// By the bundle's number and the copy's index.
    set_aside = b"/y": super::SetAside;
    /// By bundle and the copy's index: the number and id of the bundle that has been sent in its place.
    resent = b"/Y": (u64, BundleId);
    /// By the hash of a key for the latest value and a name: the newest copy that waits in that line.
    latest = b"/l": super::CopyId;
    /// By the hash of a name, and the bundle's number: the copies in that line that are to give way to later values.
    replaced = b"/p": (u64, super::CopyId);
    /// By edge: the newest bundle's number when the edge last gave a position that another copy may have left unused.
    unsure_count = b"/q": u64;
    /// By the key's hash.
    idempotency = b"y": BundleId;
    /// No copy that has a position and may still come expires before this.
    first_expiry = b"Z": Time;
    /// By grant: the `seq` of its last urgent position, if that has had to wait behind others.
    last_urgent = b"!": (GrantId, u64);
    /// With failover: the time of queueing of the newest bundle or ticket.
    last_signed_time = b"}": Time;
    /// By expiry and bundle: the tickets that this store has made, and not sent from.
    own_tickets = b";": ();
    /// By grant, with failover: the newest time that its headers sign, and by when those were queued that sign a vague one.
    newest_signed = b"4": (Time, Time);
    /// By number.
    outcomes = b"m": Outcome;
    /// By bundle and the name's hash.
    outcome_numbers = b"t": u64;
    outcome_count = b"z": u64;
    /// By the time to forget it, and bundle.
    finished = b"f": BundleId;
    /// By grant and run.
    runs = b"r": Run;
    /// By the time to forget it, sender and bundle, so that old ones go in one sweep.
    seen = b"s": ();
    /// By sender and repeat id: the orders that have been delivered.
    repeat_ids = b"O": Repeatable;
    /// The same, by the time to forget it first.
    ageing_repeat_ids = b"P": (DeviceId, RepeatId);
    /// By number.
    inbox = b"x": InboxItem;
    /// The number of the last item that any process has shown.
    shown = b"A": u64;
    /// By name.
    consumers = b"/C": BTreeMap<String, Cursor>;
    /// By number, for the bundles in the inbox that are long or not signed for.
    labels = b"D": Label;
    /// By the number of the inbox.
    lost_items = b"`": Lost;
    /// By grant and position: the headers that have come while a lost item had no label.
    roll_call = b"{": Vec<u8>;
    /// While a list of reminders has not been taken to its end.
    reminding = b"F": Reminding;
    turns = b".": Turns<GrantId>;
    /// For each of the scheduler's sources, on how many links in a row it has had work and no turn.
    waits = b"0": Vec<u8>;
    /// The custodians that have used up budgets in vain since the device was last done, the latest last.
    spent_in_vain_at = b"$": Vec<PublicKey>;
    lap = b"2": Lap;
    /// As the last link on a budget left them.
    waiting_gaps = b"/h": Vec<WaitingGap>;
    /// The same for headers that were not authentic, each with the relay that sent it.
    unproven = b"#u": Vec<(PublicKey, Vec<u8>)>;
    /// By grant: how far budgets have read the receipts of an edge that has ended or is held.
    last_receipts = b"<": LastReceipts;
    /// By grant: a run, and the `SeqSum` of its settled positions that the recipient has missed, if there are any.
    missed = b"/M": (u64, u64);
    /// By the number of the inbox that must be confirmed first, grant and run.
    held_receipts = b"7": HeldReceipt;
    /// By grant and bundle.
    partials = b"h": (GrantId, Partial);
    /// By grant, bundle and chunk.
    downloads = b"d": Bytes;
    /// By staging and `seq`.
    sealed_pieces = b"#s": Piece;
    /// By the file's number and `seq`.
    received_pieces = b"#r": Bytes;
    /// By staging.
    staged_files = b"/t": Staged;
    /// By bundle and index.
    sent_files = b"/s": SentFile;
    /// By bundle, the file's index and the copy's.
    file_copies = b"/c": FileCopy;
    /// By the bundle's number and the same: those that have not ended.
    open_file_copies = b"/o": FileCopyId;
    /// By number.
    file_outcomes = b"/m": (u64, FileCopyId);
    /// By number.
    received_files = b"/r": ReceivedFile;
    /// By number: those that are removed, and are signed for once their items are confirmed.
    unconfirmed_files = b"/U": ReceivedFile;
    /// By number: those that are signed for, until two zones have their slips.
    signed_files = b"/Q": ReceivedFile;
    /// The numbers of those that have not ended.
    coming_files = b"/n": u64;
    /// By the number of the end, with the file's.
    ended_files = b"/e": (u64, u64);
    /// By the file's number.
    file_receipts = b"/a": FileReceipt;
    file_turns = b"/w": Turns<FileCopyId>;
    fetch_round = b"/k": FetchRound;
    orphan_search = b"/R": OrphanSearch;
    /// It is there once an application has asked about its files, or removed one.
    handles_files = b"/H": ();
    /// Where an application has saved files, each with the last inbox item that may tell of one there.
    folders = b"/f": Vec<(Vec<u8>, u64)>;
    /// By the file's number.
    unkept_slips = b"/L": (u64, UnkeptSlip);
    /// While this copy of the device has not read all slips: the lane and the file of the last.
    slip_search = b"/F": Bytes;
    /// It is there if the gate has withheld a slip from the last search.
    withheld_slip = b"/W": ();
    /// Those that are signed for only once they are removed: by number, with their bundles' edges and positions.
    unsigned_files = b"/u": (u64, (GrantId, u64));
}

/// The letters of `sent_bundles`, `copies` and `bodies`. Reading one as a whole finds only earlier releases' bundles.
const FILED_TABLES: &[u8] = b"oab";
/// Several times the bundles that can await a relay's answer.
const NUMBERS_KEPT_MAX: usize = 16_384;

/// Whether the store's key is that of an inbox item, a chunk of a body or a download, or a piece of a file.
pub fn is_payload(key: &[u8]) -> bool {
    let letter = if key.starts_with(&filed().0) { key.get(1 + size_of::<u64>()) } else { key.first() };
    letter.is_some_and(|letter| {
        [inbox().0[0], bodies().0[0], downloads().0[0], sealed_pieces().0[0]].contains(letter)
    })
}

/// The letters of `edges`, `runs`, `seen` and `repeat_ids`. A hub writes to them at random for each bundle, and they have
/// neither plaintext nor keys. So a [scrub](Store::scrub) need not erase their earlier values.
pub const SCATTERED_TABLES: &[u8] = b"ersO";

/// The letters of `inbox`, `labels` and `held_receipts`. Records come at their ends, and mostly go within moments.
pub const FLEETING_TABLES: &[u8] = b"xD7";

/// Typed access to a [`Store`].
pub(crate) struct Records(pub Box<dyn Store>, Numbers);

/// Of the filed bundles that have lately been asked about, by id.
#[derive(Default)]
struct Numbers {
    all: BTreeMap<u128, u64>,
    /// A bundle's records are asked for one after another.
    last: Option<([u8; 16], u64)>,
}

impl Numbers {
    fn find(&mut self, id: [u8; 16]) -> Option<u64> {
        if self.last.is_none_or(|(last, _)| last != id) {
            self.last = Some((id, *self.all.get(&u128::from_ne_bytes(id))?));
        }
        self.last.map(|(_, number)| number)
    }

    fn keep(&mut self, id: [u8; 16], number: u64) {
        if self.all.len() >= NUMBERS_KEPT_MAX {
            self.all.clear();
        }
        self.all.insert(u128::from_ne_bytes(id), number);
        self.last = Some((id, number));
    }

    fn forget(&mut self, id: [u8; 16]) {
        self.all.remove(&u128::from_ne_bytes(id));
        self.last = None;
    }
}

impl Records {
    pub(crate) fn new(store: Box<dyn Store>) -> Self {
        Self(store, Numbers::default())
    }

    /// Keeps a new bundle's records together under its number, though they are still asked for by its id.
    ///
    /// Ids are random, but bundles are queued, submitted and accepted in the order of their numbers, so that a page of the
    /// store then serves several in a row. An earlier release's bundles have no such number, and stay under their ids.
    pub(crate) fn file_under(&mut self, bundle: BundleId, number: u64) -> Result<()> {
        self.1.keep(bundle.0, number);
        self.put(&bundle_numbers().id(&bundle.0), &number)
    }

    /// The filed ones, and those of earlier releases.
    pub(crate) fn all_sent_bundles(&mut self) -> Result<Vec<SentBundle>> {
        let mut bundles = self.all(&sent_bundles())?;
        for number in self.all(&bundle_numbers())? {
            let key = filed().number(number).id(&sent_bundles().0).0;
            bundles.extend(self.0.get(&key)?.map(decode::<SentBundle>).transpose()?);
        }
        Ok(bundles)
    }

    /// For a bundle whose records are all deleted.
    pub(crate) fn unfile(&mut self, bundle: BundleId) -> Result<()> {
        self.1.forget(bundle.0);
        self.delete(&bundle_numbers().id(&bundle.0))
    }

    /// The store has changed underneath.
    pub(crate) fn forget_numbers(&mut self) {
        self.1 = Numbers::default();
    }

    /// The key as the store has it.
    pub(super) fn stored<T>(&mut self, Key(key, _): &Key<T>) -> Result<KeyBytes> {
        let Some((id, rest)) = key[1..].split_first_chunk().filter(|_| FILED_TABLES.contains(&key[0])) else {
            return Ok(KeyBytes::from_slice(key));
        };
        let number = match self.1.find(*id) {
            Some(number) => Some(number),
            None => self.find(&bundle_numbers().id(id))?.inspect(|number| self.1.keep(*id, *number)),
        };
        Ok(number.map_or_else(|| key.clone(), |number| filed().number(number).id(&key[..1]).id(rest).0))
    }

    fn bounds<T>(&mut self, first: &Key<T>, last: &Key<T>) -> Result<(KeyBytes, KeyBytes)> {
        Ok((self.stored(first)?, end(&self.stored(last)?)))
    }

    pub(crate) fn find<T: DeserializeOwned>(&mut self, key: &Key<T>) -> Result<Option<T>> {
        let key = self.stored(key)?;
        self.0.get(&key)?.map(decode).transpose()
    }

    /// For a record that another one points to.
    pub(crate) fn get<T: DeserializeOwned>(&mut self, key: &Key<T>) -> Result<T> {
        self.find(key)?.ok_or_else(|| Error::Damaged("a record is missing".into()))
    }

    pub(crate) fn all<T: DeserializeOwned>(&mut self, prefix: &Key<T>) -> Result<Vec<T>> {
        self.between(prefix, prefix, usize::MAX)
    }

    /// From `first` through all that start with `last`.
    pub(crate) fn between<T: DeserializeOwned>(
        &mut self,
        first: &Key<T>,
        last: &Key<T>,
        limit: usize,
    ) -> Result<Vec<T>> {
        let (from, to) = self.bounds(first, last)?;
        self.0.range(&from, &to, limit)?.into_iter().map(decode).collect()
    }

    /// Like [`Self::between`], but stops once it has read `bytes`, or sooner.
    pub(crate) fn within<T: DeserializeOwned>(
        &mut self,
        first: &Key<T>,
        last: &Key<T>,
        bytes: usize,
    ) -> Result<Vec<T>> {
        let (from, to) = self.bounds(first, last)?;
        self.0.range_within(&from, &to, bytes)?.into_iter().map(decode).collect()
    }

    pub(crate) fn put<T: Serialize>(&mut self, key: &Key<T>, record: &T) -> Result<()> {
        let key = self.stored(key)?;
        self.0.put(&key, encode(record))
    }

    pub(crate) fn park(&mut self, record: &impl Serialize) -> Result<Parked> {
        self.0.park(encode(record))
    }

    pub(crate) fn put_parked<T>(&mut self, key: &Key<T>, record: &Parked) -> Result<()> {
        let key = self.stored(key)?;
        self.0.put_parked(&key, record)
    }

    pub(crate) fn put_edge(&mut self, edge: &Edge, sending: &Sending, receiving: &Receiving) -> Result<()> {
        let row = (edge, sending, receiving, edge.era, edge.revoked_in, receiving.unnamed);
        self.0.put(&edges().id(&edge.grant.0).0, encode(&row))
    }

    pub(crate) fn delete_all(&mut self) -> Result<()> {
        self.0.delete(&[0], &[u8::MAX])
    }

    pub(crate) fn delete<T>(&mut self, prefix: &Key<T>) -> Result<()> {
        self.delete_between(prefix, prefix)
    }

    /// See [`Store::delete_first`].
    pub(crate) fn delete_first<T>(&mut self, prefix: &Key<T>, count: usize) -> Result<usize> {
        let (from, to) = self.bounds(prefix, prefix)?;
        self.0.delete_first(&from, &to, count)
    }

    pub(crate) fn delete_between<T>(&mut self, first: &Key<T>, last: &Key<T>) -> Result<()> {
        let (from, to) = self.bounds(first, last)?;
        self.0.delete(&from, &to)
    }
}

/// A growing vector would be moved five times for a usual record.
pub(crate) fn encode(record: &impl Serialize) -> Vec<u8> {
    match postcard::to_slice(record, &mut [0; 512]) {
        Ok(short) => short.to_vec(),
        Err(_) => postcard::to_stdvec(record).expect("every record has a known length"),
    }
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: Bytes) -> Result<T> {
    postcard::from_bytes(&bytes).map_err(Error::damaged)
}

#[test]
fn deleting_all_spares_no_table() {
    let mut records = Records::new(Box::new(crate::MemoryStore::new()));
    records.0.begin().unwrap();
    (b'!'..=b'~').for_each(|letter| records.0.put(&[letter, 1], vec![1]).unwrap());
    records.delete_all().unwrap();
    assert_eq!(records.0.range(&[0], &[u8::MAX], usize::MAX).unwrap().len(), 0);
}

pub fn is_piece_of_file(key: &[u8]) -> bool {
    key.first() == sealed_pieces().0.first()
}
