# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy cluster raises no alert through a failover, a burst, a restart and an old proof
    interval: 1m
    input_series:
      - { series: 'up{job="lace",instance="a"}', values: 1x70 0 1x60 }
      - { series: 'up{job="lace",instance="b"}', values: 1x130 }
      - { series: 'lace_ready{job="lace",instance="a"}', values: 1x70 0 0 1x60 }
      - { series: 'lace_ready{job="lace",instance="b"}', values: 1x70 0 1x60 }
      - { series: 'lace_quorum{job="lace",instance="a"}', values: 1x70 0 0 1x60 }
      - { series: 'lace_quorum{job="lace",instance="b"}', values: 1x70 0 1x60 }
      - { series: 'lace_peer_lag_blocks{job="lace",instance="a",peer="p"}', values: 900x70 90000 900x60 }
      - { series: 'lace_links{job="lace",instance="a",kind="primary"}', values: 0x130 }
      - { series: 'lace_links{job="lace",instance="b",kind="standby"}', values: 1x130 }
      - { series: 'lace_evidence_proofs{job="lace",instance="a"}', values: 1x65 0 1x65 }
      - { series: 'lace_certificate_expiry_timestamp_seconds{job="lace",instance="a"}', values: 3000000x130 }
      - { series: 'lace_disk_available_bytes{job="lace",instance="a"}', values: 100000-1x130 }
      - { series: 'lace_disk_available_bytes{job="lace",instance="b"}', values: 1000+1x130 }
      - { series: 'lace_storage_failures_total{job="lace",instance="a"}', values: 0x130 }
      - { series: 'lace_signing_alarm{job="lace",instance="a"}', values: 0x130 }
      - { series: 'lace_damaged_ranges{job="lace",instance="a"}', values: 0x70 1 0x60 }
      - { series: 'lace_pending_content_repairs{job="lace",instance="a"}', values: 0x130 }
    promql_expr_test:
      - { expr: 'max_over_time(ALERTS{alertstate="firing"}[68m])', eval_time: 130m, exp_samples: [] }
      - expr: ALERTS{alertstate="firing"} # The proof is new in the first hour of monitoring.
        eval_time: 30m
        exp_samples: [{ labels: 'ALERTS{alertname="LaceEquivocation",alertstate="firing",job="lace",severity="critical"}', value: 1 }]

  - name: each failure raises its alert
    interval: 1m
    input_series:
      - { series: 'up{job="lace",instance="a"}', values: 1x90 }
      - { series: 'up{job="lace",instance="c"}', values: 0x90 }
      - { series: 'lace_ready{job="lace",instance="a"}', values: 0x90 }
      - { series: 'lace_quorum{job="lace",instance="a"}', values: 0x90 }
      - { series: 'lace_peer_lag_blocks{job="lace",instance="a",peer="p"}', values: 50000x90 }
      - { series: 'lace_links{job="lace",instance="a",kind="sibling"}', values: 1x90 }
      - { series: 'lace_links{job="lace",instance="a",kind="primary"}', values: 0x90 }
      - { series: 'lace_evidence_proofs{job="lace",instance="a"}', values: 1x80 2x10 }
      - { series: 'lace_allowance_used_ratio{job="lace",instance="a",sponsor="x"}', values: 1x90 }
      - { series: 'lace_allowance_used_ratio{job="lace",instance="a",sponsor="y"}', values: 0.1x90 }
      - { series: 'lace_withheld_heads{job="lace",instance="a"}', values: 3x90 }
      - { series: 'lace_quota_used_ratio{job="lace",instance="a",creator="x"}', values: 1x90 }
      - { series: 'lace_quota_used_ratio{job="lace",instance="a",creator="y"}', values: 0.5x90 }
      - { series: 'lace_own_quota_used_ratio{job="lace",instance="a"}', values: 0.5x90 }
      - { series: 'lace_barred{job="lace",instance="a"}', values: 1x90 }
      - { series: 'lace_removable_signing_keys{job="lace",instance="a"}', values: 1x90 }
      - { series: 'lace_certificate_expiry_timestamp_seconds{job="lace",instance="a",certificate="api"}', values: 1728000x90 }
      - { series: 'lace_certificate_expiry_timestamp_seconds{job="lace",instance="a",certificate="mesh"}', values: 86400x90 }
      - { series: 'lace_disk_available_bytes{job="lace",instance="a"}', values: 14490-1x90 }
      - { series: 'lace_disk_available_bytes{job="lace",instance="b"}', values: 1530-1x90 }
      - { series: 'lace_storage_failures_total{job="lace",instance="a"}', values: 0x85 1x5 }
      - { series: 'lace_signing_alarm{job="lace",instance="a"}', values: 1x90 }
      - { series: 'lace_damaged_ranges{job="lace",instance="a"}', values: 0x90 }
      - { series: 'lace_pending_content_repairs{job="lace",instance="a"}', values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="LaceNodeDown",severity="warning"}', value: 1 }
          - { labels: '{alertname="LaceNodeNotReady",severity="warning"}', value: 1 }
          - { labels: '{alertname="LaceQuorumLost",severity="critical"}', value: 1 }
          - { labels: '{alertname="LaceNoNodeReady",severity="critical"}', value: 1 }
          - { labels: '{alertname="LacePeerLag",severity="warning"}', value: 1 }
          - { labels: '{alertname="LaceNoPeers",severity="critical"}', value: 1 }
          - { labels: '{alertname="LaceEquivocation",severity="critical"}', value: 1 }
          - { labels: '{alertname="LaceForkImport",severity="critical"}', value: 1 }
          - { labels: '{alertname="LaceWithheldHeads",severity="critical"}', value: 1 }
          - { labels: '{alertname="LaceMemberNearQuota",severity="warning"}', value: 1 }
          - { labels: '{alertname="LaceOwnQuota",severity="warning"}', value: 1 }
          - { labels: '{alertname="LaceOwnQuota",severity="critical"}', value: 1 }
          - { labels: '{alertname="LaceBarred",severity="critical"}', value: 1 }
          - { labels: '{alertname="LaceRetiredKeyPresent",severity="warning"}', value: 1 }
          - { labels: '{alertname="LaceCertificateExpiresSoon",severity="warning"}', value: 2 }
          - { labels: '{alertname="LaceCertificateExpiresSoon",severity="critical"}', value: 1 }
          - { labels: '{alertname="LaceDiskFillsSoon",severity="warning"}', value: 2 }
          - { labels: '{alertname="LaceDiskFillsSoon",severity="critical"}', value: 1 }
          - { labels: '{alertname="LaceStorageFailure",severity="critical"}', value: 1 }
          - { labels: '{alertname="LaceSigningStopped",severity="critical"}', value: 1 }
          - { labels: '{alertname="LaceCorruptionNotRepaired",severity="warning"}', value: 1 }
      - expr: round(instance:lace_disk_left:days)
        eval_time: 90m
        exp_samples:
          - { labels: '{job="lace",instance="a"}', value: 10 }
          - { labels: '{job="lace",instance="b"}', value: 1 }

  - name: a backup that keeps ageing raises an alert, and that of an idle cluster does not
    interval: 1m
    input_series:
      - { series: 'lace_backup_age_seconds{job="lace",instance="a"}', values: 0+60x10 }
      - { series: 'lace_backup_age_seconds{job="lace",instance="b"}', values: 22x10 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing",instance!=""})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LaceBackupIsOld",instance="a"}', value: 1 }

  - name: an inbox key that stays overdue raises an alert, and one that an outage has delayed does not
    interval: 1m
    input_series:
      - { series: 'lace_inbox_key_overdue_seconds{job="lace",instance="a"}', values: 3600+60x10 }
      - { series: 'lace_inbox_key_overdue_seconds{job="lace",instance="b"}', values: 0x8 9000 0 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing",instance!=""})
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="LaceInboxKeyOverdue",instance="a"}', value: 1 }

  - name: stamps that stop raise an alert, and an election does not
    interval: 1m
    input_series:
      - { series: 'lace_stamp_delay_seconds{job="lace",instance="a"}', values: 0+60x5 }
      - { series: 'lace_stamp_delay_seconds{job="lace",instance="b"}', values: 0 0 0 40 0 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing",instance!=""})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="LaceStampsAreLate",instance="a"}', value: 1 }

  - name: a site that stays away raises an alert, and a restart does not
    interval: 1m
    input_series:
      - { series: 'lace_site_away{job="lace",instance="a"}', values: 1x10 }
      - { series: 'lace_site_away{job="lace",instance="b"}', values: 0x9 1 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing",instance!=""})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LaceSiteAway",instance="a"}', value: 1 }

  - name: discarded data raises an alert until it is destroyed
    interval: 1m
    input_series:
      - { series: 'lace_discarded_data{job="lace",instance="a"}', values: 1x10 }
      - { series: 'lace_discarded_data{job="lace",instance="b"}', values: 1x3 0x7 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing",instance!=""})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LaceDiscardedData",instance="a"}', value: 1 }

  - name: a disk that has been full for hours raises its alerts
    interval: 1m
    input_series:
      - { series: 'lace_disk_full{job="lace",instance="a"}', values: 1x420 }
      - { series: 'lace_disk_full{job="lace",instance="b"}', values: 0x420 }
      - { series: 'lace_stall_seconds{job="lace",instance="a",cause="ingest_paused"}', values: 0+60x420 }
      - { series: 'lace_stall_seconds{job="lace",instance="b",cause="fetch"}', values: 10x420 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing",instance!=""})
        eval_time: 7h
        exp_samples:
          - { labels: '{alertname="LaceDiskFull",instance="a"}', value: 1 }
          - { labels: '{alertname="LaceNodeStalled",instance="a"}', value: 1 }

  - name: committed blocks that no node publishes are critical, unless the member is barred
    interval: 1m
    input_series:
      - { series: 'lace_own_committed_sequence{job="lace",instance="a"}', values: 100+100x9 1000x20 }
      - { series: 'lace_own_published_sequence{job="lace",instance="a"}', values: 90+100x9 990x20 }
      - { series: 'lace_own_committed_sequence{job="lace",instance="b"}', values: 100+100x9 1000x20 }
      - { series: 'lace_own_published_sequence{job="lace",instance="b"}', values: 5x30 }
      - { series: 'lace_barred{job="lace",instance="a"}', values: 0x20 1x9 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="LacePublicationStalled",alertstate="firing"})', eval_time: 9m, exp_samples: [] }
      - expr: count(ALERTS{alertname="LacePublicationStalled",alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: "{}", value: 1 }]
      - { expr: 'count(ALERTS{alertname="LacePublicationStalled"})', eval_time: 25m, exp_samples: [] }

  - name: a failed archive raises a warning
    interval: 1m
    input_series:
      - { series: 'lace_archive_failed{job="lace",instance="a"}', values: 1x5 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="LaceArchiveFailed",alertstate="firing"})
        eval_time: 4m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: only lasting version mismatches fire
    interval: 1m
    input_series:
      - { series: 'lace_version_mismatches_total{job="lace",instance="a"}', values: 0+60x15 }
      - { series: 'lace_version_mismatches_total{job="lace",instance="b"}', values: 0 1x14 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="LaceIncompatibleRelease",alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a revoked governor is critical until its key is removed
    interval: 1m
    input_series:
      - { series: 'lace_revoked_governors{job="lace",instance="a"}', values: 1x5 0x5 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="LaceRevokedGovernor",alertstate="firing"})
        eval_time: 4m
        exp_samples: [{ labels: "{}", value: 1 }]
      - { expr: 'count(ALERTS{alertname="LaceRevokedGovernor"})', eval_time: 10m, exp_samples: [] }

  - name: an amendment that loses its effect raises a warning for a day
    interval: 1h
    input_series:
      - { series: 'lace_void_amendments{job="lace",instance="a"}', values: 1x3 2x40 }
      - { series: 'lace_void_amendments{job="lace",instance="b"}', values: 1x44 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="LaceVoidAmendment",alertstate="firing"})
        eval_time: 5h
        exp_samples: [{ labels: "{}", value: 1 }]
      - { expr: 'count(ALERTS{alertname="LaceVoidAmendment"})', eval_time: 30h, exp_samples: [] }

  - name: an amendment that loses its effect while another regains it raises the alert
    interval: 1h
    input_series:
      - { series: 'lace_void_amendments{job="lace",instance="a"}', values: 1x44 }
      - { series: 'lace_lost_amendments_total{job="lace",instance="a"}', values: 0x3 1x40 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="LaceVoidAmendment",alertstate="firing"})
        eval_time: 5h
        exp_samples: [{ labels: "{}", value: 1 }]
      - { expr: 'count(ALERTS{alertname="LaceVoidAmendment"})', eval_time: 30h, exp_samples: [] }

  - name: the loss of all nodes is critical, also after their targets are removed
    interval: 1m
    input_series:
      - { series: 'up{job="lace",instance="a"}', values: 1x5 0x5 }
      - { series: 'up{job="lace",instance="b"}', values: 1x5 0x5 }
    promql_expr_test:
      - expr: ALERTS{severity="critical",alertstate="firing"}
        eval_time: 10m
        exp_samples: &all_down
          - { labels: 'ALERTS{alertname="LaceAllNodesDown",alertstate="firing",job="lace",severity="critical"}', value: 1 }
      - { expr: 'ALERTS{severity="critical",alertstate="firing"}', eval_time: 30m, exp_samples: *all_down }

  - name: a dead node raises an alert after its target is removed, and a short restart does not
    interval: 1m
    input_series:
      - { series: 'up{job="lace",instance="a"}', values: 1x20 }
      - { series: 'lace_links{job="lace",instance="a",kind="sibling"}', values: 2x3 1 2x4 1x10 }
    promql_expr_test:
      - { expr: 'max_over_time(ALERTS{alertstate="firing"}[9m])', eval_time: 9m, exp_samples: [] }
      - expr: ALERTS{alertstate="firing"}
        eval_time: 12m
        exp_samples: [{ labels: 'ALERTS{alertname="LaceSiblingMissing",alertstate="firing",job="lace",severity="warning"}', value: 1 }]

  - name: a failed reload raises an alert until one succeeds
    interval: 1m
    input_series:
      - { series: 'lace_reload_failed{job="lace",instance="a"}', values: 1x5 0x5 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="LaceReloadFailed",alertstate="firing"})
        eval_time: 3m
        exp_samples: [{ labels: "{}", value: 1 }]
      - { expr: 'count(ALERTS{alertname="LaceReloadFailed"})', eval_time: 8m, exp_samples: [] }

  - name: hanging disks raise a critical alert, although the nodes still know a leader
    interval: 1m
    input_series:
      - { series: 'up{job="lace",instance="a"}', values: 1x10 }
      - { series: 'lace_quorum{job="lace",instance="a"}', values: 1x10 }
      - { series: 'lace_ready{job="lace",instance="a"}', values: 1x3 0x6 }
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples: [{ labels: 'ALERTS{alertname="LaceNoNodeReady",alertstate="firing",job="lace",severity="critical"}', value: 1 }]

  - name: a recurring slowdown raises its alert, and a single one does not
    interval: 15s
    input_series:
      - { series: 'lace_slowdown{job="lace",instance="a"}', values: 0x80 }
      - { series: 'lace_slowdown{job="lace",instance="a",cause="pause",subject="own/1"}', values: 1 stale 1 stale 1 stale 1 stale 1 stale 1 stale 1 stale 1 stale 1x64 }
      - { series: 'lace_slowdown{job="lace",instance="a",cause="disk",subject="own/2"}', values: 1 1 stale }
      - { series: 'lace_slowdown{job="lace",instance="a",cause="silent_node",subject="own/2"}', values: 1x80 }
      - { series: 'lace_slowdown{job="lace",instance="a",cause="peer_link",subject="far"}', values: 1x80 }
      - { series: 'lace_stage_duration_seconds_bucket{job="lace",instance="a",stage="append",le="0.128"}', values: 0+95x80 }
      - { series: 'lace_stage_duration_seconds_bucket{job="lace",instance="a",stage="append",le="1.024"}', values: 0+100x80 }
      - { series: 'lace_stage_duration_seconds_bucket{job="lace",instance="a",stage="append",le="+Inf"}', values: 0+100x80 }
    promql_expr_test:
      - expr: count by (alertname, subject) (max_over_time(ALERTS{alertname=~"LaceSlow.*|LaceAppend.*",alertstate="firing"}[5m]))
        eval_time: 4m
        exp_samples: [{ labels: '{alertname="LaceSlow",subject="own/1"}', value: 1 }]
      - expr: count by (alertname, subject) (ALERTS{alertname=~"LaceSlow.*|LaceAppend.*",alertstate="firing"})
        eval_time: 19m
        exp_samples:
          - { labels: '{alertname="LaceSlow",subject="own/1"}', value: 1 }
          - { labels: '{alertname="LaceSlowPeer",subject="far"}', value: 1 }
          - { labels: '{alertname="LaceAppendLatency"}', value: 1 }
