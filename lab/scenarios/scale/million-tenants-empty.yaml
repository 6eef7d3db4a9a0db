about: >
  A gate starts with an empty disk, among a million tenants of which 120,000 call. For what an idle tenant costs,
  play it again with `tenants: 120k` and the same keys, and divide the difference in gate_memory by 880,000.
duration: 90s
cluster: {gates: 3, large: 1}

data: {keys: 4M, tenants: 1M, active: 120k, rules: 250, plans: [25, 100, 1k, 10k, 100k, 1M], price_list: true}
traffic:
  - {rate: 120k}
changes: {rate: 50}

faults:
  - {at: 30s, do: wipe, target: us-east/gate-2, for: 2s}

bars:
  - recovery <= 15s
  - stale_up = 0
