# docs/referee.md gives the action for each alert.
groups:
  - name: keyforge
    rules:
      - alert: KeyforgeNoLeader
        expr: sum(keyforge_referee_leader) < 1 or absent(keyforge_referee_leader)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No referee replica leads"}
      - alert: KeyforgeNodeNotReady
        expr: keyforge_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A node cannot serve"}
      - alert: KeyforgeDiskLow
        expr: keyforge_referee_disk_low == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A replica's free disk space is below the watermark"}
      - alert: KeyforgeSessionsAborted
        expr: sum(increase(keyforge_referee_sessions_aborted_total[10m])) > 10
        for: 0s
        labels: {severity: warning}
        annotations: {summary: "Sessions end without a key"}
      - alert: KeyforgeOperatorEjected
        expr: max(keyforge_ledger_verdicts_total) > max(keyforge_ledger_verdicts_total offset 1h)
        for: 0s
        labels: {severity: warning}
        annotations: {summary: "An operator was ejected in the last hour"}
      - alert: KeyforgeKeysEndangered
        expr: keyforge_referee_endangered_keys > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Keys stay below the repair margin"}
      - alert: KeyforgeKeysStranded
        expr: keyforge_referee_stranded_keys > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Keys have fewer holders than the threshold"}
