//! An invite is a secret until it is used.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use postern_admin::DeviceInvite;
use postern_operator::sheet::as_text;
use postern_operator::{AppAddress, parse_date};
use qrcode::render::unicode::Dense1x2;
use qrcode::{EcLevel, QrCode};
use serde::Serialize;

use crate::context::Context;
use crate::exit::bad_input;
use crate::human;
use crate::options::duration_ms;
use crate::output::Output;

const HEADINGS: [&str; 6] = ["device", "invite", "expires", "id", "email", "link"];
/// A file without addresses or links has only so many, which are all that releases before 0.7.0 accept.
const FIRST_COLUMNS: usize = 3;

type Row = [String; HEADINGS.len()];

#[derive(clap::Args)]
pub(crate) struct Display {
    /// Also draw the invite as a QR code, on standard error
    #[arg(long)]
    qr: bool,
    /// Give the invite as a link to the web app at this address
    #[arg(long, value_name = "URL")]
    app: Option<AppAddress>,
}

#[derive(Serialize)]
struct Linked<'a, T> {
    #[serde(flatten)]
    value: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    link: Option<&'a str>,
}

impl Display {
    /// For people the invite stands alone on standard output, so that it can be passed to `join`.
    pub(super) fn show(&self, invite: &DeviceInvite, value: &impl Serialize, out: Output) -> Result<()> {
        let link = self.app.as_ref().map(|app| app.link(invite));
        let text = link.as_ref().unwrap_or(&invite.invite);
        out.result(&Linked { value, link: link.as_deref() }, text)?;
        if self.qr {
            let code = QrCode::with_error_correction_level(text, EcLevel::L)?;
            // Black on white, whatever the terminal's colours are.
            for line in code.render::<Dense1x2>().build().lines() {
                writeln!(std::io::stderr(), "\x1b[30;107m{line}\x1b[0m")?;
            }
        }
        out.hint(format!(
            "This invite for {} works once, until {}.",
            invite.name,
            human::time(invite.expires_at)
        ));
        Ok(())
    }
}

#[derive(clap::Args)]
pub(crate) struct Life {
    /// How long an invite works [default: 7d]
    #[arg(long, value_name = "TIME", value_parser = duration_ms)]
    pub(super) invite_for: Option<u64>,
}

/// Where a list's invites go. Only an earlier file of invites is ever replaced.
pub(super) struct File(PathBuf);

impl File {
    pub(super) fn beside(list: &Path, chosen: Option<PathBuf>) -> Result<Self> {
        let beside = if list.is_file() { list } else { Path::new("devices") };
        let path = chosen.unwrap_or_else(|| beside.with_extension("invites.csv"));
        if let Ok(file) = std::fs::File::open(&path) {
            let first = BufReader::new(file).lines().next().transpose();
            let message =
                format!("{} holds something other than invites: pass another --invites FILE", path.display());
            let is_own =
                |line| [&HEADINGS[..], &HEADINGS[..FIRST_COLUMNS]].iter().any(|it| it.join(",") == line);
            ensure!(first.is_ok_and(|first| first.is_none_or(is_own)), bad_input(message));
        }
        Ok(Self(path))
    }

    /// Returns the path if there are invites, and adds a line about it to `text`.
    pub(super) fn save(
        &self,
        invites: &[DeviceInvite],
        text: &mut String,
        context: &Context,
    ) -> Result<Option<&Path>> {
        if invites.is_empty() {
            return self.drop_dead(text, context).map(|()| None);
        }
        let row = |it: &DeviceInvite| {
            let [id, email, link] =
                [&it.person, &it.email, &it.link].map(|it| it.as_deref().unwrap_or_default());
            let cells = [&*it.name, &it.invite, &human::time(it.expires_at), id, email, link];
            cells.map(|cell| as_text(cell).into())
        };
        self.write(invites.iter().map(row))
            .context("the devices are added; for their invites, repeat this with another --invites FILE")?;
        let count = human::count(invites.len(), "invite");
        *text += &format!("\nWrote {count} to {}, which only you can read.", self.0.display());
        Ok(Some(&self.0))
    }

    /// An earlier file may hold another list's invites, so those that still work stay. Only the authority's clock says which.
    fn drop_dead(&self, text: &mut String, context: &Context) -> Result<()> {
        let Ok(mut sheet) = csv::Reader::from_path(&self.0) else { return Ok(()) };
        let padded =
            |row: csv::StringRecord| std::array::from_fn(|at| row.get(at).unwrap_or_default().to_owned());
        let Ok(rows) = sheet.records().map(|row| row.map(padded)).collect::<Result<Vec<Row>, _>>() else {
            return Ok(());
        };
        let Ok(status) = context.admin()?.status() else { return Ok(()) };
        let now = jiff::Timestamp::from_millisecond(status.time.early.0.try_into()?)?;
        let is_dead = |[_, _, end, ..]: &Row| parse_date(end, None).is_ok_and(|end| end <= now);
        let (dead, live): (Vec<_>, Vec<_>) = rows.into_iter().partition(is_dead);
        if !dead.is_empty() {
            self.write(live.into_iter())?;
            *text += &format!(
                "\nTook {} out of {}.",
                human::count(dead.len(), "expired invite"),
                self.0.display()
            );
        }
        Ok(())
    }

    fn write(&self, rows: impl Iterator<Item = Row>) -> Result<()> {
        let mut sheet = csv::Writer::from_writer(Vec::new());
        let rows = Vec::from_iter(rows);
        let is_for_mailing = rows.iter().any(|[.., email, link]| !email.is_empty() || !link.is_empty());
        let columns = if is_for_mailing { HEADINGS.len() } else { FIRST_COLUMNS };
        sheet.write_record(&HEADINGS[..columns])?;
        rows.iter().try_for_each(|row| sheet.write_record(&row[..columns]))?;
        Ok(postern_net::write_secret(&self.0, &sheet.into_inner()?)?)
    }
}
