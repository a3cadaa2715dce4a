# Replace the webhook with your pager, chat or mail receiver. See docs/runbooks.md.
route:
  receiver: on-call
  group_by: [alertname]
  group_wait: 30s
  group_interval: 5m
  repeat_interval: 24h
  routes:
    - matchers: ['severity="critical"']
      repeat_interval: 1h
receivers:
  - name: on-call
    webhook_configs:
      - url: http://127.0.0.1:9095/
