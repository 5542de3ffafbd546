//! Good rosters, respelled and damaged at random. Each gives the clean file's result or a refusal, never a third result.

use std::collections::BTreeSet;

use postern_operator::sheet::{Mapping, Problems, Reading, read_roster};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

const SEEDS: u64 = 3_000;

/// Headings, with the cells of those who stay and of those who have left.
type Way = (&'static [&'static str], &'static [&'static str], &'static [&'static str]);

const UNDERSTOOD: [Way; 4] = [
    (&["Status", "Employment Status"], &["Active", "ON LEAVE", "Full-time"], &["Terminated", "inactive"]),
    (&["Active", "accountEnabled"], &["yes", "TRUE", "1"], &["no", "FALSE", "0"]),
    (&["Suspended", "Terminated"], &["", "no"], &["yes", "x"]),
    (
        &["Termination Date", "Last Day of Work"],
        &["", "N/A", "2031-01-31"],
        &["2027-01-31", "31-Jan-27", "1/31/27"],
    ),
];
const FOREIGN: [Way; 5] = [
    (
        &["Status", "Stage", "Stand"],
        &["Active"],
        &["Let go", "Formerly employed", "T", "Active until May", "3"],
    ),
    (&["Left", "Gone", "Ausgetreten", "No longer here", ""], &[""], &["yes", "x", "TRUE", "1", "ja", "✓"]),
    (&["Still here", "Im Dienst"], &["yes"], &["no"]),
    (
        &["Austritt", "Final day", "Contract ends", "Date left"],
        &["", "2031-01-31"],
        &["2027-01-31", "31.1.27"],
    ),
    (&["Notes", "Remarks"], &["", "has a spare"], &["resigned in May", "Left 31 Jan", "no longer with us"]),
];

struct Sheet {
    rows: Vec<Vec<String>>,
    /// The name, the id and the mission of each who stays.
    staying: BTreeSet<[String; 3]>,
}

impl Sheet {
    /// The first person stays, and the second has left.
    fn new(random: &mut StdRng, (headings, stays, gone): Way) -> Self {
        let pick = |random: &mut StdRng, words: &[&str]| words.choose(random).unwrap().to_string();
        let header = ["Name", "Employee ID", "Department", "Hire Date", "Office"].map(String::from);
        let mut rows = vec![[&header[..], &[pick(random, headings)]].concat()];
        let mut staying = BTreeSet::new();
        for at in 0..random.random_range(3..9) {
            let has_left = at == 1 || (at > 1 && random.random_bool(0.3));
            let person = [format!("Zoë {at}"), format!("E{at}"), pick(random, &["ridge", "dam"])];
            let hired = pick(random, &["15-Mar-98", "2019-03-15", "3/15/66", ""]);
            let rest = [
                hired,
                pick(random, &["Oslo", "Bonn", ""]),
                pick(random, if has_left { gone } else { stays }),
            ];
            rows.push([&person[..], &rest].concat());
            staying.extend((!has_left).then_some(person));
        }
        Self { rows, staying }
    }

    fn save(&self, random: &mut StdRng, quotes: bool) -> String {
        let mut order = Vec::from_iter(0..self.rows[0].len());
        order.shuffle(random);
        let (separator, end) =
            ([",", ";", "\t", "|"].choose(random).unwrap(), ["\n", "\r\n"].choose(random).unwrap());
        let mut text = ["", "\u{feff}", "All staff\n\n"].choose(random).unwrap().to_string();
        for row in &self.rows {
            let cell = |place: &usize| match (&row[*place], random.random_range(0..6)) {
                (cell, 0) if quotes => format!("\"{cell}\""),
                (cell, 1) if quotes => format!("{cell}\u{a0}"),
                (cell, _) => cell.clone(),
            };
            text += &(Vec::from_iter(order.iter().map(cell)).join(separator) + end);
        }
        text
    }
}

fn read(text: &str) -> Result<BTreeSet<[String; 3]>, Problems> {
    let mapping = Mapping::parse(b"column.Office = 'unread'")?;
    let reading = Reading { mapping, ..Reading::at("2027-03-10T12:00Z".parse().unwrap()) };
    let rows = read_roster(text.as_bytes(), &reading)?.rows;
    let staying = rows.into_iter().map(|row| row.device).filter(|row| !row.has_left);
    Ok(staying.map(|row| [row.name, row.person, row.mission]).collect())
}

fn for_each_seed(ways: &[Way], check: impl Fn(u64, &mut StdRng, Sheet)) {
    for seed in 0..SEEDS {
        let random = &mut StdRng::seed_from_u64(seed);
        let way = *ways.choose(random).unwrap();
        let sheet = Sheet::new(random, way);
        check(seed, random, sheet);
    }
}

#[test]
fn a_respelled_roster_gives_the_clean_result() {
    for_each_seed(&UNDERSTOOD, |seed, random, sheet| {
        let text = sheet.save(random, true);
        assert_eq!(read(&text), Ok(sheet.staying), "seed {seed}:\n{text}");
    });
}

#[test]
fn no_unknown_way_to_mark_a_leaver_keeps_her() {
    for_each_seed(&FOREIGN, |seed, random, sheet| {
        let text = sheet.save(random, true);
        assert!(read(&text).ok().is_none_or(|read| read == sheet.staying), "seed {seed}:\n{text}");
    });
}

#[test]
fn a_damaged_roster_gives_the_clean_result_or_a_refusal() {
    for_each_seed(&UNDERSTOOD, |seed, random, mut sheet| {
        let count = sheet.rows.len();
        match random.random_range(0..3) {
            0 => sheet.rows.shuffle(random),
            1 => sheet.rows.push(sheet.rows[random.random_range(0..count)].clone()),
            _ => {
                for _ in 0..random.random_range(1..5) {
                    let stray = ["\"", "\"Oslo", "Oslo\""].choose(random).unwrap();
                    sheet.rows[random.random_range(1..count)][4] = stray.to_string();
                }
            }
        }
        let text = sheet.save(random, false);
        assert!(read(&text).ok().is_none_or(|read| read == sheet.staying), "seed {seed}:\n{text}");
    });
}
