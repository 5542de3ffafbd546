use std::sync::Arc;
use std::time::Duration;

use postern_message::{Message, Position};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::*;
use crate::Key;
use crate::fact::{Audience, CopyState, Order, PartId, Sending, Target};
use crate::history::History;

const DAY: Duration = Duration::from_hours(24);
const BUNDLE: BundleId = BundleId([1; 16]);

/// A history on a disk, whose contacts are ana of ridge, ben of harbour, and cy of both.
struct Shift {
    history: History,
    dir: TempDir,
    now: Time,
}

impl Shift {
    fn new() -> Self {
        Self::open(tempfile::tempdir().unwrap(), Time(1))
    }

    fn open(dir: TempDir, now: Time) -> Self {
        let history = History::open(dir.path(), Key::new(&[7; 32]), Arc::default()).unwrap();
        let contacts =
            [("ana", names(&["ridge"])), ("ben", names(&["harbour"])), ("cy", names(&["harbour", "ridge"]))];
        let contacts = contacts.map(|(name, missions)| Contact { name: name.into(), missions, joined: true });
        history.annotate(|book| book.set_contacts(&contacts));
        Self { history, dir, now }
    }

    fn restart(self) -> Self {
        drop(self.history);
        Self::open(self.dir, self.now)
    }

    fn add(&self, fact: Fact) -> Number {
        self.history.writer().add(self.now, vec![fact]).unwrap()
    }

    fn report(&self, from: &str, message: Message) -> Number {
        let event = Hash::of(&[from.as_bytes(), &message.to_payload()]);
        let missions =
            self.see(None, |book, scope| book.contact(from, scope).map(|it| it.1)).unwrap_or_default();
        self.add(Fact::Report(
            Source { event, from: from.into(), missions },
            Report { message, ..Report::default() },
        ))
    }

    fn order(&self, audience: Audience, message: Message, answers: Option<Number>) -> Number {
        let missions = if let Audience::Missions(names) = &audience { names.clone() } else { Vec::new() };
        self.add(Fact::Order(Order { message, urgent: false, audience, missions, answers }, self.sending()))
    }

    fn sending(&self) -> Sending {
        let key = Hash::of(&[&self.history.store().head().to_be_bytes()]);
        Sending {
            key,
            by: "Dana".into(),
            expires_at: Time(u64::MAX),
            targets: vec![Target::Names(Vec::new())],
        }
    }

    fn sent(&self, order: Number, id: BundleId) {
        let key = self.history.book().orders()[&order].parts.last().unwrap().key;
        self.add(Fact::Sent(PartId(order, key), id));
    }

    fn state(&self, id: BundleId, state: CopyState, people: &[&str]) {
        self.add(Fact::States(id, [(state, names(people))].into()));
    }

    fn see<T>(&self, mission: Option<&str>, look: impl FnOnce(&Book, &Scope) -> T) -> T {
        let book = self.history.book();
        look(&book, &book.scope(mission.map(|it| BTreeSet::from([it.into()])).as_ref()))
    }

    fn texts(&self, mission: Option<&str>, filter: Value) -> Vec<String> {
        let page = self
            .see(mission, |book, scope| book.entries_view(&serde_json::from_value(filter).unwrap(), scope));
        column(&page["entries"], "text")
    }

    fn recipients(&self, mission: Option<&str>, order: Number) -> Vec<String> {
        let view =
            self.see(mission, |book, scope| book.order_view(order, &Default::default(), scope)).unwrap();
        let [names, standings] = ["name", "standing"].map(|field| column(&view["people"], field));
        names.iter().zip(standings).map(|(name, standing)| format!("{name} {standing}")).collect()
    }

    fn disk(&self) -> Vec<u8> {
        std::fs::read_dir(self.dir.path())
            .unwrap()
            .flat_map(|it| std::fs::read(it.unwrap().path()).unwrap())
            .collect()
    }
}

fn names(names: &[&str]) -> Vec<String> {
    names.iter().map(|name| name.to_string()).collect()
}

fn column(rows: &Value, field: &str) -> Vec<String> {
    rows.as_array().unwrap().iter().map(|row| row[field].as_str().unwrap().into()).collect()
}

fn asking(text: &str) -> Message {
    Message { ask_ack: true, ..Message::text(text) }
}

fn ack(id: BundleId) -> Message {
    Message { ack: Some(id), ..Message::default() }
}

fn has(bytes: &[u8], part: &[u8]) -> bool {
    memchr::memmem::find(bytes, part).is_some()
}

