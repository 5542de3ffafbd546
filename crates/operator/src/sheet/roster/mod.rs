//! Rosters: as written for Postern, with a row for each membership, or as an HR system exports its people.

mod addresses;
mod leaving;
mod missions;
mod people;
mod refused;

use std::collections::{BTreeSet, HashMap, HashSet};

use jiff::Timestamp;
use postern_admin::{DeviceRow, LastCell, RosterRow};
use postern_names::{id_key, is_same_name, lowercase, name_key};
use postern_wire::Hash;

pub use self::addresses::Addresses;
pub(super) use self::leaving::may_hold_leavers;
pub use self::refused::sure_leavers;
use super::columns::{PLACES, Sheet};
use super::documented::{GOOGLE_UNIT, Kind, MISSION, has_no_value, is_among, yes_or_no};
use super::mapping::{Field, Mapping};
use super::table::{Row, letters};
use super::{Problems, filled, without_repeats};
use crate::authority_time;
use crate::date::DateOrders;

/// What is written for an id that is missing. Taken for one, it would pass a phone from one new hire to the next.
const NO_ID: [&str; 5] = ["#n/a", "na", "nan", "pending", "new"];

/// What the operator says about a roster, and what the network knows.
pub struct Reading<'a> {
    pub mapping: Mapping,
    /// No leaver's name and no id has passed to another person.
    pub has_same_people: bool,
    pub now: Timestamp,
    /// Asked only about cells that could be lists.
    pub is_mission: &'a dyn Fn(&str) -> bool,
}

impl Reading<'_> {
    pub fn at(now: Timestamp) -> Self {
        Self { mapping: Mapping::default(), has_same_people: false, now, is_mission: &|_| false }
    }
}

