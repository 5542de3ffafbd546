//! Rosters: as written for Postern, with a row for each membership, or as an HR system exports its people.

mod columns;
mod ending;
mod last_day;
mod marks;
mod missions;
mod people;
mod posts;
mod status;
mod unread;
pub(super) mod words;

use std::collections::{BTreeSet, HashMap, HashSet};

use jiff::Timestamp;
use postern_admin::{DeviceRow, LastCell, RosterRow};
use postern_names::{id_key, is_same_name, lowercase, name_key};
use postern_wire::Hash;

pub use self::columns::Field;
use self::columns::{ADDRESS, COUNT, FIRST, LAST};
use self::status::{Standing, Statuses};
use self::unread::{Surroundings, Unread};
use super::table::{Layout, Row, Text, letters};
use super::{Problems, filled, without_repeats};
use crate::{DateOrder, authority_time, normal_name, parse_date};

/// What exports, and the people who fill them in, write for a value that is missing.
const NO_VALUE: [&str; 14] =
    ["", "-", "--", "?", "n/a", "n.a.", "none", "null", "\\n", "(blank)", "tbd", "tba", "tbc", "unknown"];
/// The same for an id. Taken for one, it would pass a phone from one new hire to the next.
const NO_ID: [&str; 5] = ["#n/a", "na", "nan", "pending", "new"];

pub(super) fn has_no_value(cell: &str) -> bool {
    NO_VALUE.iter().any(|it| cell.eq_ignore_ascii_case(it))
}

/// What the operator says about a roster, and what the network knows.
pub struct Reading<'a> {
    /// Headings in the place of the usual ones. An empty one leaves that field unread. There may be several statuses
    /// and last days.
    pub columns: Vec<(Field, String)>,
    /// Statuses of the operator's own.
    pub active: Vec<String>,
    pub left: Vec<String>,
    pub date_order: Option<DateOrder>,
    /// An empty mission means that the person is in none, and is no error.
    pub skips_unassigned: bool,
    /// No leaver's name and no id has passed to another person.
    pub has_same_people: bool,
    pub now: Timestamp,
    /// Asked only about cells that could be lists.
    pub is_mission: &'a dyn Fn(&str) -> bool,
}

