# A cold run's report.json on one screen.
def tenths: . * 10 | round / 10;
def counts: [to_entries[] | "\(.key) \(.value)"] | if . == [] then "none" else join(", ") end;
(.phases | INDEX(.name)) as {$rest, $storm}
| "promises held: \(if .check then .passed else "not checked" end); warnings: \(.warnings | join("; ") | .[:300])",
  "seconds: \(.phases | map("\(.name) \(.seconds | round)") | join(", "))",
  "accept p99: \($rest.accept.p99_ms | tenths) ms at rest, \($storm.accept.p99_ms | tenths) in the storm",
  "live delivery p99: \($rest.live_delivery.p99_ms | tenths) ms at rest, \($storm.live_delivery.p99_ms | tenths) in the storm",
  "storm: \($storm.delivered) delivered; driver lag p99 \($storm.driver_lag.p99_ms | round) ms; cores: relays \($storm.relay_cpu | tenths), devices \($storm.driver_cpu | tenths)",
  "  setbacks: \($storm.setbacks | counts | .[:260])",
  "disk reads for each bundle delivered: \(if $reads > 0 then $reads / $storm.delivered * 1000 | round / 1000 else "not counted" end)",
  "written before the storm: \($written / 1e6 | round) MB; largest relay until then: \([.phases[] | select(.started_at < $storm.started_at).relay_rss_bytes_max] | max / 1e6 | round) MB",
  "largest relay in the storm: \($storm.relay_rss_bytes_max / 1e6 | round) MB",
  ($storm.reconnect | "reconnect p99 \(.p99_ms | round) ms, median \(.p50_ms | round), worst \(.max_ms | round); \(.count) in all, \($storm.reconnects_unfinished) unfinished")
