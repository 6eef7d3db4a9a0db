package grant

import "fmt"

// Check returns an error if an account's books are not as this package always leaves them. Simulations call it at every step.
func (t *Table) Check(id uint32) error {
	a := t.book(id)
	if a == nil {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	var broken []string
	expect := func(holds bool, what string) {
		if !holds {
			broken = append(broken, what)
		}
	}
	expect(a.limit == a.terms.Most() && a.cost == a.terms.Cost && a.period == a.terms.Period, "the copies of the terms agree with them")
	for i := range a.balances {
		b := &a.balances[i]
		expect(b.number == 0 || int(b.number%keptWindows) == i, "a balance is at its window's place")
		expect(b.issued >= 0 && b.spent >= 0, "nothing negative has been issued or spent")
	}
	for _, held := range a.awards {
		expect(held.units >= 0 && held.withheld >= 0, "nothing negative has been awarded or withheld")
	}
	k := &a.bucket
	expect(k.overflow >= 0 && k.early >= 0 && k.late >= 0, "no part of a pace is negative")
	if k.early > 0 {
		expect(a.balances[(k.at+1)%keptWindows].number > k.at, "what was spent early came out of a later window")
		expect(k.overflow > 0, "only a bucket that overflowed is spent early")
	}
	if broken != nil {
		return fmt.Errorf("account %d breaks the rules that %q", id, broken)
	}
	return nil
}
