package ledger

// A Toll sums up what a bucket's edits have taken away. Units that are on the move remember the toll at which they set out,
// and pay the difference when they arrive. So they need not know what the edits were. grant/bucket.go says why that keeps the bound.
type Toll struct {
	// Units is by how much edits have lowered what may be carried over, with what gates can gain before they have all heard.
	Units int64
	// Slowing is by how much they have lowered the rate. So no rate since an earlier toll was above the present one by more than the difference.
	Slowing int64
}

// fullToll is more than a toll can count, and less than a message can carry.
const fullToll = 1 << 49

// Full reports whether the toll has stopped counting.
func (t Toll) Full() bool { return t.Units >= fullToll }

func (t Toll) plus(u Toll) Toll { return Toll{t.Units + u.Units, t.Slowing + u.Slowing} }

// Minus returns what has been added since an earlier toll.
func (t Toll) Minus(u Toll) Toll { return Toll{t.Units - u.Units, t.Slowing - u.Slowing} }

// after returns the toll that follows an edit.
func (t Toll) after(edit Toll) Toll {
	if t.Full() {
		return t
	}
	return t.plus(edit)
}

// Toll returns a bucket's toll. It never falls within an epoch, and is zero in format 7.
func (a *Account) Toll() Toll {
	if a.slotEdits.toll.Full() {
		return Toll{Units: fullToll}
	}
	return a.edits.toll.plus(a.slotEdits.toll)
}

// TollFor returns what an edit to some rate and burst adds.
func (a *Account) TollFor(rate, burst int64) Toll {
	if rate == a.Limit && burst >= a.Bucket.Burst {
		return Toll{}
	}
	const (
		keptBack = 3 // seconds of refill, at most, by which what is carried over is less than the burst
		unheard  = 5 // windows in which some gates may still go by the old terms, with one to spare
	)
	return Toll{max(a.Bucket.Burst-burst, 0) + keptBack*max(rate-a.Limit, 0) + unheard*max(rate, a.Limit), max(a.Limit-rate, 0)}
}

// TolledFrom is UneditedFrom for the edits that the toll may lack.
func (a *Account) TolledFrom(editsFrom Time) Time {
	if a.Toll().Full() {
		return a.UneditedFrom(editsFrom)
	}
	return new(Account).UneditedFrom(editsFrom)
}
