//! A revocation's whole report as a file.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use postern_admin::{
    Attested, DeviceAccount, Error, ErrorKind, Exposed, ExposedBundle, Gaps, Request, RevocationReport,
};
use postern_operator::sheet::as_text;
use postern_wire::Time;
use serde::Deserialize;

use crate::Shared;
use crate::api::with_client;

#[derive(Deserialize)]
pub(crate) struct Wanted {
    number: u64,
    part: Part,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Part {
    /// What `postern revocation verify` reads.
    Signed,
    Devices,
    Bundles,
}

pub(crate) async fn report(State(shared): State<Arc<Shared>>, Json(wanted): Json<Wanted>) -> Response {
    with_client(shared, move |client| {
        let signed: Attested<RevocationReport> =
            client.ask(Request::RevocationReport { number: wanted.number })?;
        let report = signed
            .verify(client.profile().root)
            .map_err(|error| Error::new(ErrorKind::Refused, error.to_string()))?;
        let devices = report.devices.iter();
        Ok(match wanted.part {
            Part::Signed => Json(signed).into_response(),
            Part::Devices => sheet(DEVICE_HEADINGS, devices.map(device_row)),
            Part::Bundles => sheet(
                BUNDLE_HEADINGS,
                devices.flat_map(|device| {
                    device.bundles.iter().map(|bundle| bundle_row(device, bundle)).chain(unnamed_row(device))
                }),
            ),
        })
    })
    .await
}

const DEVICE_HEADINGS: [&str; 9] = [
    "device",
    "collected",
    "maybe collected",
    "unknown",
    "never handed",
    "expired",
    "no word from",
    "never handed but kept",
    "may have read more",
];

fn device_row(
    DeviceAccount { name, total, at_least, silent_custodians, kept, .. }: &DeviceAccount,
) -> [String; 9] {
    [
        name.clone(),
        total.acknowledged.to_string(),
        total.maybe_handed.to_string(),
        total.unknown.to_string(),
        total.never_handed.to_string(),
        total.expired.to_string(),
        silent_custodians.join(" "),
        kept.to_string(),
        if *at_least { "yes" } else { "no" }.into(),
    ]
}

const BUNDLE_HEADINGS: [&str; 6] = ["to", "from", "fate", "sent", "handed over", "bundle"];

fn bundle_row(device: &DeviceAccount, bundle: &ExposedBundle) -> [String; 6] {
    let fate = match bundle.fate {
        Exposed::Acknowledged => "collected",
        Exposed::MaybeHanded => "maybe collected",
        Exposed::Unknown => "unknown",
    };
    let time = |time: Option<Time>| {
        let stamp = time.and_then(|time| jiff::Timestamp::from_millisecond(time.0.try_into().ok()?).ok());
        stamp.map(|stamp| format!("{stamp:.0}")).unwrap_or_default()
    };
    [
        device.name.clone(),
        bundle.from.clone(),
        fate.to_owned(),
        time(Some(bundle.sent_at)),
        time(bundle.handed_at),
        bundle.id.to_string(),
    ]
}

/// So that the list does not pass for the whole.
fn unnamed_row(device: &DeviceAccount) -> Option<[String; 6]> {
    let unnamed = Gaps::of(std::slice::from_ref(device)).unnamed;
    let note = format!("{unnamed} more, which the relays could not name");
    (unnamed > 0).then(|| [&device.name, "", "", "", "", &note].map(String::from))
}

fn sheet<const N: usize>(headings: [&str; N], rows: impl Iterator<Item = [String; N]>) -> Response {
    // Without this mark, Excel reads the file in a code page. Without quotes, one that splits cells at
    // semicolons would find a formula in the middle of a name.
    let mark = Vec::from("\u{feff}");
    let mut sheet = csv::WriterBuilder::new().quote_style(csv::QuoteStyle::NonNumeric).from_writer(mark);
    for row in std::iter::once(headings.map(String::from)).chain(rows) {
        sheet.write_record(row.iter().map(|cell| as_text(cell).into_owned())).expect("memory takes any row");
    }
    sheet.into_inner().expect("memory takes any row").into_response()
}
