# UF1: used keys went back to "not seen" when every keeper crashed after the gates had restarted

**Fixed,** unless the keeper that took the uses could not write them.

**Found by** an outside test of the fixes to last uses, on real processes.

**How it showed.** All five keepers showed 200 keys as used. The gates were restarted cleanly, and then every keeper was killed and started with its disk intact. In three runs, 131 to 141 keys showed as not seen, and stayed so.

**Cause.** A keeper gave its receipt once [another had the uses](tm6-use-lost-as-a-gate-stops.md), but only in memory. They waited there for their buckets' turns, from two minutes to an hour. Running gates report the day's uses again after a keeper's crash, but a gate that has restarted has none to repeat.

**Fix.** A keeper writes every report of uses to a `uses-taken.*` file before its receipt, and not only those that no other keeper takes. It still waits for another keeper meanwhile.
If that one has them, it waits for its disk for only a second, so a stalled disk does not use up a stopping gate's last round. The same case then showed all 200 as used at every keeper, in two runs of two.

**Not chosen.** To write only the uses of a gate's last round would miss those of its earlier rounds, which may still be waiting.

**Tests.** `TestAUseOutlastsACrashOfEveryKeeper`, in `internal/keeper`, failed first. `TestAUseOutlastsACrashThoughAMillionWait` was expected to fail, and now passes.

**Cost.** One synced file for each report that has uses, which stays until its buckets have been saved. A gate reports a key once a day. We did not measure it with millions of keys.
