//! The signed record of what revoked devices got.

use std::cmp::Reverse;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result};
use postern_admin::{Attested, DeviceAccount, Exposed, FileAccount, Gaps, Request, RevocationReport, Tally};
use postern_operator::Client;
use postern_wire::PublicKey;
use serde::Serialize;

use crate::context::Context;
use crate::exit::bad_input;
use crate::files::read_file;
use crate::human::{self, count, number};
use crate::output::inert;
use crate::table::table;

/// Custodians testify just after they confirm, so a report asked for at the commit waits a moment.
const TESTIMONY_WAIT: Duration = Duration::from_secs(3);
const RETIREMENT_WAIT: Duration = Duration::from_secs(5);
const ROWS_SHOWN: usize = 40;

#[derive(clap::Args)]
pub(crate) struct Fetch {
    number: u64,
    /// Also save the signed record, for `postern revocation verify`. It replaces only an earlier report on this number
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Show every device and every named bundle, not only the first 40
    #[arg(long)]
    all: bool,
}

#[derive(clap::Args)]
pub(crate) struct Verify {
    file: PathBuf,
    /// The network's public root key, to check only the signature without asking the authority
    #[arg(long, value_name = "KEY")]
    root: Option<PublicKey>,
    /// Show every device and every named bundle, not only the first 40
    #[arg(long)]
    all: bool,
}

/// The report for programs to read, with the signed text beside it.
#[derive(Serialize)]
struct Record<'a> {
    #[serde(flatten)]
    report: &'a RevocationReport,
    signed: &'a Attested<RevocationReport>,
}

#[derive(Serialize)]
struct Verified<'a> {
    #[serde(flatten)]
    record: Record<'a>,
    retirement_checked: bool,
}

pub(super) fn fetch(Fetch { number, out, all }: Fetch, context: &Context) -> Result<()> {
    let mut admin = context.admin()?;
    let is_earlier = |file: &PathBuf| {
        let signed = read_file(file)
            .ok()
            .and_then(|it| serde_json::from_slice::<Attested<RevocationReport>>(&it).ok());
        signed.and_then(|it| it.verify(admin.profile().root).ok()).is_some_and(|it| it.number == number)
    };
    let replaces = out.as_ref().is_some_and(is_earlier);
    out.iter().filter(|_| !replaces).try_for_each(|file| crate::files::ensure_absent(file))?;
    let (signed, report) = vouched(&mut admin, number, TESTIMONY_WAIT.min(context.timeout()))?;
    if let Some(file) = out {
        postern_net::write_secret(&file, &serde_json::to_vec(&signed)?)?;
        if replaces {
            context
                .out
                .note(format!("Replaced the earlier report on number {number} in {}.", file.display()));
        }
    }
    context.out.result(&Record { report: &report, signed: &signed }, describe(&report, all))
}

pub(super) fn verify(Verify { file, root, all }: Verify, context: &Context) -> Result<()> {
    let is_offline = root.is_some();
    let root = root.map_or_else(|| context.admin().map(|admin| admin.profile().root), Ok)?;
    let signed: Attested<RevocationReport> = serde_json::from_slice(&read_file(&file)?).map_err(|error| {
        bad_input(format!("{} is not from `postern revocation report --out`: {error}", file.display()))
    })?;
    let mut report = signed.verify(root).context("the report was altered, or is another network's")?;
    report.devices.iter_mut().for_each(DeviceAccount::mark_doubt);
    if !is_offline {
        check_retirement(&mut context.admin()?, &signed, &report)?;
    }
    let caveat = if is_offline { " The authority was not asked whether its key is retired." } else { "" };
    let text = format!("{}\nThe signature is good.{caveat}", describe(&report, all));
    let record = Record { report: &report, signed: &signed };
    context.out.result(&Verified { record, retirement_checked: !is_offline }, text)
}

