# Prometheus alert rules for one Postern network. docs/status.md says how to load them.
groups:
  - name: postern-authority
    rules:
      - alert: PosternNodeDown
        expr: up{job=~"postern.*"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer, or its loop is stuck. Read its log."
      - alert: PosternAuthorityRestoring
        expr: max(postern_authority_problem{code="restoring"}) == 1
        for: 15s
        labels: { severity: page }
        annotations:
          summary: >-
            The authority was restored, and delivers nothing until it has heard every relay and has the latest signing key.
            `postern status` names what it waits for. `postern authority resume --root-key FILE` ends the wait if most relays are up.
      - alert: PosternAuthorityWaits
        expr: max by (code) (postern_authority_problem{code=~"blackout|restored|restriction_held_up"}) == 1
        for: 15s
        labels: { severity: page }
        annotations:
          summary: >-
            The authority delivers nothing until a relay returns or an operator acts ({{ $labels.code }}).
            `postern status` names the relays, the revocation to repeat, or the command that starts deliveries after a restore.
      - alert: PosternNoCheckpoints
        expr: (sum(changes(postern_authority_checkpoint[1m])) or vector(0)) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The authority signs no checkpoints, so all releases wait. Run `postern status`."
      - alert: PosternMessagesNotAccepted
        expr: min(postern_authority_accepting) < 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Some or all messages are not accepted. `postern status` gives the cause and the next step."
      - alert: PosternMessagesNotDelivered
        expr: min(postern_authority_delivering) < 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Some or all messages are late or not delivered. `postern status` gives the cause and the next step."
      - alert: PosternNoSpareFailure
        expr: min(postern_authority_spare_failures) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "One more failure would hold messages up. `postern status` says what is down."
      - alert: PosternCloneSeen
        expr: max by (code) (postern_authority_problem{code=~"relay_cloned|device_cloned"}) == 1
        labels: { severity: page }
        annotations:
          summary: "One key is in use in two places ({{ $labels.code }}). `postern status` names it."
      - alert: PosternProblem
        expr: max by (code) (postern_authority_problem{code!~"relay_cloned|device_cloned|restoring|restored|blackout|restriction_held_up"}) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "`postern status` has shown {{ $labels.code }} for five minutes, and gives the next step."
      - alert: PosternKeyExpiring
        expr: max(postern_authority_note{code="key_expiring"}) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "An operator's key is about to end, and with it any job that uses it, such as the backups. `postern status` names it."
      - alert: PosternRevocationPending
        expr: max(postern_authority_revocation_committed) < max(postern_authority_revocation offset 30s)
        labels: { severity: page }
        annotations:
          summary: "A revocation has been pending for 30 s. Run `postern revocation status N`."
      - alert: PosternAuthorityNodeNotVoting
        expr: postern_authority_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} fails its {{ $labels.check }} check. Its /readyz says why."
      - alert: PosternPartitionsShort
        expr: max(postern_authority_partitions_short and postern_authority_leading == 1) > 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} partitions have fewer than three copies. Run `postern status`."
      - alert: PosternTimeInDoubt
        expr: max(postern_authority_time_in_doubt) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The authority's wall clocks have stepped, and nothing is deleted until an operator confirms the time."
      - alert: PosternAuthorityDiskFull
        expr: postern_authority_disk_full == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} lives on its log's reserve, and exits once that is spent. Free space."
      - alert: PosternAuthorityDiskDamaged
        expr: postern_authority_damaged_files_total > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has found damaged files since it started. Check its disk."
  - name: postern-relays
    rules:
      - alert: PosternRelayNotReleasing
        expr: postern_relay_ready{check="releasing"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} releases nothing. Its /readyz says why."
      - alert: PosternRelayDiskFull
        expr: postern_relay_disk_full == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses new bundles. Free space, or add a relay to its zone."
      - alert: PosternRelayNotAccepting
        expr: postern_relay_ready{check="accepting"} == 0 unless ignoring(check) postern_relay_disk_full == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} takes no new bundles. Its /readyz says why."
      - alert: PosternRelaySaturated
        expr: avg_over_time(postern_relay_ready{check="keeping_up"}[2m]) < 0.5
        labels: { severity: page }
        annotations:
          summary: "Phones wait their turn for the disk of {{ $labels.instance }}. Do not restart it; give it a faster disk, or add a relay to its zone."
      - alert: PosternRelayTurnsLong
        expr: postern_relay_longest_turn_seconds > 1
        labels: { severity: warning }
        annotations:
          summary: "One turn of {{ $labels.instance }} took {{ $value }} s. Its machine may be short of CPU or memory. At 9 s a relay is killed."
      - alert: PosternWakesFailing
        expr: rate(postern_relay_wake_failures_total[5m]) > rate(postern_relay_wake_calls_total[5m]) / 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Most calls of {{ $labels.instance }} to the wake webhook fail, so sleeping phones do not hear of their mail. Its log says why."
      - alert: PosternCertificateUnusable
        expr: postern_relay_certificate_unusable > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} has expired or cannot be loaded, so the app cannot connect there, at the latest after a restart. Its log says why."
      - alert: PosternRelayDetoured
        expr: postern_relay_detoured > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches the authority only through another relay. Check the route and the firewall between them."
      - alert: PosternRelayCutFromPeers
        expr: postern_relay_peers_unreachable > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach {{ $value }} fellow custodians."
      - alert: PosternRelayRestarting
        expr: changes(postern_relay_start_seconds[15m]) >= 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps restarting. Its log says how each worker ended."
      - alert: PosternRelayDiskDamaged
        expr: postern_relay_damaged_total > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has found damaged records since it started. Peers repair them; check its disk."
