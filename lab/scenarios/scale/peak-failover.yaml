about: >
  The traffic of ten-million-cold. At its peak the busiest region loses its machines and its disks, and all of its calls go to
  us-west, which needs the gates for both loads. A minute later it returns empty, and gets them all back as soon as it is ready.
duration: 3m
warm_up: 20s

data: {keys: 40M, tenants: 120k, rules: 300k, sessions: 5M, plans: [25, 100, 1k, 10k, 100k, 1M]}
traffic:
  - {rate: 10M, sessions: 5500}
shape:
  home: 90%
  homes: {us-east: 15, us-west: 7, eu-west: 7, ap-south: 3, ap-east: 3}
changes: {rate: 50}
faults:
  - {at: 30s, do: kill, target: us-east, for: 60s}
  - {at: 31s, do: wipe, target: us-east, for: 59s}
  - {at: 32s, do: damage, target: us-east, for: 58s}   # so its gates start from nothing too

bars:
  - stale_elsewhere = 0
  - us-west.p99@40s..90s < 20ms
  - first_time@40s..90s >= 99.9%
  - recovery <= 30s
  - us-east.p99@130s.. < 20ms      # 10 s after the latest that the calls may return
  - first_time@130s.. >= 99.9%