/// A report under a retired key stands only if the authority says the same today.
fn check_retirement(
    admin: &mut Client,
    signed: &Attested<RevocationReport>,
    report: &RevocationReport,
) -> Result<()> {
    admin.set_timeout(RETIREMENT_WAIT);
    let status = admin.status().context(
        "cannot ask the authority whether the key that signed this is retired; with --root, only the signature is checked",
    )?;
    let oldest_signer = status.oldest_signer.unwrap_or(status.signer);
    let Some(epoch) = signed.signer().filter(|epoch| *epoch < oldest_signer) else { return Ok(()) };
    let retired = || {
        format!(
            "the report is signed with key {epoch}, which is retired, and the authority does not confirm it; \
             `postern revocation report {}` makes a new one",
            report.number
        )
    };
    let (_, present) = vouched(admin, report.number, Duration::ZERO).with_context(retired)?;
    anyhow::ensure!(*report == RevocationReport { reported_at: report.reported_at, ..present }, retired());
    Ok(())
}

/// The verified report, as soon as every custodian has vouched, or else as it stands after `patience`.
pub(crate) fn vouched(
    admin: &mut Client,
    number: u64,
    patience: Duration,
) -> Result<(Attested<RevocationReport>, RevocationReport)> {
    loop {
        let signed: Attested<RevocationReport> = admin.ask(Request::RevocationReport { number })?;
        let report = signed.verify(admin.profile().root)?;
        let complete = report.devices.iter().all(|device| device.silent_custodians.is_empty());
        if complete || report.reported_at - report.committed_at >= patience {
            return Ok((signed, report));
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn describe(report: &RevocationReport, all: bool) -> String {
    if report.devices.is_empty() {
        return format!(
            "Number {} revoked no device and no edge, so there is nothing to report.",
            report.number
        );
    }
    let shown = if all { usize::MAX } else { ROWS_SHOWN };
    let parts = [
        Some(devices(report, shown)),
        files(report, shown),
        bundles(report, shown),
        Some(summary(report, shown)),
    ];
    parts.into_iter().flatten().collect::<Vec<_>>().join("\n\n")
}

/// The five counts, each with the word that bounds it. Only what may have been read can be counted short.
fn figures(tally: Tally, at_least: bool, at_most: bool) -> [String; 5] {
    let figure = |count, at_least| {
        let bound = match (at_least, at_most && count > 0) {
            (true, true) => "about ",
            (true, false) => "at least ",
            (false, true) => "at most ",
            (false, false) => "",
        };
        format!("{bound}{}", number(count))
    };
    let Tally { acknowledged, maybe_handed, unknown, never_handed, expired } = tally;
    [
        figure(acknowledged, at_least),
        figure(maybe_handed, at_least),
        figure(unknown, at_least),
        figure(never_handed, false),
        figure(expired, false),
    ]
}

fn devices(report: &RevocationReport, shown: usize) -> String {
    let mut devices: Vec<_> = report.devices.iter().collect();
    devices.sort_by_key(|device| (Reverse(device.total.exposed()), &device.name));
    let rows = devices.iter().take(shown).map(
        |DeviceAccount { name, total, at_least, at_most, silent_custodians, .. }| {
            let [collected, maybe, unknown, never, expired] = figures(*total, *at_least, *at_most);
            let silent = human::or_dash(Some(silent_custodians.join(", ")));
            [name.clone(), collected, maybe, unknown, never, expired, silent]
        },
    );
    table(
        ["device", "collected", "maybe collected", "unknown", "never handed", "expired", "no word from"],
        rows,
    )
}

fn files(report: &RevocationReport, shown: usize) -> Option<String> {
    let with_files = report.devices.iter().filter_map(|device| Some((&device.name, device.files?)));
    let mut devices = Vec::from_iter(with_files.filter(|(_, files)| files.total.all() > 0));
    devices.sort_by_key(|(name, files)| (Reverse(files.total.exposed()), *name));
    let rows = devices.iter().take(shown).map(|(name, files)| {
        let [collected, maybe, unknown, never, _] = figures(files.total, files.at_least, false);
        [(*name).clone(), collected, maybe, unknown, never]
    });
    (!devices.is_empty())
        .then(|| table(["files for", "collected", "maybe collected", "unknown", "never handed"], rows))
}

fn summarize_files(report: &RevocationReport) -> Option<String> {
    let Some(FileAccount { total, at_least }) = FileAccount::sum(&report.devices) else {
        return Some("Files are not counted, since relays gave their word before release 0.7.0. Treat them as their bundles.".into());
    };
    let [collected, maybe, unknown, never, _] = figures(total, at_least, false);
    (total.all() > 0).then(|| {
        format!("Files, whole or in part: {collected} collected, {maybe} maybe collected, {unknown} unknown, {never} never handed over.")
    })
}

/// The newest first, since a thief can have read only those.
fn bundles(report: &RevocationReport, shown: usize) -> Option<String> {
    let all =
        report.devices.iter().flat_map(|device| device.bundles.iter().map(move |bundle| (device, bundle)));
    let mut all: Vec<_> = all.collect();
    all.sort_by_key(|(_, bundle)| Reverse(bundle.handed_at.unwrap_or(bundle.sent_at)));
    let rows = all.iter().take(shown).map(|(device, bundle)| {
        let fate = match bundle.fate {
            Exposed::Acknowledged => "collected",
            Exposed::MaybeHanded => "maybe collected",
            Exposed::Unknown => "unknown",
        };
        let (sent, handed) = (human::time(bundle.sent_at), human::or_dash(bundle.handed_at.map(human::time)));
        [bundle.id.to_string(), bundle.from.clone(), device.name.clone(), sent, handed, fate.to_owned()]
    });
    (!all.is_empty())
        .then(|| table(["bundle", "from", "to", "sent before", "handed over before", "fate"], rows))
}

fn summary(report: &RevocationReport, shown: usize) -> String {
    let devices = || report.devices.iter();
    let total = devices().map(|device| device.total).fold(Tally::default(), Tally::plus);
    let Gaps { at_least, at_most, unnamed, unvouched, doubted, doubt_until, kept } =
        Gaps::of(&report.devices);
    let [collected, maybe, unknown, never, expired] = figures(total, at_least > 0, at_most > 0);
    let mut lines = vec![
        format!(
            "Revocation {} by {}, committed at {}. Reason: {}",
            report.number,
            report.issued_by,
            human::time(report.committed_at),
            inert(&human::or_dash(Some(&report.reason))),
        ),
        format!(
            "Bundles for {}: {collected} collected, {maybe} maybe collected, {unknown} unknown, {never} never handed over, \
             {expired} expired unread.",
            count(report.devices.len(), "device"),
        ),
    ];
    lines.extend(summarize_files(report));
    let named: usize = devices().map(|device| device.bundles.len()).sum();
    if report.devices.len().max(named) > shown {
        lines.push(format!("The tables stop at the {shown} most exposed devices and newest bundles. For the rest, pass --all."));
    }
    if kept > 0 {
        lines.push(format!(
            "That is as of the commit. Of those never handed over, {} {} not destroyed, and may have been delivered since or be \
             delivered later, on an edge that is open. Only `postern revoke` destroys mail.",
            number(kept),
            if kept == 1 { "was" } else { "were" },
        ));
    }
    if unnamed > 0 {
        lines.push(format!("Relays could not name {} more. --json counts them by sender.", number(unnamed)));
    }
    if at_least > 0 {
        let devices = count(at_least, "device");
        lines
            .push(format!("For {devices} evidence may be gone, so more may have been read than is counted."));
    }
    if at_most > 0 {
        let devices = count(at_most, "device");
        lines.push(format!(
            "For {devices} a bundle that a standby or a restored sender has sent again may count twice."
        ));
    }
    if let Some(until) = doubt_until {
        lines.push(format!(
            "For {} a relay that served it has restarted or moved. A bundle that was queued before {} and never \
             accepted may be missing here.",
            count(doubted, "device"),
            human::time(until),
        ));
    }
    if unvouched > 0 {
        let devices = count(unvouched, "device");
        lines.push(format!("For {devices} too few custodians have vouched, so there may have been more."));
    }
    lines.push(format!(
        "For what they had sent, see `postern quarantine list --revocation {}`.",
        report.number
    ));
    lines.join("\n")
}
