// Package escrow keeps a tenant within its limits across all regions, with no call waiting on
// another region. For each limit and window,
//
//	limit = reserve (in the log) + shares (keepers) + slices (gates) + spent + forfeited
//
// Units only move, and the giver gives a unit up before the receiver may use it. Nothing is ever
// refunded because time has passed. So a lost message or a dead process can only lose units, and
// every estimate of demand in this package can be wrong without harm to the bound.
//
// The three tiers are the Ledger, which every keeper computes alike from the log; the Holder of one
// keeper's shares; and the Slices of one gate. They take messages and the time, and return messages.
// Each file is named for its tier.
//
// # One unit, from the reserve to an allow
//
//  1. window.grant moves it from the reserve to a share, when the window opens (window.deal) or when
//     a draw is applied (Ledger.move). Both are computed from the log alone.
//  2. Holder.lend decides whether a gate may have any, and Holder.handOut counts it as out.
//  3. Slices.Receive puts it in a slice, once, however often the answer comes.
//  4. Slices.Charge takes it, for an allow.
//
// Going back, slice.giveBack and then position.giveUp count it as gone before the message that says
// so is made. It leaves a share in only two other ways: window.catchUp returns it when its holder
// has shut down cleanly, and window.inherit passes it to an heir (see will).
//
// # What bears on the bound
//
// A file with "demand" in its name does not. It judges how many units to move and when, and moves them
// only through the functions above, which give no more than there is. A mistake there refuses calls
// and allows none, provided that ledger_demand.go gives every keeper the same answer.
package escrow

import (
	"math/bits"
	"strconv"
	"strings"
)

// An ID names an account: a limit's window length, name and tenant. What a window has spent belongs
// to the account, and so outlives an edit or a deletion of the limit.
type ID string

// NewID names the account of a limit.
func NewID(tenant, name string, seconds uint32) ID {
	return ID(strconv.FormatUint(uint64(seconds), 10) + " " + name + " " + tenant)
}

func (id ID) parts() (tenant, name string, seconds int64) {
	length, rest, _ := strings.Cut(string(id), " ")
	name, tenant, _ = strings.Cut(rest, " ")
	seconds, _ = strconv.ParseInt(length, 10, 64)
	return tenant, name, seconds
}

// scale returns n × num / den, rounded down, for 0 ≤ num ≤ den. Floating point would not do:
// every keeper must get the same answer.
func scale(n, num, den int64) int64 {
	hi, lo := bits.Mul64(uint64(n), uint64(num))
	q, _ := bits.Div64(hi, lo, uint64(den))
	return int64(q)
}

// whole rounds units down to a whole number of calls, and to no fewer than none.
func whole(units, cost int64) int64 { return max(0, units-units%cost) }

// wholeUp rounds them up instead.
func wholeUp(units, cost int64) int64 { return whole(units+cost-1, cost) }

// maxUnits caps every estimate, so that no sum of them overflows. It is above any valid limit.
const maxUnits = 1 << 50

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
