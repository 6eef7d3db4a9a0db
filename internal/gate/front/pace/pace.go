// Package pace lets a busy reader take its calls in fewer, larger batches.
//
// Waking a thread costs as much as deciding twenty calls, and so does writing to a socket. A reader
// that wakes for every message spends more on those than on deciding. So once messages come close
// together it reads only about once an Interval. It wakes for the message that completes an Interval's
// worth, and not at a fixed time, so that message does not wait at all and the others wait less.
//
// That is a bad trade for a caller who waits for each answer before it asks again: the pause would
// cap its rate. No message says which kind of caller sent it, so a Pacer finds out by experiment. It
// measures the rate without pauses, and keeps pausing only while the rate holds up.
package pace

import "time"

// Interval is the time from one paced read to the next.
const Interval = time.Millisecond

const (
	window     = 25 * time.Millisecond // over which a rate is measured
	crowded    = 1.5                   // reads an interval, below which pausing would save too little
	tolerance  = 0.8                   // of the rate without pauses, below which the caller is taken to be waiting for us
	stretch    = 2 * time.Second       // of pacing, after which the rate without pauses is measured again
	longestOff = 4 * time.Second       // between tries, for a caller who keeps failing them
)

// A Pacer tells one reader when to pause. It does no I/O. With no Interval it never does.
type Pacer struct {
	Interval time.Duration

	pacing bool
	began  time.Duration // this window, or while pacing this stretch
	due    time.Duration // the next review
	reads  int           // since began
	amount int           // since began

	promptRate float64       // the amount a nanosecond, just before this stretch
	enough     int           // as Enough returns it
	off        time.Duration // how long to go without pauses after the next failed try, less a window
	retry      time.Duration // no stretch begins before this
}

// Pause is called when the reader has handled all that was waiting: an amount, in any unit, that it
// began to read at a time. It returns how long to wait before the next read, which may be negative.
func (p *Pacer) Pause(read, now time.Duration, amount int) time.Duration {
	if amount > 0 {
		p.reads++
		p.amount += amount
	}
	if now >= max(p.due, p.began+window) {
		p.review(now)
	}
	if !p.pacing || amount == 0 {
		return 0
	}
	return read + p.Interval - now
}

// Enough returns the amount for which a pause may end early, which is what has lately come in an Interval.
func (p *Pacer) Enough() int { return p.enough }

func (p *Pacer) review(now time.Duration) {
	elapsed := float64(now - p.began)
	rate := float64(p.amount) / elapsed
	p.due, p.enough = now+window, max(int(rate*float64(p.Interval)), 1)
	switch {
	case !p.pacing:
		p.pacing = float64(p.reads)*float64(p.Interval) >= crowded*elapsed && now >= p.retry
		p.promptRate = rate
	case rate < tolerance*p.promptRate:
		p.pacing, p.retry = false, now+p.off
		p.off = min(4*p.off+window, longestOff)
	case now-p.began >= stretch:
		p.pacing, p.off = false, 0
	default:
		return // the stretch goes on, and its rate is taken over all of it
	}
	p.began, p.reads, p.amount = now, 0, 0
}
