package bank

// Units that are on a link as a tenure ends are lost. So before a bank hands over, it and its gates stop passing each other units of
// lasting windows. Hops go on, and are paid wholly from the pools. A sale that is cut short is undone (receipts.go).

type quieting struct {
	isQuiet    bool
	quietRound uint64 // of the notice that said so
}

// setQuiet tells the gates of a change, and reports whether they have all heard.
func (b *bank) setQuiet(isQuiet bool) (heard bool) {
	if b.isQuiet != isQuiet {
		b.isQuiet, b.quietRound = isQuiet, b.lastNotice+1
		b.written.add(quietKind).flags(&b.isQuiet)
	}
	return b.hasHeard(b.quietRound)
}

// hasHeard reports whether every gate has answered a round of notices, or has lost its lease.
func (b *bank) hasHeard(round uint64) bool {
	return round <= b.lastNotice && (b.rounds.len() == 0 || b.rounds.front().number > round)
}

// mayPass reports whether units of an account may go to gates, or be recalled.
func (b *bank) mayPass(e entry) bool { return !b.isQuiet || e.Period.Fleeting() }
