# Prometheus rules. Give each cluster one scrape job, which covers all its regions.
# Servers come and go all day, so none of these fires on one server's death.
groups:
  - name: theseus
    rules:
      # One server that is cut off sees every shard as lost, so most must agree.
      - alert: TheseusMajorityLost
        expr: quantile by (job) (0.5, theseus_shards_lost) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no majority, and refuse reads and writes."
          runbook: docs/runbook.md#a-lost-majority

      - alert: TheseusCatchUpBlocked
        expr: theseus_copies_awaiting_members > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} can't vote in {{ $value }} shards until a member returns. 'theseus status' names it, and says what ends the wait."
          runbook: docs/runbook.md#a-rebooted-server-waits

      - alert: TheseusServerCutOff
        expr: theseus_shards_lost > 0 unless on (job) quantile by (job) (0.5, theseus_shards_lost) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't reach majorities that most servers can."
          runbook: docs/runbook.md#a-dark-region

      - alert: TheseusRegionDark
        expr: >-
          max by (job, peer_region) (theseus_servers{state="dead",peer_region!=""}) > 0
          unless max by (job, peer_region) (theseus_servers{state=~"live|leaving"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server of region {{ $labels.peer_region }} is up."
          runbook: docs/runbook.md#a-dark-region

      - alert: TheseusDeadServerKeepsSeats
        expr: max by (job) (theseus_silent_member_seconds) > 15
        labels: {severity: critical}
        annotations:
          summary: "A server has been silent for {{ $value }} s, and no stand-in has its seats."
          runbook: docs/runbook.md#a-dead-server

      - alert: TheseusShortOfCopies
        expr: quantile by (job) (0.5, theseus_shards_degraded) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards are short of a copy, and repair is not mending it."
          runbook: docs/runbook.md#repair-or-a-drain-is-stuck

      - alert: TheseusCannotLoseARegion
        expr: quantile by (job) (0.5, theseus_shards_region_exposed) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards would not survive the loss of a region."
          runbook: docs/runbook.md#a-dead-server

      - alert: TheseusCannotLoseAZone
        expr: quantile by (job) (0.5, theseus_shards_zone_exposed) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards would not survive the loss of a zone."
          runbook: docs/runbook.md#a-lost-zone

      # Each side of a cut finds the other's homes dark, so most must agree.
      - alert: TheseusHomeDark
        expr: quantile by (job, space, home) (0.5, theseus_space_home_dark * theseus_space_shards_lost) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Space {{ $labels.space }} is unavailable, because its home {{ $labels.home }} is dark."
          runbook: docs/runbook.md#a-home-is-dark

      - alert: TheseusSpaceAwayFromHome
        expr: quantile by (job, space, home) (0.5, theseus_space_shards_away) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards of space {{ $labels.space }} have no majority in {{ $labels.home }}, so their calls cross regions."
          runbook: docs/runbook.md#a-space-is-away-from-home

      - alert: TheseusServerSick
        expr: max by (job, server, peer_region, reason) (theseus_sick_servers) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} in region {{ $labels.peer_region }} is sick: {{ $labels.reason }}."
          runbook: docs/runbook.md#a-sick-server

      - alert: TheseusRegionSlow
        expr: max by (job) (theseus_region_slow) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A region is so slow that its clients are sent to the others."
          runbook: docs/runbook.md#a-slow-region

      - alert: TheseusBackgroundWorkStarved
        expr: theseus_background_wait_seconds > 5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no room for its {{ $labels.class }} background work."
          runbook: docs/runbook.md#repair-or-a-drain-is-stuck

      - alert: TheseusDrainStuck
        expr: >-
          theseus_state{state="leaving"} == 1
          and on (job, instance) theseus_copies > 0
          and on (job, instance) delta(theseus_copies[2m]) >= 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is draining, and nobody is taking its shards."
          runbook: docs/runbook.md#repair-or-a-drain-is-stuck

      - alert: TheseusServerWaiting
        expr: theseus_state{state="waiting"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hasn't joined a cluster."
          runbook: docs/runbook.md#a-server-wont-start-or-join

      - alert: TheseusUnseen
        expr: absent(theseus_info)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No server is being scraped, so no other alert can fire."
          runbook: docs/runbook.md#a-server-wont-start-or-join

      - alert: TheseusOperationsFailing
        expr: >-
          sum by (job) (rate(theseus_request_duration_seconds_count{outcome!="ok"}[5m]))
          / sum by (job) (rate(theseus_request_duration_seconds_count[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of operations are failing."
          runbook: docs/runbook.md#overload

      # Reads are left out, as those of watches wait on purpose.
      - alert: TheseusWritesSlow
        expr: >-
          histogram_quantile(0.99, sum by (job, le) (rate(theseus_request_duration_seconds_bucket{op="put",outcome="ok"}[5m])))
          > 4 * max by (job) (theseus_peer_rtt_seconds) + 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One write in a hundred takes over four of the longest round trips."
          runbook: docs/runbook.md#overload

      - alert: TheseusOverloaded
        expr: rate(theseus_refused_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is turning operations away."
          runbook: docs/runbook.md#overload

      # It must have room to take over a neighbour's shards.
      - alert: TheseusDiskFilling
        expr: theseus_disk_free_bytes < theseus_disk_bytes or theseus_disk_free_bytes < 2^30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B free."
          runbook: docs/runbook.md#a-full-disk

      - alert: TheseusNearlyFull
        expr: theseus_fullness_ratio >= 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of its room ({{ $labels.resource }}), and at 100% refuses growth."
          runbook: docs/runbook.md#a-full-disk

      - alert: TheseusSetAsideDiskAwaitsRoom
        expr: theseus_set_aside_awaits_room > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} waits for room beside a set-aside disk, and its shards may be short of a copy."
          runbook: docs/runbook.md#a-full-disk

      - alert: TheseusWatchesNearlyFull
        expr: theseus_watches_fullness_ratio >= 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of its room for watches, and at 100% refuses new ones."
          runbook: docs/runbook.md#overload

      - alert: TheseusDiskSlow
        expr: rate(theseus_disk_sync_seconds_total[5m]) / rate(theseus_disk_syncs_total[5m]) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A sync on {{ $labels.instance }} takes {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#overload

      - alert: TheseusExpiryLate
        expr: max_over_time(theseus_expiry_overdue_seconds[2m]) > 30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has objects that should have expired {{ $value | humanizeDuration }} ago."
          runbook: docs/runbook.md#deletes-are-piling-up

      # Up to 64 stay in each copy for good.
      - alert: TheseusTombstonesPilingUp
        expr: theseus_tombstones > 100000 + 64 * theseus_copies and rate(theseus_tombstones_dropped_total[5m]) < deriv(theseus_tombstones[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} collects fewer than half of its new tombstones."
          runbook: docs/runbook.md#deletes-are-piling-up

      - alert: TheseusClockWrong
        expr: abs(theseus_clock_error_seconds) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from the cluster's."
          runbook: docs/runbook.md#a-wrong-clock

      - alert: TheseusTimeInDoubt
        expr: theseus_clock_in_doubt > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} doubts the time, and refuses objects with a time to live."
          runbook: docs/runbook.md#the-time-is-in-doubt

      - alert: TheseusFarCopyBehind
        expr: max by (job, space) (theseus_far_copy_lag_seconds) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The latest writes of space {{ $labels.space }} are only in its home, and would be lost with it."
          runbook: docs/runbook.md#a-far-copy-is-behind

      - alert: TheseusCertificateExpiring
        expr: min by (job) (theseus_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The servers' certificate expires within 30 days."
          runbook: docs/runbook.md#the-certificate-is-expiring

      # These two are for daily backups: change the 26 hours if yours are rarer. This one needs the node
      # exporter's textfile collector, and 'theseus backup --metrics-file'.
      - alert: TheseusBackupsStopped
        expr: time() - theseus_backup_success_timestamp_seconds > 26 * 3600
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No backup from {{ $labels.instance }} has succeeded for over a day."
          runbook: docs/runbook.md#backups-have-stopped

      # This one needs kube-state-metrics. The chart's CronJob is NAME-backup, beside the Service NAME-peers.
      - alert: TheseusScheduledBackupsStopped
        expr: >-
          time() - max by (job, namespace, cronjob) (kube_cronjob_status_last_successful_time or kube_cronjob_created) > 26 * 3600
          and on (namespace, cronjob) label_replace(kube_service_info, "cronjob", "$1-backup", "service", "(.+)-peers")
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No run of {{ $labels.cronjob }} has succeeded for over a day."
          runbook: docs/runbook.md#backups-have-stopped
