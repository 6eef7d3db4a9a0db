package migrate

import (
	"math/bits"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/keeper/migrate/fields"
)

// This file reads the ledger of formats 6 to 10. Its messages are in quota.proto and long.proto of release 0.3.0, and each
// number here is followed by its field's name. journal/decisions/format-11.md says what they mean.

// A ledger has the rows that a migration needs.
type ledger struct {
	head, roster, settings fields.Message // LedgerHead, the latest RosterRow and RegionSettings

	accounts    []fields.Message           // AccountRows, in order of ID
	terms       map[int64]fields.Message   // LongTermsRows, by account
	shares      map[int64][]fields.Message // ShareRows, by account
	handovers   map[int64][]handover       // by account
	stops       map[string]book.Time       // when each region's last gate stopped cleanly, if that was within about an hour
	hasSpenders bool                       // some gate's use of long windows is not recorded yet
}

// A handover is what a gate that stopped had of a short window or a bucket.
type handover struct {
	end          book.Time
	spent, units int64
}

// load takes a LedgerRow, and keeps it.
func (l *ledger) load(row fields.Message) error {
	if l.terms == nil {
		l.terms, l.shares, l.handovers, l.stops = map[int64]fields.Message{}, map[int64][]fields.Message{}, map[int64][]handover{}, map[string]book.Time{}
	}
	kind, _, _ := protowire.ConsumeTag(row)
	m := row.Get(kind)
	if !row.IsWhole() || !m.IsWhole() {
		return errCorrupt
	}
	switch kind {
	case 4: // head
		l.head = m
	case 5: // roster
		l.roster = m
	case 6: // account
		l.accounts = append(l.accounts, m)
	case 8: // deposit
		if m.Int(146) == 0 { // given: then a gate has had it, and has deposited what it left
			return l.loadHandovers(m.Get(3), m.Get(143) != nil) // messages, frame
		}
	case 20: // region
		l.hasSpenders = l.hasSpenders || m.Get(10) != nil // spenders
	case 21: // long_terms
		l.terms[m.Int(1)] = m // account
	case 22: // share
		l.shares[m.Int(1)] = append(l.shares[m.Int(1)], m) // account
	case 140: // depositor
		region := regionOf(m.Get(240))                              // stopped
		l.stops[region] = max(l.stops[region], book.Time(m.Int(5))) // closed
	case 261: // region_settings
		l.settings = m
	}
	return nil
}

func regionOf(gate []byte) string {
	region, _, _ := strings.Cut(string(gate), "/")
	return region
}

// loadHandovers reads a run of messages. Those of a frame may have reached another gate too, so only their spending counts.
func (l *ledger) loadHandovers(run []byte, isFrame bool) error {
	const kindBits, handoverKind, spent, units, farSeats, seatGates = 3, 5, 1, 8, 22, 26
	t := fields.Tape{Rest: run}
	for base := t.Next(); len(t.Rest) > 0; {
		head, id, end := uint64(t.Next()), t.Next(), base+protowire.DecodeZigZag(uint64(t.Next()))
		var field [64]int64
		for present := head >> kindBits; present != 0; present &= present - 1 {
			field[bits.TrailingZeros64(present)] = t.Next()
		}
		if t.Take(field[farSeats] + field[seatGates]); t.Torn {
			return errCorrupt
		}
		h := handover{end: book.Time(end * 1000)}
		if head%(1<<kindBits) == handoverKind {
			h.spent = field[spent]
		}
		if !isFrame {
			h.units = field[units]
		}
		l.handovers[id] = append(l.handovers[id], h)
	}
	return nil
}

func (l *ledger) epoch() uint64 { return uint64(l.head.Get(1).Int(1)) } // epoch, epoch

// gatesRan reports whether any gate may have gone on after the log's last entry, or fell silent and may have left its units on its disk.
func (l *ledger) gatesRan() bool {
	isSilent := func(m fields.Message) bool { return m.Int(4) == 0 && m.Int(5) == 0 }               // replaced, handed_over
	return l.hasSpenders || len(l.running()) > 0 || slices.ContainsFunc(l.roster.All(85), isSilent) // missing
}