impl Reading<'_> {
    pub fn at(now: Timestamp) -> Self {
        let (columns, active, left, date_order, skips_unassigned, has_same_people) = Default::default();
        Self {
            columns,
            active,
            left,
            date_order,
            skips_unassigned,
            has_same_people,
            now,
            is_mission: &|_| false,
        }
    }

    /// `None` if the usual headings hold.
    fn chosen(&self, field: Field) -> Option<Vec<&str>> {
        let headings = self.columns.iter().filter(|(it, _)| *it == field).map(|(_, heading)| &**heading);
        headings.clone().next().map(|_| headings.filter(|heading| !heading.is_empty()).collect())
    }

    fn is_left_unread(&self, heading: &str) -> bool {
        // `Status (Visa)` is not `Status`.
        let with_note = |heading: &str| letters(&heading.replace(['(', '['], ""));
        self.columns.iter().any(|(field, it)| *field == Field::Unread && with_note(it) == with_note(heading))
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
struct Listed {
    line: u64,
    name: String,
    id: String,
    missions: String,
    zone: String,
    leads: Option<bool>,
    has_left: bool,
    /// The mission, if any, in a row that says that its person has left. One that only lacks a mission says no such thing.
    ended_post: Option<String>,
    /// By its status, its last day or its name.
    is_gone: bool,
    /// As [`Statuses::speaking`].
    speaking: Vec<usize>,
    has_namesake: bool,
    has_status: bool,
    hired: Option<Timestamp>,
}

impl Listed {
    fn number(&self) -> Option<u64> {
        id_key(&self.id).parse().ok()
    }
}

/// Reads a name and its missions and, if there, `zone`, `lead`, an id and a status. A repeated row counts once.
pub fn read_roster(bytes: &[u8], reading: &Reading) -> Result<Roster, Problems> {
    let text = Text::decode(bytes)?;
    let sheet = Sheet::open(&text, reading)?;
    let mut unread = sheet.unread();
    let listed = text
        .read_whole_rows(&sheet.layout, |line, cells, row| sheet.read_row(line, cells, row, &mut unread))?;
    let read =
        Vec::from_iter(sheet.statuses.places().map(|(field, it)| (field, sheet.layout.heading_at(it))));
    let speaking = BTreeSet::from_iter(listed.iter().flat_map(|it| it.speaking.iter().copied()));
    unread.check(
        reading,
        &read,
        Surroundings { is_silent: speaking.is_empty(), lists_people: !sheet.names_devices() },
    )?;
    sheet.check_titles(&text, &listed)?;
    let last_cell = sheet.last_cell(&text, &listed)?;
    let marks = sheet.personal_marks(&text, &listed)?;
    let may_count_rows = sheet.may_count_rows(&listed);
    let (last_line, has_ids) = (listed.last().map(|it| it.line), listed.iter().any(|it| !it.id.is_empty()));
    let listed = sheet.without_earlier_posts(&text, listed)?;
    let listed = people::tell_apart(listed, |one, other| sheet.doubt(&marks, one, other))?;
    let mut rows = without_repeats(
        sheet.memberships(listed, may_count_rows)?,
        |row| (row.device.line, (person_key(&row.device), name_key(&row.device.mission).into_owned())),
        |row, first| (row.leads, &row.device.zone) == (first.leads, &first.device.zone),
        "the same device and mission with another zone or lead",
    )?;
    let columns = sheet.hashes(&Vec::from_iter(speaking));
    for RosterRow { device: row, .. } in &mut rows {
        if !row.has_left {
            row.columns.clone_from(&columns);
        }
        row.lacks_id = has_ids && row.person.is_empty();
        row.last_cell = match last_cell.filter(|_| Some(row.line) == last_line) {
            Some(Field::Device) => Some(LastCell::Name),
            Some(Field::Id) => Some(LastCell::Id),
            Some(Field::Status | Field::LastDay) => Some(LastCell::Status),
            _ => None,
        };
    }
    let ends_abruptly = last_cell == Some(Field::Mission);
    Ok(Roster { rows, ends_abruptly, columns: sheet.columns() })
}

/// Only the authority knows whether two spellings beyond upper and lower case are twins from release 0.1.0.
fn person_key(row: &DeviceRow) -> (String, String) {
    (lowercase(&row.name).into_owned(), id_key(&row.person))
}

struct Sheet<'a> {
    layout: Layout<COUNT>,
    reading: &'a Reading<'a>,
    statuses: Statuses<'a>,
    /// What the headings of the name and the mission are, without case, spaces and notes.
    name_heading: String,
    mission_heading: String,
}

impl<'a> Sheet<'a> {
    fn open(text: &Text, reading: &'a Reading) -> Result<Self, Problems> {
        let headings = columns::headings(reading);
        let [device, mission, ..] = &headings;
        let layout = text
            .find_header(headings.each_ref().map(Vec::as_slice), |has| {
                (has[Field::Device as usize] || (has[FIRST] && has[LAST]) || has[ADDRESS])
                    && has[Field::Mission as usize]
            })?
            .ok_or_else(|| {
                let any_name = [&device[..], columns::LAST_NAME, columns::EMAIL].concat();
                let mission = if mission.is_empty() { columns::MISSION } else { mission };
                text.missing_header(&[&any_name, mission])
                    .with_advice("--column mission=HEADING and the like choose others")
            })?;
        let absent = |(field, heading): &&(Field, String)| {
            *field != Field::Unread && !heading.is_empty() && layout.places_of_all(&[heading]).is_empty()
        };
        if let Some((_, heading)) = reading.columns.iter().find(absent) {
            return Err(Problems::one(layout.line(), format!("the header has no column {heading:?}")));
        }
        let statuses = Statuses::new(text, &layout, reading)?;
        let [name_heading, mission_heading] =
            [Field::Device, Field::Mission].map(|it| letters(layout.heading(it as usize)));
        Ok(Self { layout, reading, statuses, name_heading, mission_heading })
    }

