package backlog

import "time"

const (
	// While there is a queue, it takes so many decisions to earn the time for one refusal.
	decisionsPerRefusal = 10
	// mostSaved is how many refusals may be earned ahead of need, so that those of a slight overload go at once.
	mostSaved = 256
	// longestDeferral is as long as a held call may take, so proxies allow for it.
	longestDeferral = time.Second

	// While there is no queue, each tick sends more refusals, up to spareRefusals after rampUp. That is all of the default
	// max_connections in 0.8 s. Any faster, and they would make a long queue before a marker could tell.
	rampUp        = 250 * time.Millisecond
	tick          = 5 * time.Millisecond
	spareRefusals = 128
)

// refusals are those that wait for the time to send them.
type refusals struct {
	deferred []refusal     // oldest first
	earned   int           // decisions that no refusal has used
	queued   time.Duration // when a turn last found a queue
	ticked   time.Duration // when sendDue last ran or was first set to, or zero if it is not due
	popped   int           // since then
}

type refusal struct {
	due  time.Duration
	send func()
}

// Defer calls send, now or from any goroutine, once there is time for a refusal. send must not block.
func (b *Backlog) Defer(send func()) {
	b.mu.Lock()
	if len(b.deferred) == 0 && b.earned >= decisionsPerRefusal {
		b.earned -= decisionsPerRefusal
		b.mu.Unlock()
		send()
		return
	}
	defer b.mu.Unlock()
	b.deferred = append(b.deferred, refusal{b.now() + longestDeferral, send})
	if b.ticked == 0 {
		b.ticked, b.popped = b.now(), 0
		time.AfterFunc(tick, b.sendDue)
	}
}

// earn counts a decision, and returns the refusal that it pays for, if any.
func (r *refusals) earn() (send func()) {
	r.earned = min(r.earned+1, mostSaved*decisionsPerRefusal)
	if len(r.deferred) == 0 || r.earned < decisionsPerRefusal {
		return nil
	}
	r.earned -= decisionsPerRefusal
	return r.pop()
}

func (r *refusals) pop() (send func()) {
	send, r.deferred[0].send = r.deferred[0].send, nil
	r.deferred = r.deferred[1:]
	r.popped++
	return send
}

// sendDue sends the refusals that may wait no longer, and more if there is time to spare. It keeps to an even rate:
// connections that were shed together would otherwise all come back together, and make a long queue again.
func (b *Backlog) sendDue() {
	var due []func()
	b.mu.Lock()
	now := b.now()
	wanted := int(time.Duration(len(b.deferred))*(now-b.ticked)/longestDeferral) - b.popped
	if calm := now - b.queued; calm >= tick {
		wanted = max(wanted, int(spareRefusals*min(calm, rampUp)/rampUp))
	}
	for len(b.deferred) > 0 && (len(due) < wanted || b.deferred[0].due <= now) {
		due = append(due, b.pop())
	}
	if b.ticked, b.popped = 0, 0; len(b.deferred) > 0 {
		b.ticked = now
		time.AfterFunc(tick, b.sendDue)
	}
	b.mu.Unlock()
	for _, send := range due {
		send()
	}
}
