# Charging a call at another gate

**A gate that lacks a call's units sends the charge to their owner, and fronts always do.** This stands.

Loans fail in a large region, since a small limit cannot be dealt round forty gates. And a gate that an autoscaler kills loses its units.
