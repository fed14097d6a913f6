# Example Prometheus rules. Scrape /metrics on every node with the job name "fedpace".
groups:
  - name: fedpace
    rules:
      - alert: FedpaceNotProgressing
        expr: fedpace_problem{code=~"no_quorum|etcd_waiting|publication_stalled|disk_full|data_lost|certificate_expired"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: {{ $labels.code }}; see docs/guides/runbooks.md"
      - alert: FedpaceNodeDown
        expr: up{job="fedpace"} == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is down; without a spare node, a second voter's failure stops the service"
      - alert: FedpaceNeedsAttention
        expr: fedpace_problem{code!~"no_quorum|etcd_waiting|publication_stalled|disk_full|data_lost|certificate_expired"} == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }}: {{ $labels.code }}; see docs/guides/runbooks.md"
      - alert: FedpaceUpdatesRejected
        expr: >
          sum by (instance) (rate(fedpace_updates_total{outcome!="applied"}[30m]))
          > 0.05 * sum by (instance) (rate(fedpace_updates_total[30m]))
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Over 5% of acknowledged updates are rejected; `fedpace status` has the reasons"
      - alert: FedpaceNoNewVersion
        expr: min by (job, model) (fedpace_version_age_seconds) > 7200
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.model }} has had no version for two hours; check that the fleet reaches the nodes"
      - alert: FedpaceSlowCommits
        expr: histogram_quantile(0.99, rate(fedpace_segment_commit_seconds_bucket[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} takes over 1 s to acknowledge; check disks and network"
      - alert: FedpaceStarvedOfCpu
        expr: rate(fedpace_cpu_wait_seconds_total[5m]) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} mostly waits for a core; add cores, or raise CPUWeight"
      - alert: FedpaceCertificateExpiresThisWeek
        # FedpaceNeedsAttention reports it from 30 days before. Afterwards no scrape succeeds.
        expr: fedpace_certificate_remaining_seconds < 7 * 86400
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }}: renew the {{ $labels.certificate }} certificate"
