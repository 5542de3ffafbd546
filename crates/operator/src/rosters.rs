//! The steps of a roster's import or sync that take the authority's word.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};

use postern_admin::*;
use postern_names::name_key;

use crate::Client;
use crate::sheet::{self, Mapping, Problems, Reading, Roster};

const HELD_NAMED_MAX: usize = 20;

impl Client {
    /// For one that begins with [`Self::read_roster`]. Takes the request without its rows, and gives it its
    /// [`SyncRoster::list`]. If it must be kept, the file is read by this machine's clock, and without the missions' names.
    pub fn intend_sync(
        &mut self,
        (bytes, mapping): (&[u8], &Mapping),
        has_same_people: bool,
        sync: SyncRoster,
        is_confirmed: bool,
    ) -> SyncRoster {
        let sync = SyncRoster { list: Some(sheet::summarize(bytes, mapping)), ..sync };
        let (bytes, mapping, rough) = (bytes.to_vec(), mapping.clone(), sync.clone());
        self.intend_lazily(is_confirmed, move || {
            let reading =
                Reading { mapping: mapping.clone(), has_same_people, ..Reading::at(jiff::Timestamp::now()) };
            let Ok(Roster { rows, ends_abruptly, .. }) = sheet::read_roster(&bytes, &reading) else {
                let (rows, leavers_max) = (sheet::sure_leavers(&bytes, &reading), rough.leavers_max);
                let refused = RefusedRoster { rows, leavers_max, ..Default::default() };
                return Some(Request::HoldLeavers(refused)).filter(Request::cuts_off);
            };
            Some(Request::SyncRoster(SyncRoster { rows, ends_abruptly, ..rough.clone() }))
        });
        sync
    }

    /// [`Self::likely_now`], for the dates in a sheet.
    pub fn timestamp(&mut self) -> Result<jiff::Timestamp, Error> {
        let now = jiff::Timestamp::from_millisecond(self.likely_now()?.0.try_into().unwrap_or(i64::MAX));
        now.map_err(|error| Error::new(ErrorKind::Refused, error.to_string()))
    }

    /// By the authority's time and its missions' names.
    pub fn read_roster(
        &mut self,
        bytes: &[u8],
        mapping: Mapping,
        has_same_people: bool,
    ) -> Result<Result<Roster, Problems>, Error> {
        self.read_with(mapping, has_same_people, |reading| sheet::read_roster(bytes, reading))
    }

    /// For a sync that was confirmed, and has failed. If its file is at fault, this suspends those who have surely left
    /// and has `status` show the refusal. Returns the failure with what has come of that.
    pub fn hold_leavers(
        &mut self,
        failure: Error,
        (bytes, mapping): (&[u8], Mapping),
        leavers_max: Option<usize>,
    ) -> Error {
        let is_refusal = match failure.kind {
            ErrorKind::BadInput | ErrorKind::Refused => true,
            ErrorKind::Forbidden | ErrorKind::NotFound => !failure.rows.is_empty(),
            ErrorKind::Unavailable => false,
        };
        if !is_refusal {
            return failure;
        }
        let first_row = failure.rows.first().map(|it| format!("line {}: {}", it.line, it.message));
        let refusal = first_row.unwrap_or_else(|| failure.message.clone());
        let mut hold = || {
            let rows =
                self.read_with(mapping.clone(), false, |reading| sheet::sure_leavers(bytes, reading))?;
            let refused = RefusedRoster {
                refusal: refusal.clone(),
                rows,
                leavers: failure.leavers.clone(),
                leavers_max,
            };
            let mut held: Restricted = self.ask(Request::HoldLeavers(refused))?;
            held.revocation =
                held.revocation.map(|it| self.await_commit(it, self.timeout(), |_| {})).transpose()?;
            Ok::<_, Error>(held)
        };
        let outcome = match hold() {
            Ok(held) => describe_hold(held),
            // The caller's id is spent, which is no fault of the file's.
            Err(error) if error == failure => String::new(),
            Err(error) => format!(". Its leavers may NOT be suspended: {error}"),
        };
        Error { message: failure.message + &outcome, ..failure }
    }

