// Package check takes a call from its arrival to its answer. It reads memory and a clock, and only the region's bank is ever asked anything.
//
// A call's way is one loop (way.go). Nearly every call leaves it on the first pass, inside [Checker.Check].
//
//	arrive --> decide --> charge --> ready --> finish
//	             ^          |  ^
//	             |          |  '-----------------------.
//	             |          +--> lacksReceipt: the hop-'
//	             |          |
//	             |          +--> lacksVersion: the feed brings it, or the call's wait ends
//	             |          +--> lacksTurn:    a core for costly rules, or for a new JWT
//	             |          +--> heldAtEdge:   the window that has ended is out of reach
//	             |          +--> heldForUnits: units may have come, or waitMs ends
//	             '-- wait --'
//
// The phases are these:
//
//   - Decide runs every test but quota, on a [View] of the policy, and then makes sure that its lease still held (decide.go).
//   - Charge pays from the gate's purse (pay.go). It alone says what the call waits for.
//   - Wait takes a place among the waiting calls, which are bounded by tenant (places.go). A call that finds none is answered at once.
//     Calls that are held for one limit wait in a line (holds.go), and those of one turn hop together (needs.go).
//   - Finish counts the answer, for usage, metrics, the decision log and spans.
//
// These rules hold on every path.
//
//  1. A call is paid for only just after it was decided, and is allowed only under a lease that still holds.
//  2. A call that has been paid for, or may have been, is allowed or gets 503. It is never denied, since nothing is refunded.
//  3. A shadow limit changes no answer.
package check
