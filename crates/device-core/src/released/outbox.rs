//! Formats 1 to 4 spread a sent bundle and its copies over many tables. This gathers them, once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use postern_names::name_key;
use postern_wire::limits::VALIDITY_MAX;
use postern_wire::{BundleId, GrantId, Hash, MissionTag, Time};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::added_later::added_later;
use crate::outbox::{Sender, add_copy, joiners_mark, set_joiners};
use crate::records::{
    self, Basis, Caveat, CopyId, Dates, Era, Intent, Joiners, Key, Moment, Recalled, SentBundle, SentCopy,
    Stage, TakeBack, Waiting,
};
use crate::{Cancelled, Error, Result, State};

/// The letters of all that is read here, and of what no format after 4 has, but for [`progress`].
const RETIRED_TABLES: &[u8] = b"wW19juEqYJ*lCR&),-[](Q5|^%?+>G=!";
/// Those of them that are keyed by bundle.
const BUNDLES_TABLES: &[u8] = b"WqEu9,1j[";
const CLOCKS_APART_MAX: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
struct Bundle {
    number: u64,
    queued_after: Time,
    queued_by: Time,
    expires_at: Time,
    body_bytes: u32,
    body_hash: Hash,
    key: Option<[u8; 32]>,
    recipients: u32,
    queued: u32,
    unsettled: u32,
    idempotency: Option<Hash>,
    #[serde(deserialize_with = "added_later")]
    commits_to_key: bool,
}

#[derive(Deserialize)]
struct Unplaced {
    copy: CopyId,
    _name: String,
    meant_for: Option<GrantId>,
    known_dead: Option<GrantId>,
    was_submitted: bool,
    #[serde(deserialize_with = "added_later")]
    recalled: Option<Recalled>,
}

/// Where a bundle's record is. They are converted in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Source {
    Unfiled(BundleId),
    Filed(u64),
}

impl Source {
    fn key(self) -> Key<Bundle> {
        match self {
            Self::Unfiled(id) => Key::of(b"o").id(&id.0),
            Self::Filed(number) => Key::of(b"B").number(number).id(b"o"),
        }
    }
}

/// The retired table that goes last, since it says how far the conversion has come.
fn progress<T>() -> Key<T> {
    Key::of(b"_")
}

fn last_converted() -> Key<Source> {
    progress().id(b"converted")
}

/// How many of the next bundle's copies are converted.
fn converted_copies() -> Key<u32> {
    progress().id(b"copies")
}

/// What the tables said that were not kept by bundle.
struct Lists {
    stages: BTreeMap<CopyId, Stage>,
    joiners_marks: BTreeSet<[u8; 16]>,
    cancelled_unaddressed: BTreeSet<BundleId>,
    /// With failover on, relays had yet to say whether these repeat an earlier attempt.
    unasked: BTreeSet<BundleId>,
    /// No bundle that another copy of the device was known to have sent expires later.
    rivalled_until: Option<Time>,
}

/// What a process reads for its first step. No step changes it for the bundles that are left.
#[derive(Default)]
pub(super) struct Gathering(Option<(Lists, Vec<Source>)>);

impl Gathering {
    /// Converts that many copies, or deletes that many retired records. Returns whether nothing is left to do.
    pub(super) fn go_on(&mut self, s: &mut Sender, mut copies: usize) -> Result<bool> {
        let last = s.tx.records.find(&last_converted())?;
        let (lists, sources) = match &mut self.0 {
            Some(read) => read,
            unread => unread.insert((read_lists(s)?, read_sources(s, last)?)),
        };
        let mut first = s.tx.records.find(&converted_copies())?.unwrap_or(0);
        let (left, mut done) = (&sources[sources.partition_point(|it| Some(*it) <= last)..], None);
        for source in left {
            if let Some(old) = readable(s.tx.records.find(&source.key()))? {
                let end = old.recipients.min(first + copies as u32);
                convert(s, lists, &old, first..end)?;
                copies = copies.saturating_sub(end.saturating_sub(first).max(1) as usize);
                if end < old.recipients {
                    first = end;
                    break;
                }
            }
            (first, done) = (0, Some(source));
            if copies == 0 {
                break;
            }
        }
        if !left.is_empty() {
            done.map_or(Ok(()), |source| s.tx.records.put(&last_converted(), source))?;
            return s.tx.records.put(&converted_copies(), &first).map(|()| false);
        }
        for letter in RETIRED_TABLES {
            copies = s.tx.records.delete_first(&Key::<()>::of(&[*letter]), copies)?;
            if copies == 0 {
                return Ok(false);
            }
        }
        s.tx.records.delete(&progress::<()>()).map(|()| true)
    }
}

