# promtool test rules packaging/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: a healthy network with a stream of revocations raises nothing
    interval: 10s
    input_series:
      - { series: 'postern_authority_checkpoint{instance="a"}', values: 0+20x30 }
      - { series: 'postern_authority_revocation{instance="a"}', values: 1+1x30 }
      - { series: 'postern_authority_revocation_committed{instance="a"}', values: 0+1x30 }
      - { series: 'postern_relay_ready{instance="r",check="releasing"}', values: 1+0x30 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 4m, exp_samples: [] }
  - name: a restored authority that waits pages before anything else
    interval: 10s
    input_series:
      - { series: 'postern_authority_checkpoint{instance="a"}', values: 7+0x30 }
      - { series: 'postern_authority_problem{instance="a",code="restoring"}', values: 1+0x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25s
        exp_samples:
          - { labels: '{alertname="PosternAuthorityRestoring"}', value: 1 }
  - name: an authority that waits after a blackout, or for a repeat, pages for each
    interval: 10s
    input_series:
      - { series: 'postern_authority_checkpoint{instance="a"}', values: 7+0x30 }
      - { series: 'postern_authority_problem{instance="a",code="blackout"}', values: 1+0x30 }
      - { series: 'postern_authority_problem{instance="a",code="restriction_held_up"}', values: 1+0x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25s
        exp_samples:
          - { labels: '{alertname="PosternAuthorityWaits"}', value: 2 }
  - name: a stalled authority pages for itself, the revocation and the relay
    interval: 10s
    input_series:
      - { series: 'postern_authority_checkpoint{instance="a"}', values: 7+0x30 }
      - { series: 'postern_authority_revocation{instance="a"}', values: 2+0x30 }
      - { series: 'postern_authority_revocation_committed{instance="a"}', values: 1+0x30 }
      - { series: 'postern_relay_ready{instance="r",check="releasing"}', values: 0+0x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="PosternNoCheckpoints"}', value: 1 }
          - { labels: '{alertname="PosternRevocationPending"}', value: 1 }
          - { labels: '{alertname="PosternRelayNotReleasing"}', value: 1 }
  - name: a failing webhook and a long turn warn, and a few failed calls do not
    interval: 10s
    input_series:
      - { series: 'postern_authority_checkpoint{instance="a"}', values: 0+20x60 }
      - { series: 'postern_relay_wake_calls_total{instance="r"}', values: 0+10x60 }
      - { series: 'postern_relay_wake_failures_total{instance="r"}', values: 0+10x60 }
      - { series: 'postern_relay_longest_turn_seconds{instance="r"}', values: 3+0x60 }
      - { series: 'postern_relay_wake_calls_total{instance="s"}', values: 0+10x60 }
      - { series: 'postern_relay_wake_failures_total{instance="s"}', values: 0+1x60 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="PosternWakesFailing",instance="r"}', value: 1 }
          - { labels: '{alertname="PosternRelayTurnsLong",instance="r"}', value: 1 }
  - name: a moment of saturation raises nothing, and a lasting one pages
    interval: 10s
    input_series:
      - { series: 'postern_authority_checkpoint{instance="a"}', values: 0+20x60 }
      - { series: 'postern_relay_ready{instance="r",check="keeping_up"}', values: 1+0x20 0+0x2 1+0x20 0+0x15 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 4m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="PosternRelaySaturated"}', value: 1 }
  - name: the diagnosis warns of a dead authority node, and pages only once delivery suffers
    interval: 10s
    input_series:
      - { series: 'postern_authority_checkpoint{instance="a"}', values: 0+20x60 }
      - { series: 'postern_authority_accepting{instance="a"}', values: 1+0x60 }
      - { series: 'postern_authority_delivering{instance="a"}', values: 1+0x40 0.5+0x19 }
      - { series: 'postern_authority_spare_failures{instance="a"}', values: 0+0x60 }
      - { series: 'postern_authority_problem{instance="a",code="authority_node_silent"}', values: 1+0x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="PosternNoSpareFailure"}', value: 1 }
          - { labels: '{alertname="PosternProblem"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="PosternMessagesNotDelivered"}', value: 1 }