// running returns the names of the gates that the roster lists, and that have not handed over.
func (l *ledger) running() (names [][]byte) {
	handedOver := map[int64]bool{}
	for _, m := range l.roster.All(85) { // missing
		handedOver[m.Int(1)] = m.Int(5) != 0 // incarnation, handed_over
	}
	for _, g := range l.roster.All(5) { // gates
		if !handedOver[g.Int(1)] { // incarnation
			names = append(names, g.Get(2)) // name
		}
	}
	return names
}

// unrecorded returns, for each region, until when a gate that never handed over may have decided calls.
func (l *ledger) unrecorded(stop book.Time) map[string]book.Time {
	until := map[string]book.Time{}
	for _, m := range l.roster.All(85) { // missing
		if region := regionOf(m.Get(2)); m.Int(5) == 0 { // name, handed_over
			until[region] = max(until[region], book.Time(m.Int(3)).Add(stopMargin)) // since
		}
	}
	for _, name := range l.running() {
		until[regionOf(name)] = stop.Add(stopMargin)
	}
	return until
}

// specOf reads an AccountRow. Its terms are out of date if it follows a slot. A bucket's are in fine units.
func (l *ledger) specOf(row fields.Message) book.Spec {
	s := book.Spec{Period: book.Period(row.Int(5)), Limit: row.Int(6), Cost: row.Int(7), PerSubject: row.Int(15) != 0} // seconds, limit, cost, per_subject
	if burst := row.Int(31); burst > 0 {
		s.Period = book.Period(max(row.Int(32), 1)) // bucket_seconds
		if margin := 2 * s.Limit; burst == s.Cost+margin && s.Limit < s.Cost-margin && !s.PerSubject {
			s.Cost -= margin
			burst = s.Cost
		}
		s.Limit, s.Cost, s.Burst = s.Limit/fineness, s.Cost/fineUnit(s), burst/fineUnit(s)
	}
	if home, regions := row.Int(14), l.head.All(5); 0 < home && home <= int64(len(regions)) { // home, regions
		s.Home = string(regions[home-1])
	}
	return s
}

// fineness is how many fine units a bucket gained each second, for each unit of its limit.
const fineness = 1000

func fineUnit(s book.Spec) int64 { return int64(s.Period) * fineness }

// longWindow returns what the shares say of one window, and whether an operator or a migration had opened it after a restore.
func (l *ledger) longWindow(a *account, w book.Window) (had book.WindowBalance, isReopened bool) {
	isCurrent := func(row fields.Message) bool { return row.Int(2) == 0 || uint64(row.Int(2)) == l.epoch() } // epoch
	for _, s := range l.shares[int64(a.id)] {
		if book.Time(s.Int(3)) != w.End { // end
			continue
		} else if !isCurrent(s) {
			had.Spent += s.Int(8) // spent
			continue
		}
		had.Spent, had.Lost = had.Spent+max(s.Int(6), s.Int(8)), had.Lost+s.Int(7) // used, spent, lost
		had.Replaced += min(s.Get(96).Int(1), s.Int(7))                            // grant, units, lost
	}
	terms := l.terms[int64(a.id)]
	index, whole, less := terms.Int(10), terms.Int(98), terms.Int(99) // reopened_index, reopened_whole, reopened_less
	if other := terms.Get(408); book.Time(other.Int(1)) == w.End {    // other_reopening, end
		index, whole, less = other.Int(2), other.Int(3), other.Int(4)
	} else if book.Time(terms.Int(9)) != w.End { // reopened_end
		index = 0
	}
	if isReopened = index != 0 && isCurrent(terms); isReopened && whole != 0 {
		had.Again = max(a.Limit-protowire.DecodeZigZag(uint64(less)), 0)
	}
	return had, isReopened
}

// reopenedAfter returns zero, unless an operator has reopened all the closed windows that begin after some time.
func (l *ledger) reopenedAfter() book.Time { return book.Time(l.head.Get(1).Int(95)) } // epoch, reopened_after

// bornAt returns when an account was made, or zero if that was in an earlier epoch.
func (l *ledger) bornAt(row fields.Message) book.Time {
	if uint64(row.Int(2)) != l.epoch() { // epoch
		return 0
	}
	return book.Time(row.Int(4)) // born
}