    /// Those columns that the operator has not said to leave so.
    fn unread(&self) -> Unread {
        let places = self.layout.unread().filter(|place| self.statuses.places().all(|(_, it)| it != *place));
        let columns = places.map(|place| (place, self.layout.heading_at(place)));
        Unread::new(columns.filter(|(_, heading)| !self.reading.is_left_unread(heading)))
    }

    fn read_row(
        &self,
        line: u64,
        cells: [&str; COUNT],
        row: &Row,
        unread: &mut Unread,
    ) -> Result<Listed, String> {
        let [name, missions, zone, lead, id, first, last, address, hired] = cells;
        let [(name, is_marked), (first, is_first_marked), (last, is_last_marked)] =
            [name, first, last].map(words::split_from_name);
        let name = match (
            self.layout.has(Field::Device as usize),
            self.layout.has(FIRST) && self.layout.has(LAST),
        ) {
            (true, _) => filled(&[self.heading(Field::Device)], name)?,
            (false, true) => filled(columns::LAST_NAME, format!("{first} {last}").trim())?,
            (false, false) => filled(columns::EMAIL, address)?,
        };
        let key = id_key(id);
        let has_id = !has_no_value(&key) && !NO_ID.contains(&&*key);
        let id = if has_id { filled(&[self.heading(Field::Id)], id)? } else { String::new() };
        let missions = if is_among(&self.mission_heading, columns::GOOGLE_UNIT) {
            missions.trim_matches('/')
        } else if has_no_value(missions) && !(self.reading.is_mission)(missions) {
            ""
        } else {
            missions
        };
        let is_marked_gone = is_marked || is_first_marked || is_last_marked;
        let standing =
            if is_marked_gone { Standing::Gone } else { self.statuses.standing(row, &name, hired)? };
        let ended_post = match standing {
            Standing::Gone => Some(normal_name(missions)),
            _ => self.is_for_leavers(missions)?.then(String::new),
        };
        let has_left = ended_post.is_some() || (missions.is_empty() && self.reading.skips_unassigned);
        let mut listed = Listed {
            line,
            name,
            id,
            missions: String::new(),
            zone: String::new(),
            leads: None,
            has_left,
            ended_post,
            speaking: self.statuses.speaking(row, standing),
            is_gone: standing == Standing::Gone,
            has_namesake: false,
            hired: self.statuses.calendar.latest_reading(hired),
            has_status: self.statuses.worded_places().next().is_some_and(|place| !row.cell(place).is_empty()),
        };
        // A leaver's other cells are often blank, or out of date.
        if !has_left {
            unread.take(&self.statuses, line, row, standing);
            self.check_name(&listed.name)?;
            let advice = if missions.is_empty() { ": fill it in, or pass --skip-unassigned" } else { "" };
            let written = cells[Field::Mission as usize];
            if missions.is_empty() && !written.is_empty() {
                return Err(format!("{written:?} names no mission{advice}"));
            }
            listed.missions =
                filled(&[self.heading(Field::Mission)], missions).map_err(|fault| fault + advice)?;
            listed.zone = zone.to_lowercase();
            listed.leads = self.layout.has(Field::Lead as usize).then(|| self.leads(lead)).transpose()?;
        }
        Ok(listed)
    }

    /// Some directories move their leavers to a unit of their own.
    fn is_for_leavers(&self, missions: &str) -> Result<bool, String> {
        if !words::hints_at_leaving(missions) {
            return Ok(false);
        }
        let is_known = || (self.reading.is_mission)(missions).then_some(false);
        self.statuses.is_said_to_be_gone(missions).or_else(is_known).ok_or_else(|| {
            format!("{missions:?} could be a mission, or say who has left: pass --active {missions:?} or --left {missions:?}")
        })
    }

    /// A device may be called anything, but no person is called `Ana Silva - Terminated`.
    fn check_name(&self, name: &str) -> Result<(), String> {
        let is_doubtful = !self.names_devices() && words::hints_at_leaving(name);
        if is_doubtful && self.statuses.is_said_to_be_gone(name) != Some(false) {
            return Err(format!(
                "{name:?} may say that its person has left: put that in a column \"status\", or pass --active {name:?}"
            ));
        }
        Ok(())
    }

