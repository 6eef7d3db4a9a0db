about: Merchants who send bursts within their limits, and never retry.
duration: 4m
align: 1m
cluster: {gates: 2}

data: {keys: 10k, tenants: 200, sessions: 1k, plans: [25, 100, 1k]}
traffic: [{rate: 1k, sessions: 10}]
changes: {rate: 5}

# Every limit below holds about 100 calls, so a number of calls is also a percentage. Each merchant then draws a size,
# by which all of its figures are multiplied. It sends one burst in each minute, so the span @60s..120s is its second burst.
tenants:
  # Fan-outs, from merchants whose home is declared.
  - {name: declared/second, count: 30, keys: 2, sizes_up_to: 10, declares_home: true, limits: &second [{limit: 100, window: 1s}], bursts: &fan-out [{at: 1s, every: 1m, within: 40s, least: 30, calls: 80, over: 100ms}]}
  - {name: declared/bucket, count: 30, keys: 2, sizes_up_to: 10, declares_home: true, limits: &bucket [{limit: 35, window: 1s, burst: 105}], bursts: *fan-out}
  - {name: declared/slow-bucket, count: 30, keys: 2, sizes_up_to: 10, declares_home: true, limits: &slow-bucket [{limit: 300, window: 1m, burst: 100}], bursts: *fan-out}
  - {name: declared/ten-seconds, count: 30, keys: 2, sizes_up_to: 40, declares_home: true, limits: &ten-seconds [{limit: 100, window: 10s}], bursts: *fan-out}
  - {name: declared/minute, count: 30, keys: 2, sizes_up_to: 40, declares_home: true, limits: &minute [{limit: 100, window: 1m}], bursts: *fan-out}
  - {name: declared/ten-minutes, count: 30, keys: 2, sizes_up_to: 40, declares_home: true, limits: &ten-minutes [{limit: 100, window: 10m}], bursts: &once [{at: 1s, within: 200s, least: 60, calls: 80, over: 100ms}]}
  - {name: declared/hour, count: 30, keys: 2, sizes_up_to: 40, declares_home: true, limits: &hour [{limit: 100, window: 1h}], bursts: *once}
  - {name: declared/day, count: 30, keys: 2, sizes_up_to: 40, declares_home: true, limits: &day [{limit: 100, window: 24h}], bursts: *once}

  # The same from newcomers, whose home has to be learnt.
  - {name: learnt/second, count: 30, keys: 2, sizes_up_to: 10, limits: *second, bursts: *fan-out}
  - {name: learnt/bucket, count: 30, keys: 2, sizes_up_to: 10, limits: *bucket, bursts: *fan-out}
  - {name: learnt/slow-bucket, count: 30, keys: 2, sizes_up_to: 10, limits: *slow-bucket, bursts: *fan-out}
  - {name: learnt/ten-seconds, count: 30, keys: 2, sizes_up_to: 40, limits: *ten-seconds, bursts: *fan-out}
  - {name: learnt/minute, count: 30, keys: 2, sizes_up_to: 40, limits: *minute, bursts: *fan-out}

  # Movers send their first burst to one region, and the rest to another.
  - {name: moved/second, count: 30, keys: 2, sizes_up_to: 10, shape: {moves_at: 1m}, limits: *second, bursts: *fan-out}
  - {name: moved/bucket, count: 30, keys: 2, sizes_up_to: 10, shape: {moves_at: 1m}, limits: *bucket, bursts: *fan-out}
  - {name: moved/slow-bucket, count: 30, keys: 2, sizes_up_to: 10, shape: {moves_at: 1m}, limits: *slow-bucket, bursts: *fan-out}
  - {name: moved/ten-seconds, count: 30, keys: 2, sizes_up_to: 40, shape: {moves_at: 1m}, limits: *ten-seconds, bursts: *fan-out}
  - {name: moved/minute, count: 30, keys: 2, sizes_up_to: 40, shape: {moves_at: 1m}, limits: *minute, bursts: *fan-out}

  # Newcomers whose limits have a wait. Each sends one burst, of up to a whole window or nine tenths of a bucket.
  - {name: waiting/second, count: 30, keys: 2, sizes_up_to: 10, limits: [{limit: 100, window: 1s, wait: 800ms}], bursts: &whole [{at: 1s, within: 200s, least: 60, calls: 100, over: 100ms}]}
  - {name: waiting/bucket, count: 30, keys: 2, sizes_up_to: 10, limits: [{limit: 35, window: 1s, burst: 112, wait: 800ms}], bursts: *whole}
  - {name: waiting/slow-bucket, count: 30, keys: 2, sizes_up_to: 10, limits: [{limit: 300, window: 1m, burst: 112, wait: 800ms}], bursts: *whole}
  - {name: waiting/ten-seconds, count: 30, keys: 2, sizes_up_to: 40, limits: [{limit: 100, window: 10s, wait: 800ms}], bursts: *whole}
  - {name: waiting/minute, count: 30, keys: 2, sizes_up_to: 40, limits: [{limit: 100, window: 1m, wait: 800ms}], bursts: *whole}
  - {name: waiting/ten-minutes, count: 30, keys: 2, sizes_up_to: 40, limits: [{limit: 100, window: 10m, wait: 800ms}], bursts: *whole}
  - {name: waiting/hour, count: 30, keys: 2, sizes_up_to: 40, limits: [{limit: 100, window: 1h, wait: 800ms}], bursts: *whole}
  - {name: waiting/day, count: 30, keys: 2, sizes_up_to: 40, limits: [{limit: 100, window: 24h, wait: 800ms}], bursts: *whole}

  # Jobs that all start on the minute.
  - {name: cron/second, count: 4, keys: 2, sizes_up_to: 10, declares_home: true, limits: *second, bursts: &cron [{at: 0s, every: 1m, within: 10ms, least: 30, calls: 80, over: 50ms}]}
  - {name: cron/bucket, count: 4, keys: 2, sizes_up_to: 10, declares_home: true, limits: *bucket, bursts: *cron}
  - {name: cron/ten-seconds, count: 4, keys: 2, sizes_up_to: 40, declares_home: true, limits: *ten-seconds, bursts: *cron}
  - {name: cron/minute, count: 4, keys: 2, sizes_up_to: 40, declares_home: true, limits: *minute, bursts: *cron}

  # Batch jobs at home, beside steady calls from every region. This bucket holds 300.
  - {name: batch/second, count: 15, keys: 2, sizes_up_to: 10, shape: {home: 20%}, traffic: [{rate: 10}], limits: *second, bursts: [{at: 1s, every: 30s, within: 25s, least: 30, calls: 70, over: 1s}]}
  - {name: batch/bucket, count: 15, keys: 2, sizes_up_to: 40, shape: {home: 20%}, traffic: [{rate: 10}], limits: [{limit: 100, window: 1s, burst: 300}], bursts: [{at: 1s, every: 30s, within: 25s, least: 90, calls: 210, over: 1s}]}

  # Bursts that go to all regions at once.
  - {name: everywhere/second, count: 15, keys: 2, sizes_up_to: 10, limits: *second, bursts: &everywhere [{at: 1s, every: 1m, within: 40s, least: 30, calls: 80, over: 100ms, everywhere: true}]}
  - {name: everywhere/bucket, count: 15, keys: 2, sizes_up_to: 10, limits: *bucket, bursts: *everywhere}
  - {name: everywhere/minute, count: 15, keys: 2, sizes_up_to: 40, limits: *minute, bursts: *everywhere}

