// Package quotasim wires the real ledger, grant tables, holders, loans and brokers together as packages gate, keeper
// and brokerlink do, but with no goroutine, socket or clock. Every simulation of quota is built on it, so a change to
// that wiring is copied in one place.
//
// A Process is one gate's or keeper's part in quota, and a Log is the ledger that they follow. What the package
// leaves open is the schedule: when a process works, and whether and when each message arrives. A Host decides that,
// and there is one for each question that the tests ask:
//
//	internal/quota          How much of its limit does a tenant get? Messages take the lab's times, and nothing fails.
//	internal/quota/safety   Can a short window be overspent? Nothing moves unless a story or an adversary moves it.
//	internal/quota/broker   Can a long window be overspent or stranded? Processes die, and messages are lost, over months.
//	lab/sim                 Do the promises hold on the real log? Raft takes the place of the Log, and faults strike it too.
package quotasim
