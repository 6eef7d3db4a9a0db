# Banks on separate machines

**The question:** does one bank serve a region of 38 gates at 100,000 calls a second each, and five serve 100 gates? If not, what gives way first?
One machine of 32 cores cannot answer it: the gates and their generators need about 60 cores for the first and 150 for the second.
The same machines should show what a slow node, a region's loss and a real loss of power cost at that size.
