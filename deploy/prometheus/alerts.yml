# Rules for one Keyforge cluster whose nodes are scraped as the job "keyforge". See docs/runbooks.md.
groups:
  - name: keyforge
    rules:
      # Every replica exports the ledger's totals, and one that catches up counts from zero. Their
      # maximum therefore replaces increase(), which would report the catch-up as new events.
      - record: keyforge:ledger_verdicts:max
        expr: max(keyforge_ledger_verdicts_total)
      - record: keyforge:ledger_unanimous_sessions:max
        expr: max(keyforge_ledger_unanimous_sessions_total)
      - record: keyforge:ledger_disputed_sessions:max
        expr: max(keyforge_ledger_disputed_sessions_total)

      - alert: KeyforgeNoLeader
        expr: absent(keyforge_referee_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No referee replica leads, so no key can be created or read
          runbook: docs/runbooks.md#keyforgenoleader
      - alert: KeyforgeCannotIssue
        expr: max(keyforge_referee_can_issue) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The leader refuses to open sessions
          runbook: docs/runbooks.md#keyforgecannotissue
      - alert: KeyforgeTooFewWitnesses
        expr: max(keyforge_referee_required_witnesses - keyforge_referee_healthy_witnesses and keyforge_referee_leader == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The quorum of witnesses lacks {{ $value }}, so the referee acknowledges nothing"
          runbook: docs/runbooks.md#keyforgetoofewwitnesses
      - alert: KeyforgeBackupNotCovered
        expr: max(keyforge_referee_witnesses_beyond_backup) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} witnesses no longer hold the entries after the latest recorded backup"
          runbook: docs/runbooks.md#keyforgebackupnotcovered
      - alert: KeyforgeKeysBelowThreshold
        expr: max(keyforge_referee_keys_below_threshold) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} keys have fewer holders than the threshold"
          runbook: docs/runbooks.md#keyforgekeysbelowthreshold
      - alert: KeyforgeKeysCannotSign
        expr: max(keyforge_referee_keys_unavailable) > 0 or max(keyforge_referee_keys_unprovable) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "At least {{ $value }} keys cannot sign"
          runbook: docs/runbooks.md#keyforgekeyscannotsign
      - alert: KeyforgeNoCoordinator
        expr: max(keyforge_referee_coordinators_connected) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator is connected to the leader, so nothing can sign
          runbook: docs/runbooks.md#keyforgenocoordinator
      # Alertmanager notifies only of a new set of labels, so the labels of an event's alert change with each event.
      - alert: KeyforgeSpendingKeyPending
        expr: max by (tenant, sequence) (keyforge_referee_pending_enrollment) > 0
        labels: {severity: warning}
        annotations:
          summary: "Tenant {{ $labels.tenant }} has a pending spending key"
          runbook: docs/runbooks.md#keyforgespendingkeypending
      - alert: KeyforgeVaultsClosing
        expr: max by (tenant, requests) (keyforge_referee_tenant_closing_vaults) > 0
        labels: {severity: warning}
        annotations:
          summary: "Closing vaults of tenant {{ $labels.tenant }}: {{ $value }}"
          runbook: docs/runbooks.md#keyforgevaultsclosing
      - alert: KeyforgeDiskLow
        expr: keyforge_referee_disk_low == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Free disk space of the replica at {{ $labels.instance }} is below the watermark"
          runbook: docs/runbooks.md#keyforgedisklow
      - alert: KeyforgeArchiveBehind
        # The second smallest lag, so that one replica cannot silence the alert.
        expr: max(bottomk(2, keyforge_archive_lag_seconds)) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "No archive holds the records of the last {{ $value | humanizeDuration }}"
          runbook: docs/runbooks.md#keyforgearchivebehind
      - alert: KeyforgeNodeDown
        expr: up{job="keyforge"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The node at {{ $labels.instance }} does not answer"
          runbook: docs/runbooks.md#keyforgenodedown
      - alert: KeyforgeReplicaImpaired
        expr: keyforge_referee_impaired == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The replica at {{ $labels.instance }} has a slower disk, link or CPU than its peers, or a wrong clock"
          runbook: docs/runbooks.md#keyforgereplicaimpaired
      - alert: KeyforgeNodeNotReady
        expr: keyforge_ready == 0 unless on (instance) keyforge_operator_membership{state=~"ejected|retired"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The node at {{ $labels.instance }} runs but cannot serve"
          runbook: docs/runbooks.md#keyforgenodenotready
      - alert: KeyforgeOperatorsOffline
        expr: >
          max(keyforge_ledger_offline_operators / (keyforge_ledger_offline_operators + keyforge_ledger_online_operators)
          and keyforge_referee_leader == 1) >= 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the pool is offline"
          runbook: docs/runbooks.md#keyforgeoperatorsoffline
      - alert: KeyforgeWitnessMarginLow
        # Less than half of the witnesses beyond the quorum remain.
        expr: >
          min(keyforge_referee_healthy_witnesses
          < (keyforge_referee_witnesses + keyforge_referee_required_witnesses) / 2 and keyforge_referee_leader == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value }} witnesses store the ledger"
          runbook: docs/runbooks.md#keyforgewitnessmarginlow
      - alert: KeyforgeOperatorEjected
        expr: >
          (keyforge:ledger_verdicts:max - min_over_time(keyforge:ledger_verdicts:max[1h]) > 0)
          * on () group_left (verdict_count) count_values("verdict_count", keyforge:ledger_verdicts:max)
        labels: {severity: warning}
        annotations:
          summary: "Operators ejected in the last hour: {{ $value }}"
          runbook: docs/runbooks.md#keyforgeoperatorejected
      - alert: KeyforgeOperatorWarning
        expr: keyforge_operator_warnings > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The operator at {{ $labels.instance }} reports a warning"
          runbook: docs/runbooks.md#keyforgeoperatorwarning
      - alert: KeyforgeDisputesFrequent
        expr: >
          keyforge:ledger_disputed_sessions:max - min_over_time(keyforge:ledger_disputed_sessions:max[10m])
          > clamp_min((keyforge:ledger_unanimous_sessions:max - min_over_time(keyforge:ledger_unanimous_sessions:max[10m])) / 4, 2)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: More than a fifth of all sessions need a dispute
          runbook: docs/runbooks.md#keyforgedisputesfrequent
      - alert: KeyforgeSessionsAborted
        expr: sum(increase(keyforge_referee_sessions_aborted_total[10m])) > 3
        labels: {severity: warning}
        annotations:
          summary: Sessions end without a key
          runbook: docs/runbooks.md#keyforgesessionsaborted
      - alert: KeyforgeKeysBelowMargin
        expr: max(keyforge_referee_keys_below_margin) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} keys stay below the repair margin"
          runbook: docs/runbooks.md#keyforgekeysbelowmargin
      - alert: KeyforgeCallersRefused
        expr: sum by (limit) (increase(keyforge_api_refusals_total[10m])) > 20
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The API's limit {{ $labels.limit }} refuses callers"
          runbook: docs/runbooks.md#keyforgecallersrefused
      - alert: KeyforgeProblemPersists
        expr: max by (remedy) (keyforge_referee_problems{level=~"blocking|degraded"}) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "keyforge status has shown a problem for an hour: {{ $labels.remedy }}"
          runbook: docs/runbooks.md#keyforgeproblempersists