    /// A title may have commas too, but not a mission in the right place, nor a value wherever the header has one.
    fn check_titles(&self, text: &Text, listed: &[Listed]) -> Result<(), Problems> {
        text.check_titles(&self.layout, |[name, missions, _, _, id, _, last, address, _], row| {
            let is_known = || {
                listed.iter().any(|it| is_same_name(&it.missions, missions))
                    || (self.reading.is_mission)(missions)
            };
            let is_date = || {
                [DateOrder::DayFirst, DateOrder::MonthFirst].map(|it| parse_date(missions, Some(it)).is_ok())
            };
            let fits =
                || row.cells().count() == self.layout.width() && !row.is_prose() && is_date() == [false; 2];
            [name, last, address] != [""; 3]
                && !missions.is_empty()
                && (is_known() || (fits() && (!id.is_empty() || listed.iter().any(|it| it.id.is_empty()))))
        })
    }

    fn leads(&self, cell: &str) -> Result<bool, String> {
        match &*name_key(cell) {
            "yes" | "y" | "true" | "1" | "x" | "lead" => Ok(true),
            "no" | "n" | "false" | "0" | "" | "-" | "member" => Ok(false),
            _ => Err(format!(
                "{:?} holds {cell:?}: write yes or no, or pass --column lead= to leave it unread",
                self.heading(Field::Lead)
            )),
        }
    }

    /// Whether the numbers among the ids may be those of rows: they are under a bare `id`, as tools head such a column,
    /// or none is higher than the file is long. An operator who has chosen the column knows better.
    fn may_count_rows(&self, listed: &[Listed]) -> bool {
        let highest = listed.iter().filter_map(Listed::number).max();
        let is_bare = letters(self.heading(Field::Id)) == Field::Id.word();
        self.reading.chosen(Field::Id).is_none() && (is_bare || highest <= listed.last().map(|it| it.line))
    }

    fn memberships(&self, listed: Vec<Listed>, may_count_rows: bool) -> Result<Vec<RosterRow>, Problems> {
        let alone: HashSet<_> = listed.iter().map(|it| name_key(&it.missions)).collect();
        let lists = self.mission_heading == "teams" || is_among(&self.mission_heading, columns::MISSION);
        // Some files give a status only to those who have left.
        let with_status = || listed.iter().filter(|it| it.has_status);
        let marks_only_leavers = with_status().next().is_some() && with_status().all(|it| it.has_left);
        let needs_status = self.statuses.worded_places().next().is_some() && !marks_only_leavers;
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
                    has_namesake: *has_namesake,
                    names_a_device: self.names_devices(),
                    columns: if row.is_gone { self.hashes(&row.speaking) } else { Vec::new() },
                    has_row_number: may_count_rows && row.number().is_some(),
                    is_vouched_for: self.reading.has_same_people,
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
            let [a, b, c, d, ..] = Hash::of(&[letters(self.layout.heading_at(*place)).as_bytes()]).0;
            u32::from_le_bytes([a, b, c, d])
        };
        BTreeSet::from_iter(places.iter().map(hash)).into_iter().collect()
    }

    fn names_devices(&self) -> bool {
        self.name_heading.starts_with("device")
    }

    fn heading(&self, field: Field) -> &str {
        self.layout.heading(field as usize)
    }

    fn columns(&self) -> Vec<(&'static str, String)> {
        let name = match (self.heading(Field::Device), self.layout.heading(FIRST), self.layout.heading(LAST))
        {
            ("", "", _) | ("", _, "") => self.layout.heading(ADDRESS).to_owned(),
            ("", first, last) => format!("{first} + {last}"),
            (name, ..) => name.to_owned(),
        };
        let plain = [Field::Mission, Field::Id].map(|it| (it, self.heading(it).to_owned()));
        let statuses =
            self.statuses.places().map(|(field, place)| (field, self.layout.heading_at(place).to_owned()));
        let all = [(Field::Device, name)].into_iter().chain(plain).chain(statuses);
        let unusual =
            all.filter(|(field, heading)| !heading.is_empty() && letters(heading) != letters(field.word()));
        unusual.map(|(field, heading)| (field.word(), heading)).collect()
    }
}

fn is_among(heading: &str, column: &[&str]) -> bool {
    column.iter().any(|known| letters(known) == heading)
}
