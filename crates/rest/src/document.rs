//! Adds to an API's document what this crate does to its requests.

use postern_http::STALL_TIME_MAX;
use serde_json::{Value, json};
use utoipa::PartialSchema;
use utoipa::openapi::OpenApi;

use crate::{Limits, Problem};

pub(crate) fn complete(guarded: OpenApi, open: OpenApi, limits: Limits) -> Value {
    let guarded_paths = json!(guarded.paths);
    let mut document = json!(guarded.merge_from(open));
    document["components"]["schemas"]["Problem"] = json!(Problem::schema());
    document["components"]["securitySchemes"]["token"] = json!({ "type": "http", "scheme": "bearer" });
    for (path, methods) in members(&mut document["paths"]) {
        for (method, operation) in members(methods) {
            let is_guarded = guarded_paths[path][method].is_object();
            operation["security"] = if is_guarded { json!([{ "token": [] }]) } else { json!([]) };
            for (status, meaning) in refusals(operation, is_guarded, limits) {
                let answer = &mut operation["responses"][status];
                let own = answer["description"].as_str().map(|own| format!("\n\n{own}")).unwrap_or_default();
                answer["description"] = json!(meaning + &own);
            }
            // So a handler need only list its errors' statuses and codes.
            for (status, answer) in members(&mut operation["responses"]) {
                if status.starts_with(['4', '5']) && answer["content"].is_null() {
                    answer["content"]["application/json"]["schema"]["$ref"] =
                        json!("#/components/schemas/Problem");
                }
            }
        }
    }
    document
}

fn members(object: &mut Value) -> impl Iterator<Item = (&String, &mut Value)> {
    object.as_object_mut().into_iter().flatten()
}

fn refusals(operation: &Value, is_guarded: bool, limits: Limits) -> Vec<(&'static str, String)> {
    let Limits { body_bytes, requests_per_second, requests_at_once } = limits;
    let has_body = operation["requestBody"].is_object();
    let has_json = operation["requestBody"]["content"]["application/json"].is_object();
    let has_input = has_body || operation["parameters"].is_array();
    let size = if has_json && is_guarded { format!("{body_bytes} bytes") } else { "its limit".into() };
    let crowded = format!(
        "`rate_limited`: the token has made over {requests_per_second} requests a second. `busy`: \
         {requests_at_once} requests are under way, or too many long ones. Nothing was done."
    );
    let all = [
        (has_input, "400", "`bad_input`: the request is not as this document says.".into()),
        (is_guarded, "401", "`unauthorized`: the token is missing or unknown.".into()),
        (has_body, "408", format!("`too_slow`: the body stalled for {} s.", STALL_TIME_MAX.as_secs())),
        (has_body, "413", format!("`too_large`: the body is over {size}.")),
        (is_guarded, "429", crowded),
    ];
    all.into_iter().filter_map(|(applies, status, meaning)| applies.then_some((status, meaning))).collect()
}
