about: One gate is sent forged JWTs from many addresses, as fast as eight streams can.
duration: 15s
cluster: {cores: 2}
clients: {stay: true}
traffic: [{rate: 500}]
flood: forged-tokens
bars: [stale = 0, revocation_enforced <= 2s]
