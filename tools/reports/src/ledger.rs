//! What one consumer has got, to be checked against what the phones have sent.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use postern_fleet::MARKER;
use postern_history::{Event, Micros};
use postern_wire::Hash;
use serde::Serialize;

/// By sender, the digests of its reports in their order.
pub(crate) type Reports = HashMap<String, Vec<[u8; 16]>>;

#[derive(Default)]
pub(crate) struct Ledger {
    pub(crate) reports: Reports,
    /// How many reports it has stored, and how many of those it has confirmed.
    stored: u64,
    pub(crate) confirmed: u64,
    pub(crate) repeats: u64,
    /// How long each has taken since it was due at its phone: the ordinary ones, and the urgent.
    pub(crate) waits: [Vec<Micros>; 2],
    copy: Copy,
}

/// What one folder has told. A standby numbers events anew, and may repeat what the primary gave last.
#[derive(Default)]
struct Copy {
    is_standby: bool,
    shown: u64,
    confirmed: u64,
    last_seqs: HashMap<String, u64>,
}

pub(crate) struct Report<'a> {
    pub(crate) from: &'a str,
    pub(crate) seq: u64,
    pub(crate) payload: &'a [u8],
    pub(crate) is_urgent: bool,
}

impl Ledger {
    /// `None` stands for a standby's notice that it is one.
    pub(crate) fn take(&mut self, number: u64, report: Option<Report>) -> Result<()> {
        let copy = &mut self.copy;
        ensure!(number > copy.confirmed, "{number} came after it was confirmed");
        let is_new_number = number > copy.shown;
        copy.shown = copy.shown.max(number);
        let Some(Report { from, seq, payload, is_urgent }) = report else {
            ensure!(copy.is_standby, "{number} is a notice");
            return Ok(());
        };
        if is_new_number {
            let last = copy.last_seqs.insert(from.into(), seq);
            ensure!(last < Some(seq), "{from}'s report {seq} came under a second number, {number}");
        }
        let (had, digest) = (self.reports.entry(from.into()).or_default(), Hash::of(&[payload]).first_half());
        if let Some(earlier) = had.get(seq as usize - 1) {
            ensure!(*earlier == digest, "{from}'s report {seq} has changed");
            ensure!(!is_new_number || copy.is_standby, "{from}'s report {seq} came twice");
            self.repeats += 1;
            return Ok(());
        }
        ensure!(is_new_number, "{number} was another event before");
        ensure!(seq as usize == had.len() + 1, "{from}'s report {seq} came behind {}", had.len());
        had.push(digest);
        self.stored += 1;
        let due = payload.strip_prefix(MARKER).and_then(|rest| rest.first_chunk().copied());
        self.waits[usize::from(is_urgent)]
            .extend(due.map(|due| now().saturating_sub(Micros::from_be_bytes(due))));
        Ok(())
    }

    pub(crate) fn next_number(&self) -> u64 {
        self.copy.shown + 1
    }

    /// For the last number that it has taken.
    pub(crate) fn note_confirmed(&mut self, number: u64) {
        (self.copy.confirmed, self.confirmed) = (number, self.stored);
    }

    pub(crate) fn turn_to_standby(&mut self) {
        self.copy = Copy { is_standby: true, ..Copy::default() };
    }
}

pub(crate) fn now() -> Micros {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros
}

/// What the phones have recorded.
#[derive(Default)]
pub(crate) struct Outboxes {
    pub(crate) sent: Reports,
    /// By sender, the ids of its reports in their order.
    ids: HashMap<String, Vec<String>>,
    /// By id, for those that relays have answered.
    answers: HashMap<String, Fate>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Fate {
    Unanswered,
    Refused,
    Accepted,
}

impl Outboxes {
    pub(crate) fn read(history: &Path) -> Result<Self> {
        let mut outboxes = Self::default();
        for entry in fs::read_dir(history)? {
            for line in BufReader::new(File::open(entry?.path())?).lines() {
                let line = line?;
                if [r#""sent""#, r#""accepted""#, r#""refused""#].iter().any(|word| line.contains(word)) {
                    outboxes.note(serde_json::from_str(&line)?)?;
                }
            }
        }
        Ok(outboxes)
    }

    /// One thread of the fleet plays each phone, so its lines are in order.
    fn note(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Sent { id, from, digest, .. } => {
                self.sent.entry(from.clone()).or_default().push(hex::FromHex::from_hex(digest)?);
                self.ids.entry(from).or_default().push(id);
            }
            Event::Accepted { id, .. } => _ = self.answers.insert(id, Fate::Accepted),
            Event::Refused { id, .. } => _ = self.answers.insert(id, Fate::Refused),
            _ => {}
        }
        Ok(())
    }

    /// The reports that are not among `got`: how many of each sender, by what it has heard of them.
    pub(crate) fn missing_from(&self, got: &Reports) -> BTreeMap<Fate, BTreeMap<&str, u64>> {
        let mut missing = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (from, ids) in &self.ids {
            for id in ids.iter().skip(got.get(from).map_or(0, Vec::len)) {
                let fate = self.answers.get(id).copied().unwrap_or(Fate::Unanswered);
                *missing.entry(fate).or_default().entry(&from[..]).or_default() += 1;
            }
        }
        missing
    }
}

#[test]
fn a_gap_a_repeat_and_a_change_are_each_noticed() {
    let report = |seq, payload| Some(Report { from: "ana", seq, payload, is_urgent: false });
    let after_two = |is_standby: bool, number, seq, payload| {
        let mut ledger = Ledger::default();
        ledger.take(1, report(1, b"one")).unwrap();
        ledger.note_confirmed(1);
        ledger.take(2, report(2, b"two")).unwrap();
        if is_standby {
            ledger.turn_to_standby();
        }
        ledger.take(number, report(seq, payload)).is_ok()
    };
    assert!(
        after_two(false, 2, 2, b"two") && after_two(false, 3, 3, b"three") && after_two(true, 1, 2, b"two")
    );
    assert!(!after_two(false, 1, 1, b"one") && !after_two(false, 3, 2, b"two"));
    assert!(
        !after_two(false, 3, 4, b"four") && !after_two(true, 1, 4, b"four") && !after_two(true, 1, 2, b"too")
    );
}

#[test]
fn each_missing_report_is_listed_by_what_its_sender_has_heard() {
    let mut outboxes = Outboxes::default();
    for id in ["came", "accepted", "refused", "unanswered"] {
        let sent = serde_json::json!({"ev": "sent", "at": 0, "due_at": 0, "id": id, "from": "ana", "to": [], "n": 0,
            "expires_at": 0, "digest": "00".repeat(16)});
        outboxes.note(serde_json::from_value(sent).unwrap()).unwrap();
    }
    for id in ["came", "accepted"] {
        outboxes.note(Event::Accepted { at: 0, id: id.into(), to: vec![] }).unwrap();
    }
    outboxes.note(Event::Refused { at: 0, id: "refused".into(), to: vec![], reason: String::new() }).unwrap();
    let missing = outboxes.missing_from(&[("ana".into(), vec![[0; 16]])].into());
    let each = [Fate::Unanswered, Fate::Refused, Fate::Accepted].map(|fate| (fate, [("ana", 1)].into()));
    assert_eq!(missing, each.into());
}
