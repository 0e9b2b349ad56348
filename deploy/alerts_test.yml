# promtool test rules alerts_test.yml
# For each alert, something that must fire it and something like that which must not.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'theseus_shards_lost{job="c",instance="s"}', values: 4x60}
      - {series: 'theseus_shards_lost{job="c",instance="t"}', values: 4x60}
    alert_rule_test:
      - alertname: TheseusMajorityLost
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, severity: critical}
            exp_annotations: {summary: "4 shards have no majority, and refuse reads and writes.", runbook: "docs/runbook.md#a-lost-majority"}
  - interval: 1m
    input_series:
      - {series: 'theseus_shards_lost{job="c",instance="s"}', values: 2048x60}
      - {series: 'theseus_shards_lost{job="c",instance="t"}', values: 0x60}
      - {series: 'theseus_shards_lost{job="c",instance="u"}', values: 0x60}
    alert_rule_test: [{alertname: TheseusMajorityLost, eval_time: 20m}]

  - interval: 1m
    input_series:
      - {series: 'theseus_shards_lost{job="c",instance="s"}', values: 2048x60}
      - {series: 'theseus_shards_lost{job="c",instance="t"}', values: 0x60}
      - {series: 'theseus_shards_lost{job="c",instance="u"}', values: 0x60}
    alert_rule_test:
      - alertname: TheseusServerCutOff
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, instance: s, severity: warning}
            exp_annotations: {summary: "s can't reach majorities that most servers can.", runbook: "docs/runbook.md#a-dark-region"}
  - interval: 1m
    input_series:
      - {series: 'theseus_shards_lost{job="c",instance="s"}', values: 4x60}
      - {series: 'theseus_shards_lost{job="c",instance="t"}', values: 4x60}
    alert_rule_test: [{alertname: TheseusServerCutOff, eval_time: 20m}]

  - interval: 1m
    input_series:
      - {series: 'theseus_servers{job="c",instance="s",peer_region="b",state="dead"}', values: 2x60}
      - {series: 'theseus_servers{job="c",instance="s",peer_region="b",state="live"}', values: 0x60}
    alert_rule_test:
      - alertname: TheseusRegionDark
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, peer_region: b, severity: critical}
            exp_annotations: {summary: "No server of region b is up.", runbook: "docs/runbook.md#a-dark-region"}
  - interval: 1m
    input_series:
      - {series: 'theseus_servers{job="c",instance="s",peer_region="b",state="dead"}', values: 2x60}
      - {series: 'theseus_servers{job="c",instance="s",peer_region="b",state="live"}', values: 1x60}
    alert_rule_test: [{alertname: TheseusRegionDark, eval_time: 20m}]

  - interval: 1m
    input_series:
      - {series: 'theseus_shards_region_exposed{job="c",instance="s"}', values: 0x5 12x2 0x10 12x20}
    alert_rule_test:
      - {alertname: TheseusCannotLoseARegion, eval_time: 8m}
      - alertname: TheseusCannotLoseARegion
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: c, severity: warning}
            exp_annotations: {summary: "12 shards would not survive the loss of a region.", runbook: "docs/runbook.md#a-dead-server"}

  - interval: 1m
    input_series:
      - {series: 'theseus_silent_member_seconds{job="c",instance="s"}', values: 0 2 0 40 100}
    alert_rule_test:
      - {alertname: TheseusDeadServerKeepsSeats, eval_time: 1m}
      - alertname: TheseusDeadServerKeepsSeats
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: c, severity: critical}
            exp_annotations: {summary: "A server has been silent for 40 s, and no stand-in has its seats.", runbook: "docs/runbook.md#a-dead-server"}

  - interval: 1m
    input_series:
      - {series: 'theseus_shards_zone_exposed{job="c",instance="s"}', values: 0x5 7x2 0x10 7x20}
    alert_rule_test:
      - {alertname: TheseusCannotLoseAZone, eval_time: 8m}
      - alertname: TheseusCannotLoseAZone
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: c, severity: warning}
            exp_annotations: {summary: "7 shards would not survive the loss of a zone.", runbook: "docs/runbook.md#a-lost-zone"}

  - interval: 1m
    input_series:
      - {series: 'theseus_space_home_dark{job="c",instance="s",space="p",home="a"}', values: 0x5 1x5 0x20}
      - {series: 'theseus_space_shards_lost{job="c",instance="s",space="p",home="a"}', values: 2x5 8x5 0x20}
      - {series: 'theseus_space_shards_away{job="c",instance="s",space="p",home="a"}', values: 0x11 3x20}
    alert_rule_test:
      - {alertname: TheseusHomeDark, eval_time: 4m}
      - alertname: TheseusHomeDark
        eval_time: 9m
        exp_alerts:
          - exp_labels: {job: c, space: p, home: a, severity: critical}
            exp_annotations: {summary: "Space p is unavailable, because its home a is dark.", runbook: "docs/runbook.md#a-home-is-dark"}
      - {alertname: TheseusSpaceAwayFromHome, eval_time: 15m}
      - alertname: TheseusSpaceAwayFromHome
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: c, space: p, home: a, severity: warning}
            exp_annotations: {summary: "3 shards of space p have no majority in a, so their calls cross regions.", runbook: "docs/runbook.md#a-space-is-away-from-home"}

  - interval: 1m
    input_series:
      - {series: 'theseus_sick_servers{job="c",instance="s",server="1f",peer_region="b",reason="slow disk"}', values: _x5 1 stale _x10 1x10}
      - {series: 'theseus_sick_servers{job="c",instance="t",server="1f",peer_region="b",reason="slow disk"}', values: _x17 1x10}
    alert_rule_test:
      - {alertname: TheseusServerSick, eval_time: 8m}
      - alertname: TheseusServerSick
        eval_time: 22m
        exp_alerts:
          - exp_labels: {job: c, server: 1f, peer_region: b, reason: slow disk, severity: warning}
            exp_annotations: {summary: "Server 1f in region b is sick: slow disk.", runbook: "docs/runbook.md#a-sick-server"}

  - interval: 1m
    input_series:
      - {series: 'theseus_region_slow{job="c",instance="s"}', values: 0x5 1 0x10 1x10}
    alert_rule_test:
      - {alertname: TheseusRegionSlow, eval_time: 8m}
      - alertname: TheseusRegionSlow
        eval_time: 22m
        exp_alerts:
          - exp_labels: {job: c, severity: warning}
            exp_annotations: {summary: "A region is so slow that its clients are sent to the others.", runbook: "docs/runbook.md#a-slow-region"}

  - interval: 1m
    input_series:
      - {series: 'theseus_background_wait_seconds{job="c",instance="s",class="routine"}', values: 0x5 9x2 0x10 9x20}
    alert_rule_test:
      - {alertname: TheseusBackgroundWorkStarved, eval_time: 8m}
      - alertname: TheseusBackgroundWorkStarved
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: c, instance: s, class: routine, severity: warning}
            exp_annotations: {summary: "s has no room for its routine background work.", runbook: "docs/runbook.md#repair-or-a-drain-is-stuck"}

  - interval: 1m
    input_series:
      - {series: 'theseus_shards_degraded{job="c",instance="s"}', values: 96x60}
    alert_rule_test:
      - alertname: TheseusShortOfCopies
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, severity: warning}
            exp_annotations: {summary: "96 shards are short of a copy, and repair is not mending it.", runbook: "docs/runbook.md#repair-or-a-drain-is-stuck"}
  - interval: 1m
    input_series:
      - {series: 'theseus_shards_degraded{job="c",instance="s"}', values: 0x15 96x5 0x40}
    alert_rule_test: [{alertname: TheseusShortOfCopies, eval_time: 20m}]

  - interval: 1m
    input_series:
      - {series: 'theseus_state{job="c",instance="s",state="leaving"}', values: 1x60}
      - {series: 'theseus_copies{job="c",instance="s"}', values: 96x60}
    alert_rule_test:
      - alertname: TheseusDrainStuck
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, instance: s, state: leaving, severity: warning}
            exp_annotations: {summary: "s is draining, and nobody is taking its shards.", runbook: "docs/runbook.md#repair-or-a-drain-is-stuck"}
  - interval: 1m
    input_series:
      - {series: 'theseus_state{job="c",instance="s",state="leaving"}', values: 1x60}
      - {series: 'theseus_copies{job="c",instance="s"}', values: 96-1x60}
    alert_rule_test: [{alertname: TheseusDrainStuck, eval_time: 20m}]

  - interval: 1m
    input_series:
      - {series: 'theseus_state{job="c",instance="s",state="waiting"}', values: 1x60}
    alert_rule_test:
      - alertname: TheseusServerWaiting
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, instance: s, state: waiting, severity: warning}
            exp_annotations: {summary: "s hasn't joined a cluster.", runbook: "docs/runbook.md#a-server-wont-start-or-join"}
  - interval: 1m
    input_series:
      - {series: 'theseus_state{job="c",instance="s",state="waiting"}', values: 0x18 1 1 0x40}
    alert_rule_test: [{alertname: TheseusServerWaiting, eval_time: 20m}]

  - interval: 1m
    input_series:
      - {series: 'theseus_info{job="c",instance="s"}', values: 1x5 stale}
    alert_rule_test:
      - alertname: TheseusUnseen
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No server is being scraped, so no other alert can fire.", runbook: "docs/runbook.md#a-server-wont-start-or-join"}
  - interval: 1m
    input_series:
      - {series: 'theseus_info{job="c",instance="s"}', values: 1x60}
    alert_rule_test: [{alertname: TheseusUnseen, eval_time: 20m}]

  - interval: 1m
    input_series:
      - {series: 'theseus_request_duration_seconds_count{job="c",instance="s",outcome="ok"}', values: 0+90x60}
      - {series: 'theseus_request_duration_seconds_count{job="c",instance="s",outcome="unknown"}', values: 0+10x60}
    alert_rule_test:
      - alertname: TheseusOperationsFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, severity: critical}
            exp_annotations: {summary: "10% of operations are failing.", runbook: "docs/runbook.md#overload"}
  - interval: 1m
    input_series:
      - {series: 'theseus_request_duration_seconds_count{job="c",instance="s",outcome="ok"}', values: 0+9000x60}
      - {series: 'theseus_request_duration_seconds_count{job="c",instance="s",outcome="unknown"}', values: 0+10x60}
    alert_rule_test: [{alertname: TheseusOperationsFailing, eval_time: 20m}]

  - interval: 1m
    input_series:
      - {series: 'theseus_peer_rtt_seconds{job="c",instance="s"}', values: 0.12x60}
      - {series: 'theseus_request_duration_seconds_bucket{job="c",instance="s",op="put",outcome="ok",le="0.2"}', values: 0+90x60}
      - {series: 'theseus_request_duration_seconds_bucket{job="c",instance="s",op="put",outcome="ok",le="2"}', values: 0+100x60}
      - {series: 'theseus_request_duration_seconds_bucket{job="c",instance="s",op="put",outcome="ok",le="+Inf"}', values: 0+100x60}
    alert_rule_test:
      - alertname: TheseusWritesSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, severity: warning}
            exp_annotations: {summary: "One write in a hundred takes over four of the longest round trips.", runbook: "docs/runbook.md#overload"}
  - interval: 1m
    input_series:
      - {series: 'theseus_peer_rtt_seconds{job="c",instance="s"}', values: 0.12x60}
      - {series: 'theseus_request_duration_seconds_bucket{job="c",instance="s",op="put",outcome="ok",le="0.2"}', values: 0+100x60}
      - {series: 'theseus_request_duration_seconds_bucket{job="c",instance="s",op="put",outcome="ok",le="2"}', values: 0+100x60}
      - {series: 'theseus_request_duration_seconds_bucket{job="c",instance="s",op="put",outcome="ok",le="+Inf"}', values: 0+100x60}
    alert_rule_test: [{alertname: TheseusWritesSlow, eval_time: 20m}]

  - interval: 1m
    input_series:
      - {series: 'theseus_refused_total{job="c",instance="s"}', values: 0+600x60}
    alert_rule_test:
      - alertname: TheseusOverloaded
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, instance: s, severity: warning}
            exp_annotations: {summary: "s is turning operations away.", runbook: "docs/runbook.md#overload"}
  - interval: 1m
    input_series:
      - {series: 'theseus_refused_total{job="c",instance="s"}', values: 0x17 5000x40}
    alert_rule_test: [{alertname: TheseusOverloaded, eval_time: 20m}]

  - interval: 1m
    input_series:
      - {series: 'theseus_disk_free_bytes{job="c",instance="s"}', values: 2147483648x60}
      - {series: 'theseus_disk_bytes{job="c",instance="s"}', values: 3000000000x60}
    alert_rule_test:
      - alertname: TheseusDiskFilling
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, instance: s, severity: warning}
            exp_annotations: {summary: "s has 2GiB free.", runbook: "docs/runbook.md#a-full-disk"}
  - interval: 1m
    input_series:
      - {series: 'theseus_disk_free_bytes{job="c",instance="s"}', values: 9000000000x60}
      - {series: 'theseus_disk_bytes{job="c",instance="s"}', values: 3000000000x60}
    alert_rule_test: [{alertname: TheseusDiskFilling, eval_time: 20m}]

  - interval: 1m
    input_series:
      - {series: 'theseus_disk_sync_seconds_total{job="c",instance="s"}', values: 0+25x60}
      - {series: 'theseus_disk_syncs_total{job="c",instance="s"}', values: 0+100x60}
    alert_rule_test:
      - alertname: TheseusDiskSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, instance: s, severity: warning}
            exp_annotations: {summary: "A sync on s takes 250ms.", runbook: "docs/runbook.md#overload"}
  - interval: 1m
    input_series:
      - {series: 'theseus_disk_sync_seconds_total{job="c",instance="s"}', values: 0+1x60}
      - {series: 'theseus_disk_syncs_total{job="c",instance="s"}', values: 0+1000x60}
    alert_rule_test: [{alertname: TheseusDiskSlow, eval_time: 20m}]

  - interval: 1m
    input_series:
      - {series: 'theseus_certificate_expiry_timestamp_seconds{job="c",instance="s"}', values: 864000x60}
    alert_rule_test:
      - alertname: TheseusCertificateExpiring
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, severity: warning}
            exp_annotations: {summary: "The servers' certificate expires within 30 days.", runbook: "docs/runbook.md#the-certificate-is-expiring"}
  - interval: 1m
    input_series:
      - {series: 'theseus_certificate_expiry_timestamp_seconds{job="c",instance="s"}', values: 8640000x60}
    alert_rule_test: [{alertname: TheseusCertificateExpiring, eval_time: 20m}]

  - interval: 1m
    input_series:
      - {series: 'theseus_watches_fullness_ratio{job="c",instance="s"}', values: 0.9x60}
      - {series: 'theseus_watches_fullness_ratio{job="c",instance="t"}', values: 0.5x60}
    alert_rule_test:
      - alertname: TheseusWatchesNearlyFull
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: c, instance: s, severity: warning}
            exp_annotations: {summary: "s has used 90% of its room for watches, and at 100% refuses new ones.", runbook: "docs/runbook.md#overload"}

  - interval: 1m
    input_series:
      - {series: 'theseus_fullness_ratio{job="c",instance="s",resource="names"}', values: 0.85x60}
      - {series: 'theseus_fullness_ratio{job="c",instance="s",resource="disk"}', values: 0.5x60}
    alert_rule_test:
      - alertname: TheseusNearlyFull
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: c, instance: s, resource: names, severity: warning}
            exp_annotations: {summary: "s has used 85% of its room (names), and at 100% refuses growth.", runbook: "docs/runbook.md#a-full-disk"}

  - interval: 1m
    input_series:
      - {series: 'theseus_clock_error_seconds{job="c",instance="s"}', values: -30x60}
      - {series: 'theseus_clock_error_seconds{job="c",instance="t"}', values: 0.2x60}
    alert_rule_test:
      - alertname: TheseusClockWrong
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, instance: s, severity: warning}
            exp_annotations: {summary: "The clock of s is 30s from the cluster's.", runbook: "docs/runbook.md#a-wrong-clock"}

  - interval: 1m
    input_series:
      - {series: 'theseus_clock_in_doubt{job="c",instance="s"}', values: 1x60}
      - {series: 'theseus_clock_in_doubt{job="c",instance="t"}', values: 0x60}
    alert_rule_test:
      - alertname: TheseusTimeInDoubt
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, instance: s, severity: critical}
            exp_annotations: {summary: "s doubts the time, and refuses objects with a time to live.", runbook: "docs/runbook.md#the-time-is-in-doubt"}

  - interval: 1m
    input_series:
      - {series: 'theseus_far_copy_lag_seconds{job="c",instance="s",space="plaza"}', values: 0+60x60}
      - {series: 'theseus_far_copy_lag_seconds{job="c",instance="t",space="plaza"}', values: 0+60x60}
      - {series: 'theseus_far_copy_lag_seconds{job="c",instance="t",space="park"}', values: 0.04x60}
    alert_rule_test:
      - alertname: TheseusFarCopyBehind
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: c, space: plaza, severity: warning}
            exp_annotations: {summary: "The latest writes of space plaza are only in its home, and would be lost with it.", runbook: "docs/runbook.md#a-far-copy-is-behind"}

  - interval: 1m
    input_series:
      - {series: 'theseus_expiry_overdue_seconds{job="c",instance="s"}', values: 40x60}
      - {series: 'theseus_expiry_overdue_seconds{job="c",instance="t"}', values: 0.3x60}
    alert_rule_test:
      - alertname: TheseusExpiryLate
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, instance: s, severity: warning}
            exp_annotations: {summary: "s has objects that should have expired 40s ago.", runbook: "docs/runbook.md#deletes-are-piling-up"}

  - interval: 1m
    input_series:
      - {series: 'theseus_copies{job="c",instance="s"}', values: 100x60}
      - {series: 'theseus_tombstones{job="c",instance="s"}', values: 0+60000x60}
      - {series: 'theseus_tombstones_dropped_total{job="c",instance="s"}', values: 0x60}
      - {series: 'theseus_copies{job="c",instance="t"}', values: 100x60}
      - {series: 'theseus_tombstones{job="c",instance="t"}', values: 200000x60}
      - {series: 'theseus_tombstones_dropped_total{job="c",instance="t"}', values: 0+600000x60}
    alert_rule_test:
      - alertname: TheseusTombstonesPilingUp
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, instance: s, severity: warning}
            exp_annotations: {summary: "s collects fewer than half of its new tombstones.", runbook: "docs/runbook.md#deletes-are-piling-up"}

  - interval: 1m
    input_series:
      - {series: 'theseus_copies_awaiting_members{job="c",instance="s"}', values: 4x60}
    alert_rule_test:
      - alertname: TheseusCatchUpBlocked
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, instance: s, severity: critical}
            exp_annotations:
              summary: "s can't vote in 4 shards until a member returns. 'theseus status' names it, and says what ends the wait."
              runbook: docs/runbook.md#a-rebooted-server-waits
  - interval: 1m
    input_series:
      - {series: 'theseus_copies_awaiting_members{job="c",instance="s"}', values: 0x19 4 0x40}
    alert_rule_test: [{alertname: TheseusCatchUpBlocked, eval_time: 20m}]

  - interval: 5m
    input_series:
      - {series: 'theseus_backup_success_timestamp_seconds{job="n",instance="stopped"}', values: 0x330}
      - {series: 'theseus_backup_success_timestamp_seconds{job="n",instance="daily"}', values: 0x288 86400x42}
      - {series: 'kube_service_info{job="k",namespace="n",service="stopped-peers"}', values: 1x330}
      - {series: 'kube_service_info{job="k",namespace="n",service="never-peers"}', values: 1x330}
      - {series: 'kube_service_info{job="k",namespace="n",service="daily-peers"}', values: 1x330}
      - {series: 'kube_cronjob_created{job="k",namespace="n",cronjob="stopped-backup"}', values: 0x330}
      - {series: 'kube_cronjob_created{job="k",namespace="n",cronjob="never-backup"}', values: 0x330}
      - {series: 'kube_cronjob_created{job="k",namespace="n",cronjob="daily-backup"}', values: 0x330}
      - {series: 'kube_cronjob_created{job="k",namespace="n",cronjob="not-ours-backup"}', values: 0x330}
      - {series: 'kube_cronjob_status_last_successful_time{job="k",namespace="n",cronjob="stopped-backup"}', values: 60x330}
      - {series: 'kube_cronjob_status_last_successful_time{job="k",namespace="n",cronjob="daily-backup"}', values: 60x288 86400x42}
    alert_rule_test:
      - {alertname: TheseusBackupsStopped, eval_time: 25h}
      - {alertname: TheseusScheduledBackupsStopped, eval_time: 25h}
      - alertname: TheseusBackupsStopped
        eval_time: 27h
        exp_alerts:
          - exp_labels: {job: "n", instance: stopped, severity: critical}
            exp_annotations: {summary: "No backup from stopped has succeeded for over a day.", runbook: "docs/runbook.md#backups-have-stopped"}
      - alertname: TheseusScheduledBackupsStopped
        eval_time: 27h
        exp_alerts:
          - exp_labels: {job: k, namespace: "n", cronjob: stopped-backup, severity: critical}
            exp_annotations: {summary: "No run of stopped-backup has succeeded for over a day.", runbook: "docs/runbook.md#backups-have-stopped"}
          - exp_labels: {job: k, namespace: "n", cronjob: never-backup, severity: critical}
            exp_annotations: {summary: "No run of never-backup has succeeded for over a day.", runbook: "docs/runbook.md#backups-have-stopped"}

  - interval: 1m
    input_series:
      - {series: 'theseus_set_aside_awaits_room{job="c",instance="s"}', values: 1x60}
    alert_rule_test:
      - alertname: TheseusSetAsideDiskAwaitsRoom
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: c, instance: s, severity: critical}
            exp_annotations: {summary: "s waits for room beside a set-aside disk, and its shards may be short of a copy.", runbook: "docs/runbook.md#a-full-disk"}
  - interval: 1m
    input_series:
      - {series: 'theseus_set_aside_awaits_room{job="c",instance="s"}', values: 0x14 1x4 0x40}
    alert_rule_test: [{alertname: TheseusSetAsideDiskAwaitsRoom, eval_time: 19m}]
