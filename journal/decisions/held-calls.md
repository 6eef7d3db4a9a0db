# Held calls

**Stands.** A call that would be refused is held if its limit has `waitMs`, or if it lacks only the earlier window at an edge.
It is charged nothing meanwhile, and each try decides it from the start.
