use std::io::IsTerminal;

use anyhow::{Context as _, Result, ensure};
use postern_admin::*;
use postern_operator::sheet::{Kind, Roster};
use postern_operator::{Appointed, Leads};
use serde_json::json;

use super::grant::{GRANT_HEADINGS, grant_cells};
use super::listing::Limit;
use super::mapping::Draft;
use super::roster_file::{RosterFile, describe_people, summary};
use super::{ask_in_bulk, invites, mailbox, mission, replace, roster};
use crate::context::Context;
use crate::human::{self, count};
use crate::options::{self, word};
use crate::output::shell_word;
use crate::table::table;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Print a one-time invite for a new device
    Add {
        #[arg(value_parser = options::name)]
        name: String,
        #[arg(long, value_parser = options::name)]
        mission: String,
        /// The zone nearest to the device
        #[arg(long)]
        zone: Option<String>,
        /// If the name exists and has not joined, it is this person's, so print its invite again
        #[arg(long)]
        same_person: bool,
        /// It is a server, such as a duty desk, which rosters need not list
        #[arg(long)]
        server: bool,
        #[command(flatten)]
        life: invites::Life,
        #[command(flatten)]
        display: invites::Display,
    },
    /// Add all devices of a spreadsheet with the columns device, mission and zone, or none
    Import(Import),
    /// Make missions match a whole roster: add its joiners, move its movers, and end the edges of whoever it lacks
    Sync(roster::Options),
    /// Mark devices as servers, which rosters need not list. One that a sync has cut off gets its missions back
    MarkServer {
        #[arg(required = true, value_parser = options::name)]
        names: Vec<String>,
    },
    /// Take that mark away, so that the next sync cuts the devices off unless it lists them
    UnmarkServer {
        #[arg(required = true, value_parser = options::name)]
        names: Vec<String>,
    },
    /// Have `status` forget a roster that was refused, went in without some rows or is overdue, if no other is to follow
    DismissRoster,
    /// Draft a mapping, which says what a roster's columns, statuses and dates mean
    Mapping(Draft),
    /// Print a new invite for a device that has not joined. The old one stops working
    Invite {
        #[arg(value_parser = options::name)]
        name: String,
        #[command(flatten)]
        life: invites::Life,
        #[command(flatten)]
        display: invites::Display,
    },
    /// Revoke a name's phone, and print an invite for a new one with the same grants
    Replace(replace::Options),
    /// Say whose a device is, where a roster's ids leave that in doubt
    Identify {
        #[arg(value_parser = options::name)]
        name: String,
        /// The person's id in the roster
        id: String,
    },
    /// Give a person another name in rosters and commands. Her device keeps its own, by which phones know it
    Rename {
        #[arg(value_parser = options::name)]
        name: String,
        #[arg(value_parser = options::name)]
        new_name: String,
    },
    /// List or search devices
    List {
        /// Part of a name or a mission
        search: Vec<String>,
        #[arg(long, value_parser = options::name)]
        mission: Option<String>,
        /// invited, invite_expired, active, suspended or revoked
        #[arg(long, value_parser = word::<DeviceState>)]
        state: Option<DeviceState>,
        #[command(flatten)]
        limit: Limit,
    },
    /// Show a device, when it was last seen, what waits for it and why, and its grants
    Show {
        #[arg(value_parser = options::name)]
        name: String,
    },
}

#[derive(clap::Args)]
pub(crate) struct Import {
    #[command(flatten)]
    roster: RosterFile,
    /// Only show what would change
    #[arg(long)]
    dry_run: bool,
}

pub(crate) fn run(command: Command, context: &Context) -> Result<()> {
    if let Command::Mapping(draft) = &command {
        return draft.print(Kind::Roster, context);
    }
    let (mut admin, out) = (context.admin()?, context.out);
    match command {
        Command::Mapping(_) => unreachable!("it needs no network, and is done above"),
        Command::Add { name, mission, zone, same_person, server, life, display } => {
            let taken = format!(
                "nothing was added: {name} exists, and waits for no invite of yours. Add another person under another \
                 name. `postern device show {}` shows who has this one",
                shell_word(&name)
            );
            server.then(|| admin.check_may_mark_servers()).transpose()?;
            let device = admin.add_device(name, mission, zone, life.invite_for)?.context(taken)?;
            if !device.added {
                let name = &device.invite.name;
                out.note(format!(
                    "Nothing was added: {name} exists, and has not joined yet. Whoever uses that invite becomes that \
                     device, so add another person under another name."
                ));
                ensure!(
                    same_person || std::io::stdin().is_terminal(),
                    "this may be a namesake, so the invite is not shown; if it is the same {name}, pass --same-person"
                );
                out.confirm(&format!("Is this the same {name}?"), same_person)?;
            }
            server.then(|| admin.mark_servers(vec![device.invite.id.to_string()], true)).transpose()?;
            display.show(&device.invite, &device, out)
        }
        Command::Import(options) => import(options, context),
        Command::Sync(options) => roster::run(options, context),
        Command::MarkServer { names } => mark(names, true, context),
        Command::UnmarkServer { names } => mark(names, false, context),
        Command::Rename { name, new_name } => {
            let text =
                format!("{name} is now listed as {new_name}. Phones go on showing the device's own name.");
            let summary = json!({"name": name, "listed_as": new_name});
            admin.ask::<()>(Request::RenamePerson { name, new_name })?;
            out.result(&summary, text)
        }
        Command::DismissRoster => {
            admin.ask::<()>(Request::DismissRoster)?;
            let text = "`status` no longer shows the last roster. Any phone that it has suspended stays so.";
            out.result(&json!({"dismissed": true}), text)
        }
        Command::Invite { name, life, display } => {
            let invite: DeviceInvite =
                admin.ask(Request::Reinvite { name, invite_valid_ms: life.invite_for })?;
            display.show(&invite, &invite, out)
        }
        Command::Replace(options) => replace::run(options, context),
        Command::Identify { name, id } => {
            let (summary, text) = (json!({"name": name, "person": id}), format!("{name} has the id {id}."));
            admin.ask::<()>(Request::IdentifyDevice { name, id })?;
            out.result(&summary, text)
        }
        Command::List { search, mission, state, limit } => {
            let query = DeviceQuery { search: Some(search.join(" ")), mission, state, ..Default::default() };
            let request = move |paging| Request::ListDevices(DeviceQuery { paging, ..query.clone() });
            limit.print(context, request, DEVICE_HEADINGS, device_cells)
        }
        Command::Show { name } => {
            let detail = admin.show_device(name)?;
            out.result(&detail, describe(&detail))
        }
    }
}

