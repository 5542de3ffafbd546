//! What revoked devices got: page by page, or whole as a file.

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use postern_admin::*;
use postern_operator::sheet::as_text;
use postern_rest::{Json, Path, Query, Whole};
use postern_wire::Time;
use serde::Serialize;
use utoipa::ToSchema;

use crate::caller::{Caller, Desk};
use crate::failure::{Failure, Result};
use crate::input::{Numbered, list_query};

list_query!(Part {});

/// `text` is the report in JSON. `signature` and `signer_card` lead from it to the root key.
#[derive(Serialize, ToSchema)]
#[schema(value_type = std::collections::BTreeMap<String, String>)]
pub(crate) struct SignedReport(Attested<RevocationReport>);

/// A report's totals, and its devices, the most exposed first
#[utoipa::path(
    get, path = "/v1/revocations/{number}/devices", params(Numbered, Part),
    responses((status = 200, body = Exposure))
)]
pub(crate) async fn exposure(
    caller: Caller,
    Path(Numbered { number: Whole(number) }): Path<Numbered>,
    Query(part): Query<Part>,
) -> Response {
    caller.ask::<Exposure>(Request::Exposure { number, paging: part.paging() }).await
}

/// The bundles that revoked devices have or may have read, the newest first
#[utoipa::path(
    get, path = "/v1/revocations/{number}/bundles", params(Numbered, Part),
    responses((status = 200, body = Page<ReportedBundle>))
)]
pub(crate) async fn exposed_bundles(
    caller: Caller,
    Path(Numbered { number: Whole(number) }): Path<Numbered>,
    Query(part): Query<Part>,
) -> Response {
    caller
        .ask::<Page<ReportedBundle>>(Request::ReportedBundles { number, device: None, paging: part.paging() })
        .await
}

/// The whole report, as `postern revocation verify` reads it
#[utoipa::path(
    get, path = "/v1/revocations/{number}/report", params(Numbered),
    responses((status = 200, body = SignedReport))
)]
pub(crate) async fn signed_report(caller: Caller, Path(of): Path<Numbered>) -> Response {
    caller.run(|desk| Ok(Json(fetch(desk, of)?.0))).await
}

/// The report's devices as a spreadsheet
#[utoipa::path(
    get, path = "/v1/revocations/{number}/devices.csv", params(Numbered),
    responses((status = 200, content_type = "text/csv"))
)]
pub(crate) async fn devices_sheet(caller: Caller, Path(of): Path<Numbered>) -> Response {
    caller.run(|desk| Ok(sheet(DEVICE_HEADINGS, fetch(desk, of)?.1.iter().map(device_row)))).await
}

/// The report's bundles as a spreadsheet
#[utoipa::path(
    get, path = "/v1/revocations/{number}/bundles.csv", params(Numbered),
    responses((status = 200, content_type = "text/csv"))
)]
pub(crate) async fn bundles_sheet(caller: Caller, Path(of): Path<Numbered>) -> Response {
    fn rows(device: &DeviceAccount) -> impl Iterator<Item = [String; 6]> {
        device.bundles.iter().map(|bundle| bundle_row(device, bundle)).chain(unnamed_row(device))
    }
    caller.run(|desk| Ok(sheet(BUNDLE_HEADINGS, fetch(desk, of)?.1.iter().flat_map(rows)))).await
}

fn fetch(
    desk: &mut Desk,
    Numbered { number: Whole(number) }: Numbered,
) -> Result<(SignedReport, Vec<DeviceAccount>)> {
    let signed: Attested<RevocationReport> = desk.ask(Request::RevocationReport { number })?;
    let report =
        signed.verify(desk.client.profile().root).map_err(|error| Failure::refused(error.to_string()))?;
    Ok((SignedReport(signed), report.devices))
}

const DEVICE_HEADINGS: [&str; 15] = [
    "device",
    "collected",
    "maybe collected",
    "unknown",
    "never handed",
    "expired",
    "no word from",
    "never handed but kept",
    "may have read more",
    "may count repeats",
    "files collected",
    "files maybe collected",
    "files unknown",
    "files never handed",
    "may have read more files",
];

fn device_row(
    DeviceAccount { name, total, at_least, at_most, files, silent_custodians, kept, .. }: &DeviceAccount,
) -> [String; 15] {
    let yes_or_no = |is_so: bool| if is_so { "yes" } else { "no" }.to_owned();
    let of_files = |count: fn(Tally) -> u64| files.map(|it| count(it.total).to_string()).unwrap_or_default();
    [
        name.clone(),
        total.acknowledged.to_string(),
        total.maybe_handed.to_string(),
        total.unknown.to_string(),
        total.never_handed.to_string(),
        total.expired.to_string(),
        silent_custodians.join(" "),
        kept.to_string(),
        yes_or_no(*at_least),
        yes_or_no(*at_most),
        of_files(|it| it.acknowledged),
        of_files(|it| it.maybe_handed),
        of_files(|it| it.unknown),
        of_files(|it| it.never_handed),
        yes_or_no(files.is_none_or(|it| it.at_least)),
    ]
}

const BUNDLE_HEADINGS: [&str; 6] = ["to", "from", "fate", "sent before", "handed over before", "bundle"];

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
    ([(CONTENT_TYPE, "text/csv; charset=utf-8")], sheet.into_inner().expect("memory takes any row"))
        .into_response()
}
