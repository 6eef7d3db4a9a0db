# Banks at full size

**The questions.** With 40M keys and 5M sessions, how long is the stop that an upgrade from 0.3.0 takes, and does everything come across? Do `plans`, `real` and the three events meet their bars on banks, and what does a slow, dead or returning machine cost?
Then, do 38 gates in a region and 100 in all do better than [they did](banks-on-separate-machines.md)? One machine of 32 cores cannot say, since ten gates at this size and their generators fill it, and it cannot lose power in part.
