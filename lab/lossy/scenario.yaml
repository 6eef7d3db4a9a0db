about: The log carries what it does at full size, and there are few calls, since they cross no lossy link.
duration: 90s

data: {keys: 5k, tenants: 200, rules: 200, sessions: 100}
traffic:
  - {rate: 2000, sessions: 5500}
changes: {rate: 50}

bars:
  - stale = 0