fn read_sources(s: &mut Sender, last: Option<Source>) -> Result<Vec<Source>> {
    let unfiled = match last {
        None => all::<Bundle>(s, b"o")?,
        Some(last @ Source::Unfiled(_)) => {
            s.tx.records.between(&last.key().id(&[0]), &Key::of(b"o"), usize::MAX)?
        }
        Some(Source::Filed(_)) => Vec::new(),
    };
    let mut sources =
        Vec::from_iter(unfiled.iter().map(|it| Source::Unfiled(BundleId(it.body_hash.first_half()))));
    sources.extend(s.tx.records.all(&records::bundle_numbers())?.into_iter().map(Source::Filed));
    sources.sort();
    Ok(sources)
}

/// A record that the disk has lost must not keep the others from opening.
fn readable<T>(found: Result<Option<T>>) -> Result<Option<T>> {
    if matches!(found, Err(Error::Damaged(_))) { Ok(None) } else { found }
}

fn all<T: DeserializeOwned>(s: &mut Sender, letter: &[u8]) -> Result<Vec<T>> {
    s.tx.records.all(&Key::of(letter))
}

/// Its room then serves the record that takes its place.
fn take<T: DeserializeOwned>(s: &mut Sender, key: Key<T>) -> Result<Option<T>> {
    let found = readable(s.tx.records.find(&key))?;
    found.map(|it| s.tx.records.delete(&key).map(|()| it)).transpose()
}

/// Each step that converts some of its copies needs it.
fn of_bundle<T: DeserializeOwned>(s: &mut Sender, letter: &[u8], id: BundleId) -> Result<Option<T>> {
    readable(s.tx.records.find(&Key::of(letter).id(&id.0)))
}

fn of_copy<T: DeserializeOwned>(s: &mut Sender, letter: &[u8], id: CopyId) -> Result<Option<T>> {
    take(s, Key::of(letter).id(&id.bundle.0).number(id.index))
}

fn read_lists(s: &mut Sender) -> Result<Lists> {
    let (mut stages, mut joiners_marks) = (BTreeMap::new(), BTreeSet::new());
    let unanswered = BTreeSet::from_iter(all::<(GrantId, u64)>(s, b"5")?);
    for grant in s.directory.edges().map(|edge| edge.grant) {
        for records::Entry { copy, seq, .. } in s.tx.records.all(&records::entries().id(&grant.0))? {
            stages.insert(
                copy,
                Stage::Placed { grant, seq, is_unanswered: unanswered.contains(&(grant, seq)) },
            );
        }
    }
    for Unplaced { copy, meant_for, known_dead, was_submitted, recalled, .. } in all(s, b"w")? {
        let waiting = Waiting { meant_for, known_dead, was_submitted, recalled, ..Waiting::default() };
        stages.insert(copy, Stage::Waiting(waiting));
    }
    for (copy, grant, run, seq, word) in all(s, b"Q")? {
        stages.insert(copy, Stage::Claimed { grant, run, seq, word });
    }
    // A cancelled copy's own mark is made again when its request is answered.
    for (mark, _, copy) in all::<([u8; 16], Time, Option<(CopyId, State)>)>(s, b"(")? {
        stages.extend(copy.map(|(copy, word)| (copy, Stage::GivingUp(word))));
        joiners_marks.insert(mark);
    }
    let unaddressed = all::<(u64, BundleId, bool)>(s, b"X")?.into_iter();
    Ok(Lists {
        stages,
        joiners_marks,
        cancelled_unaddressed: unaddressed.filter(|it| it.2).map(|it| it.1).collect(),
        unasked: all::<(u64, BundleId)>(s, b"-")?.into_iter().map(|it| it.1).collect(),
        rivalled_until: all(s, b"^")?.pop(),
    })
}

