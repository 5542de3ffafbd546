//! What `device import` and `device sync` share: the file, how to read it, and where its invites go.

use std::path::{Path, PathBuf};

use anyhow::Result;
use postern_admin::{DeviceInvite, DevicesAdded, EarlierRun, PeopleMatched, utc_date};
use postern_operator::sheet::{Addresses, Mapping, Problems, Roster};
use postern_operator::{AppAddress, Client};
use serde_json::{Value, json};

use super::invites::{self, Life};
use super::mapping::Meaning;
use crate::context::Context;
use crate::files::{CodePage, bad_sheet};
use crate::human::{self, count};

#[derive(clap::Args)]
pub(crate) struct RosterFile {
    file: PathBuf,
    #[command(flatten)]
    code_page: CodePage,
    #[command(flatten)]
    meaning: Meaning,
    /// Take a row with no mission for someone who is in none
    #[arg(long)]
    skip_unassigned: bool,
    /// You have checked that each leaver's name that is listed again, each name with a new mission and no id, and each id with a new name, is the same person
    #[arg(long)]
    pub(super) same_people: bool,
    /// A mission that the file may make although it could be a slip, or * for any. Repeat it for several
    #[arg(long, value_name = "MISSION")]
    pub new_mission: Vec<String>,
    /// Where the invites go, readable by you alone [default: NAME.invites.csv beside the file]
    #[arg(long, value_name = "FILE")]
    invites: Option<PathBuf>,
    /// Give each invite a link to the web app at this address
    #[arg(long, value_name = "URL")]
    app: Option<AppAddress>,
    #[command(flatten)]
    pub(super) life: Life,
}

impl RosterFile {
    pub(super) fn load(&self) -> Result<(Vec<u8>, Mapping)> {
        let mut mapping = self.meaning.read()?;
        mapping.skips_unassigned |= self.skip_unassigned;
        Ok((self.code_page.read_text(&self.file)?, mapping))
    }

    /// `take` makes the request's rows of what was loaded.
    pub(super) fn read<T>(
        &self,
        admin: &mut Client,
        (bytes, mapping): (&[u8], Mapping),
        take: impl FnOnce(Roster) -> Result<T, Problems>,
        context: &Context,
    ) -> Result<T> {
        let bad = |problems| bad_sheet(&self.file, problems);
        let roster = admin.read_roster(bytes, mapping, self.same_people)?.map_err(bad)?;
        let columns = roster.columns.iter().map(|(field, heading)| format!("{heading:?} as {field}"));
        if !roster.columns.is_empty() {
            context.out.hint(format!("Reading {}.", columns.collect::<Vec<_>>().join(", ")));
        }
        take(roster).map_err(bad)
    }

    pub(super) fn address(&self, invites: &mut [DeviceInvite], addresses: &Addresses) {
        addresses.add_to(invites);
        self.app.iter().for_each(|app| app.add_to(invites));
    }

    /// Fails before anything is changed if the invites could not go there.
    pub(super) fn invites_file(&self) -> Result<invites::File> {
        invites::File::beside(&self.file, self.invites.clone())
    }
}

/// The lines about who is new, what has become of namesakes and new names, and invites.
pub(super) fn describe_people(
    DevicesAdded { added, names, people, renewed_invites, others_invites, earlier_run, .. }: &DevicesAdded,
) -> String {
    let PeopleMatched { identified, said_to_have_left, renamed, namesakes, moved_by_name, resumed, .. } =
        people;
    let pairs = |pairs: &[(String, String)], joint: &str| {
        let texts: Vec<_> =
            pairs.iter().map(|(person, device)| format!("{person} {joint} {device}")).collect();
        human::some_of(&texts, texts.len())
    };
    let lines = [
        (*added, format!("New: {}", human::some_of(names, *added))),
        (
            namesakes.len(),
            format!("Another person has or had the name, so {}", pairs(namesakes, "gets the new device")),
        ),
        (renamed.len(), format!("A device keeps its name, so {}", pairs(renamed, "is still"))),
        (
            moved_by_name.len(),
            format!(
                "Given a mission by name alone: {}. If that may be a namesake, give the roster a column of ids",
                human::some_of(moved_by_name, moved_by_name.len())
            ),
        ),
        (
            resumed.len(),
            format!(
                "Suspended by a refused roster, and now resumed: {}",
                human::some_of(resumed, resumed.len())
            ),
        ),
        (*identified, format!("First given an id: {}", count(*identified, "device"))),
        (*said_to_have_left, format!("In no mission, says the file: {}", count(*said_to_have_left, "row"))),
        (*renewed_invites, format!("Run out, and renewed: {}", count(*renewed_invites, "invite"))),
        (
            *others_invites,
            format!(
                "Not joined, and left to another operator's invite: {}",
                count(*others_invites, "device")
            ),
        ),
    ];
    let lines = lines.into_iter().filter(|(count, _)| *count > 0).map(|(_, line)| format!("\n  {line}"));
    lines.chain(earlier_run.iter().map(describe_earlier_run)).collect()
}

/// On a line of its own.
pub(super) fn describe_earlier_run(run: &EarlierRun) -> String {
    let counts = [
        (run.added, "device", "added"),
        (run.corrected, "device", "corrected"),
        (run.leavers, "device", "taken off the roster"),
        (run.joined, "membership", "begun"),
        (run.left, "membership", "ended"),
        (run.granted, "edge", "granted"),
        (run.renewed, "edge", "renewed"),
        (run.shortened, "edge", "shortened"),
        (run.ended, "edge", "ended"),
    ];
    let told = counts.into_iter().filter(|it| it.0 > 0);
    let told =
        String::from_iter(told.map(|(number, noun, what)| format!("; {} {what}", count(number, noun))));
    format!(
        "\n  The same rows were sent at {}, and that run never got its answer{told}.",
        utc_date(run.asked_at)
    )
}

/// Adds the fields that both commands have to `own`.
pub(super) fn summary(answer: &DevicesAdded, invites_file: Option<&Path>, mut own: Value) -> Value {
    let DevicesAdded { added, corrected, unchanged, names, people, renewed_invites, others_invites, .. } =
        answer;
    let shared = json!({
        "added": added, "names": names, "corrected": corrected, "unchanged": unchanged, "people": people,
        "renewed_invites": renewed_invites, "others_invites": others_invites, "invites_file": invites_file,
        "earlier_run": answer.earlier_run
    });
    shared.as_object().into_iter().flatten().for_each(|(field, value)| own[field] = value.clone());
    own
}