bars:
  - declared/second.of_central >= 99.99%
  - declared/bucket.of_central >= 99.99%
  - declared/slow-bucket.of_central >= 99.99%
  - declared/ten-seconds.of_central >= 99.99%
  - declared/minute.of_central >= 99.99%
  - declared/ten-minutes.of_central >= 99.99%
  - declared/hour.of_central >= 99.99%
  - declared/day.of_central >= 99.99%
  - learnt/second.of_central@60s..120s >= 99%
  - learnt/bucket.of_central@60s..120s >= 99%
  - learnt/slow-bucket.of_central@60s..120s >= 99%
  - learnt/ten-seconds.of_central@60s..120s >= 99%
  - learnt/minute.of_central@60s..120s >= 99%
  - learnt/second.of_central@120s.. >= 99.99%
  - learnt/bucket.of_central@120s.. >= 99.99%
  - learnt/slow-bucket.of_central@120s.. >= 99.99%
  - learnt/ten-seconds.of_central@120s.. >= 99.99%
  - learnt/minute.of_central@120s.. >= 99.99%
  - moved/second.of_central@120s..180s >= 99%
  - moved/bucket.of_central@120s..180s >= 99%
  - moved/slow-bucket.of_central@120s..180s >= 99%
  - moved/ten-seconds.of_central@120s..180s >= 99%
  - moved/minute.of_central@120s..180s >= 99%
  - moved/second.of_central@180s.. >= 99.99%
  - moved/bucket.of_central@180s.. >= 99.99%
  - moved/slow-bucket.of_central@180s.. >= 99.99%
  - moved/ten-seconds.of_central@180s.. >= 99.99%
  - moved/minute.of_central@180s.. >= 99.99%
  - waiting/second.of_central >= 99.99%
  - waiting/bucket.of_central >= 99.99%
  - waiting/slow-bucket.of_central >= 99.99%
  - waiting/ten-seconds.of_central >= 99.99%
  - waiting/minute.of_central >= 99.99%
  - waiting/ten-minutes.of_central >= 99.99%
  - waiting/hour.of_central >= 99.99%
  - waiting/day.of_central >= 99.99%
  - cron/second.of_central >= 99.99%
  - cron/bucket.of_central >= 99.99%
  - cron/ten-seconds.of_central >= 99.99%
  - cron/minute.of_central >= 99.99%
  - batch/second.home.of_central@120s.. >= 99.9%
  - batch/second.away.of_central@120s.. >= 99.9%
  - batch/bucket.home.of_central@120s.. >= 99.9%
  - batch/bucket.away.of_central@120s.. >= 99.9%
  - everywhere/second.of_central >= 95%
  - everywhere/bucket.of_central >= 95%
  - everywhere/minute.of_central >= 95%
  - stale = 0
