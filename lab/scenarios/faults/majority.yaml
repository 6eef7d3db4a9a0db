about: Three regions are lost at once, then all five. Everyone must refuse, and then carry on with nothing lost.
duration: 110s                  # stopping every node takes up to 10 s, and the last recovery needs its 10 s too
clients: {stay: true}
traffic: [{rate: 1k, sessions: 10}]
changes: {rate: 10}
tenants:
  - {name: greedy, limits: [{limit: 1000, window: 10s}], traffic: [{rate: 200}]}
faults:
  - {at: 3s, do: cut, target: us-east, for: 5s}
  - {at: 3s, do: cut, target: us-west, for: 5s}
  - {at: 3s, do: cut, target: eu-west, for: 5s}
  - {at: 16s, do: pause, target: eu-west, for: 5s}
  - {at: 16s, do: pause, target: ap-south, for: 5s}
  - {at: 16s, do: pause, target: ap-east, for: 5s}
  - {at: 29s, do: kill, target: us-west, for: 5s}
  - {at: 29s, do: kill, target: eu-west, for: 5s}
  - {at: 29s, do: kill, target: ap-south, for: 5s}
  # Five to nothing, and then everything at once.
  - {at: 45s, do: cut, target: all, for: 5s}
  - {at: 58s, do: pause, target: all, for: 5s}
  - {at: 70s, do: kill, target: all, for: 1s}
  - {at: 85s, do: stop, target: all, for: 3s}
bars: [recovery < 10s]