#[derive(Debug)]
pub struct Roster {
    /// One for each membership, and one for each person who is said to have left.
    pub rows: Vec<RosterRow>,
    /// The file's last cell is a mission, and no line break follows it.
    pub ends_abruptly: bool,
    /// The columns that were read under other names than their own, each with its heading.
    pub columns: Vec<(&'static str, String)>,
    pub addresses: Addresses,
}

impl Roster {
    /// For an import, which gives each device one mission.
    pub fn into_devices(self) -> Result<Vec<DeviceRow>, Problems> {
        let (mut firsts, mut problems) = (HashMap::new(), Problems::default());
        for (at, RosterRow { device: row, .. }) in
            self.rows.iter().enumerate().filter(|(_, row)| !row.device.has_left)
        {
            let first = *firsts.entry(person_key(row)).or_insert(at);
            if first != at {
                let (line, advice) = (self.rows[first].device.line, "`postern device sync` takes several");
                problems.push(
                    row.line,
                    format!("line {line} has the same device with another mission: {advice}"),
                );
            }
        }
        problems.into_result(self.rows.into_iter().map(|row| row.device).collect())
    }
}

/// One row of the file.
#[derive(Default)]
struct Listed {
    line: u64,
    name: String,
    id: String,
    missions: String,
    zone: String,
    email: String,
    leads: Option<bool>,
    /// She is in no mission.
    has_left: bool,
    /// A row that only lacks a mission says no such thing.
    says_left: bool,
    /// As [`Reader::speaking`].
    speaking: Vec<usize>,
    has_namesake: bool,
    has_status: bool,
    /// The keys of its cells under [`people::MARKS`].
    marks: [String; 3],
    /// Its last first day, by the latest reading. The second, by the earliest, has come.
    hired: Option<Timestamp>,
    begun: Option<Timestamp>,
    /// Of a leaver's first and last days.
    latest_day: Option<Timestamp>,
}

impl Listed {
    fn number(&self) -> Option<u64> {
        id_key(&self.id).parse().ok()
    }
}

/// Reads a name and its missions and, if there, `zone`, `lead`, an id and a status. A repeated row counts once.
pub fn read_roster(bytes: &[u8], reading: &Reading) -> Result<Roster, Problems> {
    let reader = Reader::new(Sheet::open(bytes, Kind::Roster, &reading.mapping)?, reading);
    let sheet = &reader.sheet;
    let last_cell = sheet.check_ending()?;
    let listed = sheet.text.read_rows(&sheet.layout, |line, cells, row| reader.read_row(line, cells, row))?;
    reader.check_titles(&listed)?;
    let speaking = BTreeSet::from_iter(listed.iter().flat_map(|it| it.speaking.iter().copied()));
    let (last_line, has_ids) = (listed.last().map(|it| it.line), listed.iter().any(|it| !it.id.is_empty()));
    let may_count_rows = may_count_rows(sheet, listed.iter().filter_map(Listed::number).max(), last_line);
    let has_only_names = !has_ids || (may_count_rows && counts_rows(&listed));
    let listed =
        people::tell_apart(reader.without_earlier_posts(listed)?, |one, other| reader.doubt(one, other))?;
    let addresses = Addresses::of(&listed);
    let mut rows = without_repeats(
        reader.memberships(listed, may_count_rows)?,
        |row| (row.device.line, (person_key(&row.device), name_key(&row.device.mission).into_owned())),
        |row, first| (row.leads, &row.device.zone) == (first.leads, &first.device.zone),
        "the same device and mission with another zone or lead",
    )?;
    let columns = reader.hashes(&Vec::from_iter(speaking));
    for RosterRow { device: row, .. } in &mut rows {
        if !row.has_left {
            row.columns.clone_from(&columns);
        }
        row.may_be_namesake = has_only_names && !reading.mapping.moves_by_name;
        row.lacks_id = has_ids && row.person.is_empty();
        row.last_cell = match last_cell.filter(|_| Some(row.line) == last_line) {
            Some(Field::Device) => Some(LastCell::Name),
            Some(Field::FirstName | Field::LastName | Field::Email) if reader.name_heading.is_empty() => {
                Some(LastCell::Name)
            }
            Some(Field::Id) => Some(LastCell::Id),
            Some(Field::Status | Field::LastDay) => Some(LastCell::Status),
            _ => None,
        };
    }
    let ends_abruptly = last_cell == Some(Field::Mission);
    Ok(Roster { rows, ends_abruptly, columns: reader.columns(), addresses })
}

/// Only the authority knows whether two spellings beyond upper and lower case are twins from release 0.1.0.
fn person_key(row: &DeviceRow) -> (String, String) {
    (lowercase(&row.name).into_owned(), id_key(&row.person))
}

/// Whether the numbers among the ids may be those of rows: they are under a bare `id`, as tools head such a column,
/// or none is higher than the file is long. An operator who has declared the column knows better.
pub(super) fn may_count_rows(sheet: &Sheet, highest: Option<u64>, last_line: Option<u64>) -> bool {
    let id = sheet.first(Field::Id).filter(|it| !it.is_declared);
    id.is_some_and(|it| letters(&it.heading) == Field::Id.word() || highest <= last_line)
}

/// Whether the ids run from 0 or 1 with no gap, so that a namesake who takes a leaver's row takes her id too.
fn counts_rows(listed: &[Listed]) -> bool {
    (0..=1).any(|first| listed.iter().zip(first..).all(|(row, number)| row.number() == Some(number)))
}

struct Reader<'a> {
    sheet: Sheet<'a>,
    reading: &'a Reading<'a>,
    /// What the headings of the name and the mission are, without case, spaces and notes.
    name_heading: String,
    mission_heading: String,
    /// The missions are paths, as in `/Field/Ridge`.
    has_units: bool,
}

impl<'a> Reader<'a> {
    fn new(sheet: Sheet<'a>, reading: &'a Reading<'a>) -> Self {
        let [name_heading, mission_heading] =
            [Field::Device, Field::Mission].map(|it| letters(sheet.heading(it)));
        let has_units = is_among(&mission_heading, GOOGLE_UNIT);
        Self { sheet, reading, name_heading, mission_heading, has_units }
    }

