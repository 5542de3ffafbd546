# A Harrowgate run's report.json on one screen. Older reports lack some fields.
def tenths: if . == null then "?" else . * 10 | round / 10 end;
def mb: . / 1e6 | round;
(.phases | INDEX(.name)) as $phase
| $phase.incident as $storm
| def purge_cost(wait): ($phase.steady | wait.p99_ms) as $steady | ($phase.purge | wait.p99_ms) as $purge
    | "\($steady | tenths) ms steady, \($purge | tenths) in the purge: \($purge / $steady * 100 | round / 100)x";
  def sample_before($name): [.usage[] | select(.at < $phase[$name].started_at and .relay_bundles)] | last;
  def counts: [to_entries[] | "\(.key) \(.value)"] | if . == [] then "none" else join(", ") end;
  "promises held: \(if .check then .passed else "not checked" end); broken: \([.check.findings[]? | select(.violations > 0).check]); refused \([.phases[].refused[]] | add // 0); warnings \(.warnings | length)",
  ($storm.reconnect | "reconnect p99 \(.p99_ms | round) ms, median \(.p50_ms | round), worst \(.max_ms | round); \(.count) in all, \($storm.reconnects_unfinished) unfinished"),
  "  two custodians out: \($storm.reconnect_with_two_custodians_out | "\(.count), worst \(.max_ms | round) ms"); the others: \($storm.reconnect_otherwise | "p99 \(.p99_ms | round), worst \(.max_ms | round)")",
  "storm: \($storm.delivered) delivered, accept p99 \($storm.accept.p99_ms | round) ms, driver lag p99 \($storm.driver_lag.p99_ms | round) ms; cores: relays \($storm.relay_cpu | tenths), devices \($storm.driver_cpu | tenths)",
  "  setbacks: \($storm.setbacks // {"?": ""} | counts | .[:260])",
  "revoking: \(.revocations | map("\(.devices) in \(.commit_ms | round) ms (\(.phase))") | join(", "))",
  "gate check: \($gate | map("\(.check_ns) ns at \(.grants)") | if . == [] then "?" else join(", ") end)",
  "largest relay: \($storm.relay_rss_bytes_max | mb) MB in the storm, \([.usage[].relay_rss_bytes_max] | max | mb) MB in the whole run",
  "all relays' memory by copies held, directories and sessions included: \(sample_before("connect") | .relay_rss_bytes / .relay_bundles | round) B",
  ($phase.muster, $phase.redial | values
    | "\(.name): \(.reconnect | "p99 \(.p99_ms | round) ms, worst \(.max_ms | round), of \(.count)"), \(.reconnects_unfinished) unfinished; delayed with two custodians up \(.delayed_with_two_custodians_up.max_ms | round) at most; accept p99 \(.accept.p99_ms | round); driver lag p99 \(.driver_lag.p99_ms | round); cores: relays \(.relay_cpu | tenths), devices \(.driver_cpu | tenths)"),
  (select($phase.purge) |
    "accept p99: \(purge_cost(.accept))",
    "live delivery p99: \(purge_cost(.live_delivery))",
    "relays' disk: \([.usage[].relay_disk_bytes] | max | mb) MB at most; \(sample_before("purge").relay_disk_bytes | mb) before the purge, \($phase.purge.relay_disk_bytes_at_end | mb) a minute on"),
  "importing \(.grants) grants: \(.setup.import_grants_s | tenths) s; oldest checkpoint in set-up \([.usage[] | select(.at < $phase.fill.started_at).checkpoint_age_ms_max] | max // "?") ms",
  "a full relay's start, its bytes for one more bundle, and its purge: see bench/full-relay",
  "seconds: \($seconds) in all; set-up \(.setup | add | round), \(.phases | map("\(.name) \(.seconds | round)") | join(", ")), check \(.check_s | tenths)"
