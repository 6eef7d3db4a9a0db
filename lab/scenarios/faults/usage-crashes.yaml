about: Nodes crash, and keepers come back with empty and old disks. Usage may lose only a gate's last 15 s before its own crash, and counts nothing twice.
duration: 150s
check_usage: true
cluster: {gates: 2}
traffic: [{rate: 4k, sessions: 10}]
changes: {rate: 10}
tenants:
  - {name: greedy, limits: [{limit: 1000, window: 10s}], traffic: [{rate: 200}]}
faults:
  - {at: 10s, do: save, target: all}
  - {at: 20s, do: kill, target: us-east/gate-0, for: 1s}
  - {at: 100s, do: restore, target: us-east, for: 1s}
  - {at: 100s, do: wipe, target: eu-west, for: 1s}
  - {at: 112s, do: kill, target: ap-south, for: 5s}
  - {at: 112s, do: wipe, target: us-west, for: 1s}
  - {at: 124s, do: restore, target: ap-east, for: 1s}