    fn read_with<T>(
        &mut self,
        mapping: Mapping,
        has_same_people: bool,
        read: impl FnOnce(&Reading) -> T,
    ) -> Result<T, Error> {
        let now = self.timestamp()?;
        let missions = LazyCell::new(|| self.mission_keys());
        let is_mission = |name: &str| missions.as_ref().is_ok_and(|all| all.contains(&*name_key(name)));
        let read = read(&Reading { mapping, has_same_people, now, is_mission: &is_mission });
        LazyCell::get(&missions).and_then(|asked| asked.as_ref().err().cloned()).map_or(Ok(read), Err)
    }

    fn mission_keys(&mut self) -> Result<HashSet<String>, Error> {
        let mut keys = HashSet::new();
        let request = |paging| Request::ListMissions(SearchQuery { paging, search: None });
        let take =
            |page: Vec<MissionInfo>| keys.extend(page.iter().map(|it| name_key(&it.name).into_owned()));
        self.list(Paging::default(), request, take)?;
        Ok(keys)
    }
}

fn describe_hold(Restricted { devices, device_names, not_undone, revocation, .. }: Restricted) -> String {
    let mut text = String::new();
    if let Some(RevocationStatus { number, state, .. }) = revocation {
        let names = device_names[..device_names.len().min(HELD_NAMED_MAX)].join(", ");
        let more =
            if devices > HELD_NAMED_MAX { format!(" and others, {devices} in all") } else { String::new() };
        let state = if state == CommitState::Committed { "committed" } else { "NOT committed yet" };
        text += &format!(
            ". The one exception is that those who have surely left are suspended until a sync succeeds: \
             {names}{more} (number {number}, {state})"
        );
    }
    text.extend(not_undone.iter().take(HELD_NAMED_MAX).map(|it| format!(". NOT suspended: {it}")));
    text
}

/// For a sync that is committed.
pub fn check_none_kept_out(synced: &DevicesAdded, dry_run: bool) -> Result<(), Error> {
    let rows = synced.people.kept_out.clone();
    if rows.is_empty() || dry_run {
        return Ok(());
    }
    let message =
        "these rows have brought no phone back or into a mission, and the rest of the file is applied";
    Err(Error { row_count: rows.len(), rows, ..Error::new(ErrorKind::Refused, message) })
}

/// The leads of a roster that is imported, by mission: each one's name as listed, and with its id.
#[derive(Default)]
pub struct Leads(BTreeMap<String, Vec<[String; 2]>>);

pub struct Appointed {
    pub mission: String,
    pub names: Vec<String>,
    /// Whether the file has further leads, which were there before and keep their parts.
    pub has_known: bool,
}

impl Leads {
    pub fn of(roster: &Roster) -> Self {
        let mut leads = Self::default();
        for RosterRow { device: row, .. } in roster.rows.iter().filter(|row| row.leads == Some(true)) {
            let name = if row.person.is_empty() {
                row.name.clone()
            } else {
                format!("{} ({})", row.name, row.person)
            };
            leads.0.entry(row.mission.clone()).or_default().push([row.name.clone(), name]);
        }
        leads
    }

    /// A phone that has joined keeps its part, or an old file would undo a demotion.
    pub fn appoint(
        self,
        admin: &mut Client,
        added: &DevicesAdded,
        dry_run: bool,
    ) -> Result<Vec<Appointed>, Error> {
        let invited = BTreeSet::from_iter(added.invites.iter().map(|it| name_key(&it.name)));
        let is_new = |names: &&[String; 2]| dry_run || names.iter().any(|it| invited.contains(&name_key(it)));
        let appoint = |(mission, rows): (String, Vec<_>)| {
            let mut names = Vec::from_iter(rows.iter().filter(is_new).map(|[_, name]| name.clone()));
            if !dry_run && !names.is_empty() {
                let join = ChangeMembers {
                    names: names.clone(),
                    join: Some(mission.clone()),
                    leads: Some(true),
                    is_from_import: true,
                    ..Default::default()
                };
                let failure = "the devices are imported, but not all of their leads: repeat the import";
                let explain = |error: Error| Error { message: format!("{failure}: {error}"), ..error };
                let changed: MembersChanged = admin.ask(Request::ChangeMembers(join)).map_err(explain)?;
                let passed_over = BTreeSet::from_iter(changed.passed_over);
                names.retain(|name| !passed_over.contains(name));
            }
            Ok(Appointed { mission, has_known: names.len() < rows.len(), names })
        };
        self.0.into_iter().map(appoint).collect()
    }
}