    /// Whose row it is, and whether a note behind the name says that she has left.
    fn read_person(&self, line: u64, cells: [&str; PLACES]) -> Result<Listed, String> {
        let (sheet, cell) = (&self.sheet, |field: Field| cells[field as usize]);
        let filled = |field, cell: &str| filled(&[sheet.heading(field)], cell);
        let names =
            [Field::Device, Field::FirstName, Field::LastName].map(|it| leaving::split_from_name(cell(it)));
        let name = match self.name_fields() {
            [Field::FirstName, _] => {
                filled(Field::LastName, format!("{} {}", names[1].0, names[2].0).trim())?
            }
            [Field::Email] => filled(Field::Email, cell(Field::Email))?,
            _ => filled(Field::Device, names[0].0)?,
        };
        let key = id_key(cell(Field::Id));
        let has_id = !has_no_value(&key) && !NO_ID.contains(&&*key);
        let id = if has_id { filled(Field::Id, cell(Field::Id))? } else { String::new() };
        // A spreadsheet's errors have other words in each language, but all are capitals behind this mark.
        if id
            .strip_prefix('#')
            .is_some_and(|it| !it.contains(|it: char| it.is_numeric() || it.is_lowercase()))
        {
            return Err(format!("{:?} holds the spreadsheet error {id:?}", sheet.heading(Field::Id)));
        }
        Ok(Listed { line, name, id, says_left: names.iter().any(|it| it.1), ..Default::default() })
    }

    fn read_row(&self, line: u64, cells: [&str; PLACES], row: &Row) -> Result<Listed, String> {
        let (sheet, cell) = (&self.sheet, |field: Field| cells[field as usize]);
        let Listed { name, id, says_left, .. } = self.read_person(line, cells)?;
        let (has_id, written) = (!id.is_empty(), cell(Field::Mission));
        let missions = match written {
            _ if self.has_units => written.trim_matches('/'),
            _ if has_no_value(written) && !(self.reading.is_mission)(written) => "",
            _ => written,
        };
        let is_gone = says_left || self.is_gone(row, &name)?;
        let says_left = is_gone || self.is_for_leavers(written, missions)?;
        let mut listed = Listed {
            line,
            name,
            id,
            has_left: says_left || (missions.is_empty() && sheet.mapping.skips_unassigned),
            says_left,
            speaking: self.speaking(row, says_left),
            has_status: sheet
                .all(Field::Status)
                .find(|it| it.vocabulary.is_worded())
                .is_some_and(|it| !row.cell(it.place).is_empty()),
            marks: people::MARKS.map(|it| if has_id { String::new() } else { name_key(cell(it)).into() }),
            ..Default::default()
        };
        self.add_days(&mut listed, row);
        // A leaver's other cells are often blank, or out of date.
        if !listed.has_left {
            self.check_name(&listed.name)?;
            let advice = if missions.is_empty() { ": fill it in, or pass --skip-unassigned" } else { "" };
            if missions.is_empty() && !written.is_empty() {
                return Err(format!("{written:?} names no mission{advice}"));
            }
            listed.missions =
                filled(&[sheet.heading(Field::Mission)], missions).map_err(|fault| fault + advice)?;
            let office = cell(Field::Zone);
            listed.zone = sheet.mapping.zones.get(office).map_or(office, String::as_str).to_lowercase();
            cell(Field::Email).clone_into(&mut listed.email);
            listed.leads = sheet.first(Field::Lead).map(|_| self.leads(cell(Field::Lead))).transpose()?;
        }
        Ok(listed)
    }