/// The bundle's own record is converted with its last copy.
fn convert(s: &mut Sender, lists: &Lists, old: &Bundle, copies: Range<u32>) -> Result<()> {
    let id = BundleId(old.body_hash.first_half());
    let mission = of_bundle::<MissionTag>(s, b"W", id)?;
    let mut sent = SentBundle {
        files: 0,
        lists_files: false,
        is_urgent: false,
        floor: None,
        deadline: None,
        turn: None,
        least_expiry: None,
        directory_through: 0,
        latest: None,
        number: old.number,
        dates: Dates {
            queued_after: old.queued_after,
            queued_by: old.queued_by,
            era: Some(Era::default()),
            signed_at: of_bundle(s, b"q", id)?.unwrap_or(old.queued_after),
            expires_at: old.expires_at,
            other_expiry: of_bundle(s, b"E", id)?,
            basis: match of_bundle::<(Moment, Duration)>(s, b"u", id)? {
                Some((moment, valid_for)) => Basis::Undated(moment, valid_for),
                None => of_bundle(s, b"9", id)?.map_or(Basis::Validity, |()| Basis::Deadline),
            },
            is_repeat: of_bundle::<()>(s, b",", id)?.is_some(),
        },
        body_bytes: old.body_bytes,
        body_hash: old.body_hash,
        key: old.key,
        commits_to_key: old.commits_to_key,
        recipients: old.recipients,
        queued: old.queued,
        unsettled: old.unsettled,
        mission,
        joiners: match mission {
            None => Joiners::None,
            Some(_) if lists.joiners_marks.contains(&joiners_mark(s.tx, id)) => Joiners::Marking,
            Some(_) if lists.cancelled_unaddressed.contains(&id) => Joiners::Barred,
            Some(_) => Joiners::Welcome,
        },
        keys: old.idempotency.into_iter().chain(of_bundle(s, b"1", id)?).collect(),
        intent: of_bundle::<Intent>(s, b"j", id)?,
    };
    // With failover on, any bundle with a key may repeat one of its primary. What was not ruled out stays in doubt.
    let (may_be_repeat, is_unasked) =
        (s.tx.settings.failover && old.idempotency.is_some(), lists.unasked.contains(&id));
    if may_be_repeat {
        sent.dates.other_expiry = Some(sent.dates.latest_expiry());
    }
    if is_unasked {
        let first = old.queued_after.min(old.expires_at.before(VALIDITY_MAX + CLOCKS_APART_MAX));
        (sent.dates.queued_after, sent.dates.signed_at, sent.dates.is_repeat) = (first, first, true);
    }
    for id in copies.clone().map(|index| CopyId { bundle: id, index }) {
        let Some((name, state)) = of_copy::<(String, State)>(s, b"a", id)? else { continue };
        let mut copy = SentCopy::new(&name, state, lists.stages.get(&id).copied().unwrap_or(Stage::Settled));
        let refusal = of_copy::<Cancelled>(s, b"R", id)?.map_or(TakeBack::No, TakeBack::Refused);
        copy.take_back = of_copy::<CopyId>(s, b"C", id)?.map_or(refusal, |_| TakeBack::Asked);
        let mut is_in = |letter| of_copy::<()>(s, letter, id).map(|row| row.is_some());
        copy.caveat = is_in(b"Y")?.then_some(Caveat::Unconfirmed).or(is_in(b"J")?.then_some(Caveat::Lapsed));
        (copy.has_left_bare, copy.is_inherited) = (is_in(b"&")?, is_in(b"l")? || may_be_repeat);
        copy.is_unvouchable = is_in(b"*")? || may_be_repeat && Some(old.expires_at) <= lists.rivalled_until;
        if let Some(waiting) = copy.waiting_mut() {
            waiting.is_left_behind = of_copy::<()>(s, b")", id)?.is_some();
            if is_unasked {
                (waiting.meant_for, waiting.known_dead) = (None, None);
            }
            let line = Key::<()>::of(b"w").id(&s.tx.me.blind(&name_key(&name)).first_half());
            s.tx.records.delete(&line.number(old.number).number(id.index))?;
        }
        add_copy(s, &sent, id, &copy)?;
    }
    if copies.end < old.recipients {
        return Ok(());
    }
    if let Some(filter) = of_bundle::<Vec<u8>>(s, b"[", id)? {
        add_absentees(s, &mut sent, &filter)?;
    }
    BUNDLES_TABLES.iter().try_for_each(|letter| s.tx.records.delete(&Key::<()>::of(&[*letter]).id(&id.0)))?;
    s.tx.records.put(&records::sent_bundles().id(&id.0), &sent)?;
    if sent.joiners == Joiners::Marking {
        set_joiners(s, sent, Joiners::Marking)?;
    }
    Ok(())
}

/// A repeated order kept a Bloom filter of the first attempt's recipients. Each who passes it gets a copy, which is there
/// only to be cancelled.
fn add_absentees(s: &mut Sender, sent: &mut SentBundle, filter: &[u8]) -> Result<()> {
    let (directory, bundle, mut known) = (s.directory, sent.id(), BTreeSet::new());
    for index in 0..sent.recipients {
        let copy = readable(s.tx.records.find(&CopyId { bundle, index }.key()))?;
        known.extend(copy.map(|it| name_key(&it.name).into_owned()));
    }
    for name in directory.edges().filter_map(|edge| directory.recipient_of(edge.grant)) {
        let hash = s.tx.me.blind(&format!("recipient\0{bundle}\0{}", name_key(name))).0;
        let mut bits = hash[8..16].chunks(2).map(|it| usize::from(u16::from_be_bytes([it[0], it[1]])));
        if sent.recipients < u16::MAX.into()
            && s.live_grant_to(name).is_some()
            && bits.all(|bit| filter[bit / 8 % filter.len()] & 1 << (bit % 8) != 0)
            && known.insert(name_key(name).into_owned())
        {
            let id = CopyId { bundle, index: sent.recipients };
            add_copy(s, sent, id, &SentCopy::new(name, State::Unknown, Stage::Settled))?;
            sent.recipients += 1;
        }
    }
    Ok(())
}