#[test]
fn an_event_that_comes_again_shows_once_also_after_a_restart() {
    let shift = Shift::new();
    shift.report("ana", Message::text("one"));
    shift.report("ana", Message::text("one"));
    let shift = shift.restart();
    shift.report("ana", Message::text("one"));
    shift.report("ben", Message::text("two"));
    assert_eq!(shift.texts(None, json!({})), ["two", "one"]);
}

#[test]
fn the_disk_and_a_backup_show_nothing_without_the_key() {
    let shift = Shift::new();
    shift.report("Zebedee", Message::text("the convoy leaves at dawn"));
    shift.history.add_piece(shift.now, b"a photo of the bridge".into()).unwrap();
    let restored = tempfile::tempdir().unwrap();
    crate::back_up(shift.dir.path(), &restored.path().join("history.db")).unwrap();

    let refusal = History::open(restored.path(), Key::new(&[8; 32]), Arc::default()).err().unwrap();
    assert!(format!("{refusal:#}").contains("another key"));
    let restored = Shift::open(restored, shift.now);
    assert_eq!(restored.texts(None, json!({})), ["the convoy leaves at dawn"]);
    for disk in [shift.disk(), restored.disk()] {
        assert!(!["Zebedee", "convoy", "bridge"].iter().any(|word| has(&disk, word.as_bytes())));
    }
}

#[test]
fn a_damaged_record_is_counted_and_costs_no_other() {
    let shift = Shift::new();
    let [first, _] = ["one", "two"].map(|text| shift.report("ana", Message::text(text)));
    let db = rusqlite::Connection::open(shift.dir.path().join("history.db")).unwrap();
    db.execute("UPDATE records SET at = at + 1 WHERE number = ?", [first as i64]).unwrap();
    let shift = shift.restart();
    assert_eq!((shift.texts(None, json!({})), shift.history.damaged), (names(&["two"]), 1));
}

#[test]
fn old_records_are_overwritten_but_for_an_open_sos_and_an_unsent_order() {
    let mut shift = Shift::new();
    let old = shift.report("ana", Message::check_in("old", Position::new(1.0, 2.0).unwrap()));
    let sealed = shift.history.store().record(old).unwrap().unwrap().sealed;
    let sos = shift.report("ben", Message::sos("help", None));
    let order = shift.order(Audience::Everyone, asking("unsent"), None);
    shift.now = Time(2 * DAY.as_millis() as u64);
    shift.report("ana", Message::text("new"));
    assert!(has(&shift.disk(), &sealed));

    shift.history.erase_older(DAY, shift.now).unwrap();
    assert!(!has(&shift.disk(), &sealed));
    assert_eq!(shift.see(None, |book, scope| book.positions_view(&Default::default(), scope)), json!([]));
    assert_eq!(shift.texts(None, json!({})), ["new", "unsent", "help"]);
    let shift = shift.restart();
    assert_eq!(shift.texts(None, json!({})), ["new", "unsent", "help"]);

    shift.order(Audience::Person("ben".into()), Message::taking_up(BUNDLE, "Dana"), Some(sos));
    shift.sent(order, BUNDLE);
    shift.history.erase_older(DAY, shift.now).unwrap();
    assert_eq!(shift.restart().texts(None, json!({})), ["new"]);
}

#[test]
fn an_officer_sees_only_her_missions_and_hears_every_sos() {
    let shift = Shift::new();
    shift.report("ana", Message::text("of ridge"));
    let sos = shift.report("ben", Message::sos("of harbour", Position::new(1.0, 2.0).ok()));
    shift.report("stranger", Message::text("of none"));
    let harbour = shift.order(Audience::Missions(names(&["harbour"])), asking("to harbour"), None);
    let all = shift.order(Audience::Everyone, asking("to all"), None);
    shift.sent(all, BUNDLE);
    shift.state(BUNDLE, CopyState::Accepted, &["ana", "ben", "cy"]);

    let ridge = Some("ridge");
    assert_eq!(shift.texts(ridge, json!({})), ["to all", "of ridge"]);
    assert_eq!(shift.texts(ridge, json!({"person": "ben"})), [""; 0]);
    assert_eq!(shift.texts(None, json!({"person": "BEN"})), ["to all", "of harbour"]);
    assert_eq!(shift.texts(Some("unknown"), json!({"search": "of"})), [""; 0]);
    assert_eq!(shift.recipients(ridge, all), ["ana waiting", "cy waiting"]);
    shift.see(ridge, |book, scope| {
        assert_eq!(book.alarms_view(scope), json!({"open": [], "unstored": [], "count": 0, "elsewhere": 1}));
        assert_eq!(book.positions_view(&Default::default(), scope), json!([]));
        assert_eq!(column(&book.people_view(&Default::default(), scope)["people"], "name"), ["ana", "cy"]);
        assert!(book.received(sos, scope).is_none() && book.visible_order(harbour, scope).is_none());
        assert!(
            book.one_person_view("ben", scope).is_none()
                && !book.is_within(&book.orders()[&all].order, scope)
        );
    });
}

