about: One gate of four is killed, and later stopped cleanly. Each time it starts from its disk, while the others take 100,000 calls a second each.
duration: 100s
cluster: {gates: 4, large: 1}

data: {keys: 40M, tenants: 120k, rules: 300k, sessions: 5M, plans: [25, 100, 1k, 10k, 100k, 1M], price_list: true}
traffic:
  - {rate: 800k, sessions: 5500, regions: {us-east: 4, us-west: 1, eu-west: 1, ap-south: 1, ap-east: 1}}
changes: {rate: 50}

faults:
  - {at: 55s, do: kill, target: us-east/gate-3, for: 2s}
  - {at: 75s, do: stop, target: us-east/gate-3, for: 5s}

bars:
  - recovery <= 3s
  - stale_up = 0
