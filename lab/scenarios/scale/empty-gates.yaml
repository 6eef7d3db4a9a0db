about: >
  All forty gates of the busiest region lose their disks, and start again at once. They pass the snapshot to each other.
  Play it with a machine for each node. The keeper's log says how many bytes it sent each gate itself.
duration: 90s
cluster: {gates: 40, large: 1}

data: {keys: 40M, tenants: 120k, rules: 300k, sessions: 5M, plans: [25, 100, 1k, 10k, 100k, 1M], price_list: true}
traffic:
  - {rate: 200k, sessions: 5500}
changes: {rate: 50}

bars:
  - recovery <= 20s
  - stale_elsewhere = 0

faults:
  - {at: 30s, do: wipe, target: us-east/gate-0, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-1, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-2, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-3, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-4, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-5, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-6, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-7, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-8, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-9, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-10, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-11, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-12, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-13, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-14, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-15, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-16, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-17, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-18, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-19, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-20, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-21, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-22, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-23, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-24, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-25, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-26, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-27, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-28, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-29, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-30, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-31, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-32, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-33, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-34, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-35, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-36, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-37, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-38, for: 2s}
  - {at: 30s, do: wipe, target: us-east/gate-39, for: 2s}
