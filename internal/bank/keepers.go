package bank

import "github.com/tollgate/tollgate/internal/bank/book"

// Only the log can drop a backup that has died, and if that was the leader there is no log for a while. So fleeting limits do not
// wait for keepers: the bank sells from their pools, and renews leases, as far as the gates among its backups know and its horizon goes.
//
// A keeper that inherits after a crash therefore cannot tell how far the last bank went. It waits for the seal of its own appointment,
// which is past the horizon of any bank that has not heard of that, and takes all before it as sold and leased.

// isStalled reports whether the bank waits for a backup that will not answer. Notices and gifts cannot leave until the log drops it.
func (b *bank) isStalled() bool {
	for _, to := range b.backups {
		if to.isLost && to.state >= proposed {
			return true
		}
	}
	return false
}

// renewPastKeepers sends a gate the lease that is waiting only for a keeper. Every backup must know of the seat, and of how many there are.
func (b *bank) renewPastKeepers(s *seat, g *guest) {
	if b.isStalled() && b.closing == open && max(g.seatedIn, b.reseatedIn) <= b.backed && b.renewedIn <= b.backedByGates {
		b.writeSpans(&g.out, max(s.from, b.time-leaseTime), min(s.until, b.book.Horizon()))
	}
}

// allowForLastBank lets a keeper's tenure begin, if its appointment has been sealed.
func (b *bank) allowForLastBank() {
	post := b.book.Post(b.region)
	if post.Tenure != b.tenure || post.KnownFrom == 0 {
		return
	}
	b.blank = max(b.blank+1, post.KnownFrom+3*b.tolerance+mostAhead) // a gift may have taken a bucket that far past the horizon
	b.leasesEnd = max(b.leasesEnd, post.KnownFrom)
	for i := range b.seats {
		b.seats[i].until = max(b.seats[i].until, post.KnownFrom)
	}
	b.awaitsSeal, b.began = false, b.awake
}

// A promise is that the bank sells nothing unknown to its backups after some time.
type promise struct {
	flush      uint64
	sellsUntil book.Time
}

// promises are those on their way to some backups, and the latest that they all have.
type promises struct {
	queue[promise]
	until book.Time
}

func (p *promises) keep(backed uint64) {
	for p.len() > 0 && p.front().flush <= backed {
		p.until = p.pop().sellsUntil
	}
}