fn mark(names: Vec<String>, are_servers: bool, context: &Context) -> Result<()> {
    let fate = if are_servers { "Rosters need not list" } else { "Rosters must list" };
    let (mut admin, mut text) =
        (context.admin()?, format!("{fate} {}.", human::some_of(&names, names.len())));
    let changed = admin.mark_servers(names, are_servers)?;
    text.extend((changed.joined > 0).then(|| format!("\n{}", mission::describe(&changed))));
    mission::conclude(&mut admin, &changed, text, changed.revocation, false, context)
}

fn import(Import { roster, dry_run }: Import, context: &Context) -> Result<()> {
    let (bytes, mapping) = roster.load()?;
    let take = |mut roster: Roster| {
        Ok((Leads::of(&roster), std::mem::take(&mut roster.addresses), roster.into_devices()?))
    };
    let (leads, addresses, rows) = roster.read(&mut context.admin()?, (&bytes, mapping), take, context)?;
    let invites_file = roster.invites_file()?;
    let size = rows.len();
    let (invite_valid_ms, meant_missions) = (roster.life.invite_for, Some(roster.new_mission.clone()));
    let add = AddDevices { rows, invite_valid_ms, dry_run, meant_missions, ..Default::default() };
    let mut answer: DevicesAdded =
        ask_in_bulk(&mut context.admin()?, "Importing", size, Request::AddDevices(add))?;
    roster.address(&mut answer.invites, &addresses);

    let DevicesAdded { added, corrected, unchanged, .. } = answer;
    let verb = if dry_run { "Would add" } else { "Added" };
    let mended = if corrected > 0 {
        format!("{} corrected; ", human::number(corrected as u64))
    } else {
        String::new()
    };
    let mut text =
        format!("{verb} {}; {mended}{} unchanged.", count(added, "device"), human::number(unchanged as u64));
    if answer.members.edges.ended > 0 {
        text += &format!(" The new zones end {}.", count(answer.members.edges.ended, "edge"));
    }
    text += &describe_people(&answer);
    let saved = if dry_run { None } else { invites_file.save(&answer.invites, &mut text, context)? };
    for Appointed { mission, names, has_known } in leads.appoint(&mut context.admin()?, &answer, dry_run)? {
        if has_known {
            context.out.note(format!("In {mission}, devices that were there before keep their parts. `postern device sync` changes who leads."));
        }
        if !names.is_empty() {
            text += &format!("\n  Leading {mission}: {}", human::some_of(&names, names.len()));
        }
    }
    context.out.result(
        &summary(&answer, saved, json!({"dry_run": dry_run, "ended": answer.members.edges.ended})),
        text,
    )
}

const DEVICE_HEADINGS: [&str; 6] = ["device", "mission", "zone", "state", "issued by", "issued"];

fn device_cells(device: &DeviceInfo) -> [String; 6] {
    let DeviceInfo { name, missions, zone, state, issued_by, issued_at, pending, .. } = device;
    let missions = missions.iter().map(|it| {
        format!(
            "{}{}{}",
            it.mission,
            if it.leads { " (lead)" } else { "" },
            it.pending.map_or("", |_| if it.is_leaving {
                " (leaving pending)"
            } else {
                " (suspension pending)"
            })
        )
    });
    [
        if device.is_server { format!("{name} (server)") } else { name.clone() },
        human::or_dash(Some(missions.collect::<Vec<_>>().join(", "))),
        human::or_dash(Some(zone)),
        human::word(state) + &human::pending(*pending),
        issued_by.clone(),
        human::time(*issued_at),
    ]
}

fn describe(DeviceDetail { device, custodians, grants, grant_count, mailbox, .. }: &DeviceDetail) -> String {
    let mut text = table(DEVICE_HEADINGS, [device_cells(device)].into_iter());
    text += &format!(
        "\n\nId          {}\nPerson      {}\nJoined      {}\nLast seen   {}\nRevocation  {}\nMailbox     partition {}, kept by {}\n\n{}{}",
        device.id,
        human::or_dash(
            device.listed_as.as_ref().zip(device.person.as_ref()).map(|(name, id)| format!("{name} ({id})"))
        ),
        human::or_dash(device.joined_at.map(human::time)),
        human::or_dash(mailbox.as_ref().map(|it| mailbox::last_seen(&it.contact))),
        human::or_dash(device.revocation),
        device.partition,
        human::or_dash(Some(custodians.join(", "))),
        mailbox.as_ref().map(|it| mailbox::describe(it) + "\n\n").unwrap_or_default(),
        count(*grant_count, "grant"),
    );
    if grants.len() < *grant_count {
        text += &format!(", of which these are the first {}", grants.len());
    }
    if !grants.is_empty() {
        text += &format!(":\n{}", table(GRANT_HEADINGS, grants.iter().map(grant_cells)));
    }
    text
}