#[test]
fn news_of_an_order_counts_in_whatever_order_it_comes() {
    let shift = Shift::new();
    let order = shift.order(Audience::Everyone, asking("go"), None);
    shift.report("ana", ack(BUNDLE));
    shift.report("stranger", ack(BUNDLE));
    shift.state(BUNDLE, CopyState::Delivered, &["ben"]);
    shift.sent(order, BUNDLE);
    shift.state(BUNDLE, CopyState::Accepted, &["ana", "ben", "cy"]);
    assert_eq!(shift.restart().recipients(None, order), ["cy waiting", "ben delivered", "ana acknowledged"]);
}

#[test]
fn an_order_goes_again_to_no_leaver_and_fails_only_if_every_copy_has() {
    let (shift, again) = (Shift::new(), BundleId([2; 16]));
    let order = shift.order(Audience::Missions(names(&["ridge"])), asking("go"), None);
    shift.sent(order, BUNDLE);
    shift.state(BUNDLE, CopyState::Unknown, &["ana"]);
    shift.state(BUNDLE, CopyState::NotMember, &["ben"]);
    shift.state(BUNDLE, CopyState::Expired, &["cy"]);
    assert_eq!(shift.see(None, |book, scope| book.outstanding(&book.orders()[&order], scope)), ["ana", "cy"]);

    shift.add(Fact::Again(order, shift.sending()));
    shift.sent(order, again);
    shift.state(again, CopyState::Expired, &["ana"]);
    shift.state(again, CopyState::Accepted, &["cy"]);
    assert_eq!(shift.recipients(None, order), ["ben failed", "ana unknown", "cy waiting"]);
}

#[test]
fn a_position_is_as_old_as_the_earliest_word_on_it() {
    let mut shift = Shift::new();
    shift.now = Time(1_000);
    let check_in = |lat, at| {
        let mut position = Position::new(lat, 0.0).unwrap();
        position.at = Some(Time(at));
        shift.report("ana", Message::check_in("", position));
        shift.see(None, |book, scope| book.positions_view(&Default::default(), scope))
    };
    assert_eq!(check_in(1.0, 500), json!([["ana", 1.0, 0.0, 500, false]]));
    assert_eq!(check_in(2.0, 400), json!([["ana", 1.0, 0.0, 500, false]]));
    assert_eq!(check_in(3.0, 9_000), json!([["ana", 3.0, 0.0, 1_000, false]]));
}

#[test]
fn a_search_passes_over_case_accents_and_vowel_marks() {
    let shift = Shift::new();
    let texts = ["L’École est fermée", "الْجِسْرُ مُغْلَق ٤", "north road open"];
    texts.iter().for_each(|text| _ = shift.report("ana", Message::text(*text)));
    let found = |search| shift.texts(None, json!({ "search": search }));
    assert_eq!((found("FERMEE l'ecole"), found("الجسر 4")), (names(&texts[..1]), names(&texts[1..2])));
    assert_eq!((found("ana \"road open\""), found("\"open road\"")), (names(&texts[2..]), names(&[])));
}

#[test]
fn each_word_is_in_every_language_that_the_app_has() {
    let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR"));
    let blanks = |name: &std::ffi::OsStr| {
        let text = std::fs::read(root.join("assets/texts").join(name)).unwrap();
        let of =
            |words: &str| BTreeSet::from_iter(words.split(['{', '}']).skip(1).step_by(2).map(String::from));
        let texts: BTreeMap<String, String> = serde_json::from_slice(&text).unwrap();
        BTreeMap::from_iter(texts.into_iter().map(|(key, words)| (key, of(&words))))
    };
    for language in std::fs::read_dir(root.join("../../app/texts")).unwrap() {
        assert_eq!(blanks(&language.unwrap().file_name()), blanks("en.json".as_ref()));
    }
}