    /// What a device's name is made of.
    fn name_fields(&self) -> &'static [Field] {
        let all: [&[Field]; 2] = [&[Field::Device], &[Field::FirstName, Field::LastName]];
        let is_there = |fields: &&[Field]| fields.iter().all(|it| self.sheet.first(*it).is_some());
        all.into_iter().find(is_there).unwrap_or(&[Field::Email])
    }

    /// A title may have commas too, but not a mission in the right place, nor a value wherever the header has one.
    fn check_titles(&self, listed: &[Listed]) -> Result<(), Problems> {
        let Sheet { text, layout, .. } = &self.sheet;
        text.check_titles(layout, |cells, row| {
            let [name, last, address, missions, id] =
                [Field::Device, Field::LastName, Field::Email, Field::Mission, Field::Id]
                    .map(|it| cells[it as usize]);
            let is_known = || {
                listed.iter().any(|it| is_same_name(&it.missions, missions))
                    || (self.reading.is_mission)(missions)
            };
            let is_date = || DateOrders::default().readings(missions, None).is_ok();
            let fits = || row.cells().count() == layout.width() && !row.is_prose() && !is_date();
            [name, last, address] != [""; 3]
                && !missions.is_empty()
                && (is_known() || (fits() && (!id.is_empty() || listed.iter().any(|it| it.id.is_empty()))))
        })
    }

    fn leads(&self, cell: &str) -> Result<bool, String> {
        let titles = &self.sheet.mapping.leads;
        match &*name_key(cell) {
            _ if !titles.is_empty() => Ok(titles.get(cell) == Some(&true)),
            "lead" => Ok(true),
            "" | "-" | "member" => Ok(false),
            key => yes_or_no(key).ok_or_else(|| {
                let heading = self.sheet.heading(Field::Lead);
                format!(
                    "{heading:?} holds {cell:?}: write yes or no, or pass --column lead= to leave it unread. \
                     If it holds job titles, add a line such as `lead.\"Team Leader\" = \"yes\"` to the mapping"
                )
            }),
        }
    }

    fn memberships(&self, listed: Vec<Listed>, may_count_rows: bool) -> Result<Vec<RosterRow>, Problems> {
        let alone: HashSet<_> = listed.iter().map(|it| name_key(&it.missions)).collect();
        let lists = self.mission_heading == "teams" || is_among(&self.mission_heading, MISSION);
        // Some files give a status only to those who have left.
        let with_status = || listed.iter().filter(|it| it.has_status);
        let marks_only_leavers = with_status().next().is_some() && with_status().all(|it| it.has_left);
        let needs_status =
            self.sheet.all(Field::Status).any(|it| it.vocabulary.is_worded()) && !marks_only_leavers;
        let (mut rows, mut problems) = (Vec::with_capacity(listed.len()), Problems::default());
        for row @ Listed { line, name, id, missions, zone, leads, has_left, has_namesake, .. } in &listed {
            let stands_alone = |part: &str| alone.contains(&name_key(part));
            let missions = missions::split(missions, lists, self.reading.is_mission, stands_alone);
            let missions = missions.map_err(|message| problems.push(*line, message)).unwrap_or_default();
            rows.extend(missions.into_iter().map(|mission| RosterRow {
                device: DeviceRow {
                    line: *line,
                    name: name.clone(),
                    mission: mission.into(),
                    zone: zone.clone(),
                    person: id.clone(),
                    has_left: *has_left,
                    is_unassigned: *has_left && !row.says_left,
                    has_namesake: *has_namesake,
                    names_a_device: self.names_devices(),
                    columns: if row.says_left { self.hashes(&row.speaking) } else { Vec::new() },
                    has_row_number: may_count_rows && row.number().is_some(),
                    is_vouched_for: self.reading.has_same_people,
                    has_lifelong_id: self.sheet.mapping.renames_by_id,
                    lacks_status: needs_status && !row.has_status,
                    hired_at: row.hired.map(authority_time),
                    ..Default::default()
                },
                leads: *leads,
            }));
        }
        problems.into_result(rows)
    }

    /// What the authority knows these columns by, in any order of the file's.
    fn hashes(&self, places: &[usize]) -> Vec<u32> {
        let hash = |place: &usize| {
            let [a, b, c, d, ..] = Hash::of(&[letters(self.sheet.layout.heading_at(*place)).as_bytes()]).0;
            u32::from_le_bytes([a, b, c, d])
        };
        BTreeSet::from_iter(places.iter().map(hash)).into_iter().collect()
    }

    fn names_devices(&self) -> bool {
        self.name_heading.starts_with("device")
    }

    /// Those that no mapping has named.
    fn columns(&self) -> Vec<(&'static str, String)> {
        let is_told = |field: &Field| {
            self.name_fields().contains(field)
                || matches!(field, Field::Mission | Field::Id | Field::Status | Field::LastDay)
        };
        let taken = self.sheet.columns.iter().filter(|it| !it.is_declared);
        let taken = taken.filter_map(|it| Some((it.field.filter(is_told)?.word(), it.heading.clone())));
        taken.filter(|(word, heading)| letters(heading) != letters(word)).collect()
    }
}
