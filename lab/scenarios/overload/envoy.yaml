about: >
  One gate with one core is asked over envoy. The rate climbs until it finds the gate's best, and then goes to over twice and
  five times that, with rests between. The rates suit a core that decides about 80k calls a second. Fit them to another with --scale.
duration: 40s
cluster: {cores: 1}
clients: {protocol: envoy, stay: true}

data: {keys: 1M, tenants: 10k, rules: 25k, sessions: 10k, limited: 0}
traffic:
  - {for: 3s, rate: 24k, regions: {us-east: 1}}
  - {for: 3s, rate: 40k}
  - {for: 3s, rate: 56k}
  - {for: 3s, rate: 68k}
  - {for: 3s, rate: 80k}
  - {for: 3s, rate: 96k}
  - {for: 3s, rate: 24k}
  - {for: 5s, rate: 200k}
  - {for: 5s, rate: 24k}
  - {for: 5s, rate: 496k}
  - {rate: 24k}

bars:
  - stale = 0
  - us-east.offered@21s..26s >= 2
  - us-east.kept@21s..26s >= 80%
  - us-east.decided_p99@21s..26s < 50ms
  - us-east.shed_p99@21s..26s < 50ms
  - us-east.unanswered@21s..26s = 0
  - us-east.late@27s..30s < 0.1%
  - us-east.p99@27s..30s < 50ms
  - us-east.offered@31s..36s >= 5
  - us-east.kept@31s..36s >= 80%
  - us-east.decided_p99@31s..36s < 50ms
  - us-east.shed_p99@31s..36s < 50ms
  - us-east.unanswered@31s..36s = 0
  - us-east.late@37s..40s < 0.1%
  - us-east.p99@37s..40s < 50ms
