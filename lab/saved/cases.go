package saved

import (
	"fmt"
	"strings"
	"sync"
	"time"
)

// An Opening says how much of what a long window had left can still be spent.
type Opening int

const (
	whole  Opening = iota
	nearly         // less what the keepers of format 4 may have held
	partly         // less what may have been spent unseen
	closed
)

// A Case is a saved cluster, and what a migration must keep of it.
type Case struct {
	Name    string
	Format  int
	Opening Opening
}

// Cases lacks the clusters whose keepers were killed, and one that has a known bug.
var Cases = []Case{
	{"4", 4, nearly},
	{"5", 5, closed},
	{"6", 6, whole},
	{"7", 7, whole},
	{"7-keepers-first", 7, closed},
	{"8", 8, whole},
	{"8-from-6", 8, whole},
	{"8-recovered", 8, partly},
	{"9", 9, whole},
	{"9-from-8", 9, whole},
	{"9-recovered", 9, closed},
	{"10", 10, whole},
	{"10-from-9", 10, whole},
	{"10-keepers-first", 10, closed},
}

// IsEarly reports whether a cluster is from before the first release, so that its migration founds a new history.
func (c Case) IsEarly() bool { return c.Format < 8 }

// IsClosed reports whether the windows that were open at the stop stay closed.
func (c Case) IsClosed() bool { return c.Opening == closed }

// GatesRan reports whether a migration must be told to forfeit, since the keepers lack what some gates had spent.
func (c Case) GatesRan() bool { return !c.IsEarly() && c.IsClosed() }

// Judge fails if a limit has allowed more calls than it had left, or fewer than the migration must keep.
func (c Case) Judge(a Amount, allowed uint64) error {
	least, most := a.CallsLeft(), a.CallsLeft()
	switch {
	case a.Per != "": // gates keep these, whatever the keepers know
	case c.Opening == nearly:
		least -= min(max(a.Size/14, 5), least)
	case c.Opening == partly:
		least -= min(a.Size/2, least)
	case c.Opening == closed:
		least, most = 0, 0
	case a.Refill != 0: // a bucket that regions share holds back a fraction of a unit, even when it is full
		least = max(least, 1) - 1
	}
	if allowed < least || allowed > most {
		return fmt.Errorf("%d calls were allowed, and %d were left, of %+v", allowed, a.CallsLeft(), a)
	}
	return nil
}

// Enforcement returns the change that makes a shadow or a deleted limit refuse calls, as JSON has it. For any other it returns nil.
func (a Amount) Enforcement() map[string]any {
	if !a.Shadow && !a.Deleted {
		return nil
	}
	limit := map[string]any{"tenant": a.Tenant, "name": a.Limit, "limit": a.Size, "windowSeconds": a.WindowSeconds}
	if a.Refill != 0 {
		limit["limit"], limit["burst"] = a.Refill, a.Size
	}
	if a.Per != "" {
		limit["per"], limit["scope"] = a.Per, "region"
	}
	return map[string]any{"putLimit": limit}
}

// A Gate is a way to make the call that an Amount describes.
type Gate struct {
	Name   string
	Allows func(Amount) bool
}

// Spend spends limits to their ends, and returns how many calls each allowed. One has ended when it has allowed none for some time.
//
// While every region asks, each keeps its fraction of a bucket's next call, which is a known bug. So one gate goes on alone, and gathers those.
func Spend(amounts []Amount, gates []Gate, quiet time.Duration) []uint64 {
	return spendInTurns(amounts, quiet, gates, gates[:1])
}

func spendInTurns(amounts []Amount, quiet time.Duration, turns ...[]Gate) []uint64 {
	allowed := make([]uint64, len(amounts))
	var callers sync.WaitGroup
	for i, a := range amounts {
		callers.Go(func() {
			for _, gates := range turns {
				for last := time.Now(); time.Since(last) < quiet; time.Sleep(250 * time.Millisecond) {
					for _, g := range gates {
						for strings.HasPrefix(g.Name, a.Region) && allowed[i] <= a.Size && g.Allows(a) {
							last, allowed[i] = time.Now(), allowed[i]+1
						}
					}
				}
			}
		})
	}
	callers.Wait()
	return allowed
}
