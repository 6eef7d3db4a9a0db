package overload

import "time"

// aim is how long a lap should take while calls of a rank are shed. Each is above the one before, so a rank loses no call while
// refusing an earlier one is enough.
var aim = [ranks]time.Duration{flooding: 7 * time.Millisecond, heavy: 12 * time.Millisecond, ordinary: 18 * time.Millisecond}

// shortestLap is long enough to measure a rate over.
const shortestLap = 4 * time.Millisecond

// A lap is the time that a queue takes to answer what it held at some moment, which is how long its next calls wait.
//
// Each lap may decide as many calls as the last did, times the aim over the wait that those left. That brings waits to the aim, however many queues
// share the cores and whatever a decision costs. To go by each call's age instead makes the wait grow with the load,
// since a queue that gets a core only now and then finds a part of its calls young, however long it has waited.
type lap struct {
	began       time.Duration
	longestWait time.Duration
	decided     [ranks]int
	left        [ranks]int // of the allowance; below zero once it has been passed

	refused, refusedBefore [ranks]bool // in this lap, and in the last
}

// advance begins the next lap, if a turn's calls came after this one began.
func (l *lap) advance(waited, now time.Duration) {
	if took := now - l.began; took > waited && took >= shortestLap {
		next := lap{began: now, refusedBefore: l.refused}
		for r, decided := range l.decided {
			next.left[r] = int(time.Duration(decided) * aim[r] / max(waited, shortestLap))
		}
		*l = next
	}
	l.longestWait = max(l.longestWait, waited)
}

func (l *lap) count(r rank) {
	l.decided[r]++
	l.left[r]--
}

func (l *lap) hasRefused(r rank) bool { return l.refused[r] || l.refusedBefore[r] }
