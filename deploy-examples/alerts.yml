# Prometheus rules, for a scrape job whose name starts with exactmerge. Give each cluster a job of its own.
# A node without a quorum reports the cluster as it last knew it, so the rules on the cluster ask only ready nodes.
groups:
  - name: exactmerge
    rules:
      - alert: ExactmergeNoNodeReady
        expr: max by (job) (up{job=~"exactmerge.*"}) unless on (job) exactmerge_ready == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No node is ready, or none can be scraped. Each node's /ready says why.
      - alert: ExactmergeNodeDown
        expr: up{job=~"exactmerge.*"} == 0 or exactmerge_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} cannot be scraped, or is not part of a working quorum.
      - alert: ExactmergeNodeMissing
        expr: min by (job) (exactmerge_nodes{state="down"} and on (job, instance) exactmerge_ready == 1) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The cluster counts a node as down. Bring it back, or run `exactmerge nodes forget`.
      - alert: ExactmergeLedgerMemberDown
        expr: max by (job, member) (exactmerge_ledger_member_up) == 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: Ledger member {{ $labels.member }} does not vote. `exactmerge status` says why.
      - alert: ExactmergeRoundLate
        expr: min by (job, model) (exactmerge_model_round_overdue_seconds and on (job, instance) exactmerge_ready == 1) > 300
        labels: {severity: warning}
        annotations:
          summary: The next version of {{ $labels.model }} is over 5 minutes late. `exactmerge status` says what it waits for.
      - alert: ExactmergeRoundStalled
        expr: min by (job, model) (exactmerge_model_round_stalled and on (job, instance) exactmerge_ready == 1) == 1
        for: 5m
        labels: {severity: info}
        annotations:
          summary: The round of {{ $labels.model }} is paused, lacks sites, or waits for an admin.
      - alert: ExactmergeSiteFlagged
        expr: max by (job, model) (exactmerge_model_sites_flagged and on (job, instance) exactmerge_ready == 1) > 0
        labels: {severity: info}
        annotations:
          summary: An upload to {{ $labels.model }} stands apart or is a copy. See `exactmerge round report`.
      - alert: ExactmergeModelMetricsMissing
        expr: >-
          max by (job) (exactmerge_model_figures_failed) == 1
          or (max by (job) (exactmerge_models) > 0 unless on (job) exactmerge_model_figures_failed)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Some rounds are not watched. Give Prometheus a token; if it has one, see the nodes' logs.
      - alert: ExactmergeBlobsShortOfCopies
        expr: min by (job) (exactmerge_blobs_short_of_copies and on (job, instance) exactmerge_ready == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Repair is behind, or has too few nodes or too little disk.
      - alert: ExactmergeBlobsUnreachable
        expr: >-
          min by (job) (exactmerge_blobs_unreachable and on (job, instance) exactmerge_ready == 1) > 0
          or max by (job) (exactmerge_model_uploads_lost and on (job, instance) exactmerge_ready == 1) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Some data has no copy on a live node. Keep the disks of the nodes that are down.
      - alert: ExactmergeDiskNearlyFull
        expr: exactmerge_disk_free_bytes <= 0.1 * (exactmerge_disk_free_bytes + exactmerge_disk_used_bytes)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} has under a tenth of its room left, so uploads will soon have to wait.
      - alert: ExactmergeBackupOld
        expr: time() - max by (job) (exactmerge_backup_timestamp_seconds) > 25 * 3600 and on (job) exactmerge_models > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: This cluster has had no whole backup for over a day, or none yet.
      - alert: ExactmergeCertificateExpiring
        expr: exactmerge_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 14 days.
