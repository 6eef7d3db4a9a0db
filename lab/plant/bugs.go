package plant

import "github.com/tollgate/tollgate/lab/verify"

// Bugs is every bug that can be planted: at least one for each promise. When
// the product's code moves, a test says which of them must follow it.
var Bugs = []Bug{
	{
		Name: "acknowledge-early", Promise: verify.Saved, Scenario: "lost-leader",
		About: "a leader that is cut off takes silence for consent, and acknowledges what only it has",
		Edits: []Edit{{
			"internal/replog/replica/replica.go",
			"\tr.considerElection()\n",
			`	for p := range r.others() {
		if r.leading() && r.nearest(func(*peer) bool { return true }) == nil {
			r.step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &p.id, To: &r.id, Term: new(r.term()), Index: new(r.log.last.Index)})
		}
	}
	r.considerElection()
`,
		}, {
			"internal/replog/replica/replica.go",
			"min(r.committedByMajority(), r.applied.GetIndex())", "r.applied.GetIndex()",
		}},
	},
	{
		Name: "forget-ids", Promise: verify.Saved, Scenario: "calm",
		About: "a change that is sent again is applied again",
		Edits: []Edit{{"internal/keeper/store/receipts.go", "return r.receiptIn(head, editReceipt(author), e.Id)", "return nil"}},
	},
	{
		Name: "ignore-tokens", Promise: verify.Forward, Scenario: "calm",
		About: "a gate decides on its own version, whatever the token",
		Edits: []Edit{{"internal/policy/decide.go", "case minVersion > v.Version:", "case false:"}},
	},
	{
		Name: "charge-an-old-verdict", Promise: verify.Forward, Scenario: "held",
		About: "a held call is only charged again, so a key that is revoked meanwhile passes late",
		Edits: []Edit{{"internal/gate/check/way.go", "\t\tk.decideAside(c, a)\n", "\t\tif a.At = k.clock.Now(); !a.isHeld() {\n\t\t\tk.decideAside(c, a)\n\t\t}\n"}},
	},
	{
		Name: "hold-and-let-through", Promise: verify.Bounded, Scenario: "held",
		About: "a call that has been held spends nothing",
		Edits: []Edit{{
			"internal/gate/check/pay.go",
			"func (k *Checker) answerOrHold(a *Answer) {\n",
			`func (k *Checker) answerOrHold(a *Answer) {
	if a.charge.Again {
		a.charge.Outcome = bank.Paid
	}
`,
		}},
	},
	{
		Name: "skip-the-lease", Promise: verify.Revoked, Scenario: "cut",
		About: "a gate that once had a lease never looks at it again",
		Edits: []Edit{{"internal/gate/check/decide.go", "a.At.Mono >= view.Until", "view.Until == 0"}},
	},
	{
		Name: "long-lease", Promise: verify.Revoked, Scenario: "cut",
		About: "a lease runs for 2.6 s",
		Edits: []Edit{{"internal/lease/lease.go", "Length = 1900 *", "Length = 2600 *"}},
	},
	{
		Name: "back-up-no-rows", Promise: verify.Bounded, Scenario: "greedy",
		About: "backups are not sent the rows that change, so an heir opens windows again",
		Edits: []Edit{{"internal/bank/backups.go", "b.codeRow(m.add(rowKind), id)", ""}},
	},
	{
		Name: "spend-what-was-given", Promise: verify.Bounded, Scenario: "greedy",
		About: "a bank keeps half of the units that it gives another region",
		Edits: []Edit{{"internal/bank/trade.go", "p.left-units, p.had-units", "p.left-math.Floor(units/2), p.had-math.Floor(units/2)"}},
	},
	{
		Name: "take-back-a-retired-share", Promise: verify.Bounded, Scenario: "retired",
		About: "all that a retired region had goes back to the reserve, though it may have been spent",
		Edits: []Edit{{
			"internal/bank/book/window.go",
			"\tvar again int64\n",
			`	var again int64
	var bases [MaxRegions]Share
	r.Bases(&bases)
	for region, line := range r.Deal.Lines {
		if line != b.Post(region).Line {
			out -= int64(bases[region].Flow) + b.moveOf(id, w, line).drawn
		}
	}
`,
		}},
	},
	{
		Name: "reweigh-open-windows", Promise: verify.Bounded, Scenario: "weights",
		About: "new weights also deal the windows that are open",
		Edits: []Edit{{
			"internal/bank/reserve.go",
			"\t\tif more := float64(drawn",
			`		if r, _, ok := b.book.Opening(e.id, w); ok {
			was := baseOf(&r, b.region, b.line)
			r.Deal = b.book.DealAt(book.Never)
			drawn += int64(less(baseOf(&r, b.region, b.line), was).Flow)
		}
		if more := float64(drawn`,
		}},
	},
	{
		Name: "issue-again", Promise: verify.Bounded, Scenario: "greedy",
		About: "a bank takes all that it has drawn again, whenever the log changes the account",
		Edits: []Edit{{"internal/bank/reserve.go", "float64(drawn - p.drawn)", "float64(drawn)"}},
	},
	{
		Name: "overdraw-the-reserve", Promise: verify.Bounded, Scenario: "greedy",
		// To forget only the earlier draws would do nothing whenever the first took the whole reserve.
		About: "the ledger remembers only half of each draw from a reserve",
		Edits: []Edit{{"internal/bank/book/window.go", "out+m.drawn-m.deposited", "out+m.drawn/2-m.deposited"}},
	},
	{
		Name: "skip-the-seal", Promise: verify.Bounded, Scenario: "reweighed",
		About: "new weights come into force at once, while a region that has yet to hear of them uses the old",
		Edits: []Edit{{"internal/bank/book/deal.go", "d.From, d.unsealed = l.announce(last.From), l.index", "d.From = max(last.From, b.time)"}},
	},
	{
		Name: "keep-a-deposit", Promise: verify.Bounded, Scenario: "lowered",
		About: "after a lowering, a bank goes on spending what it has deposited",
		Edits: []Edit{{"internal/bank/reserve.go", "p.left-units, p.had-units,", "p.left, p.had,"}},
	},
	{
		Name: "stock-a-newcomer-for-free", Promise: verify.Bounded, Scenario: "restarts",
		About: "the units that a new gate is sold stay in the pool too",
		Edits: []Edit{{"internal/bank/seats.go", "b.sell(g, e, p, units, 0)", "b.sell(g, e, p, units, 0)\n\t\t\tp.left, p.had = p.left+units, p.had+units"}},
	},
	{
		Name: "take-a-gift-twice", Promise: verify.Bounded, Scenario: "greedy",
		About: "a bank takes each gift from another region twice",
		Edits: []Edit{
			{"internal/bank/mail.go", "b.takeGift(from, &b.batch[i])", "b.takeGift(from, &b.batch[i])\n\t\tb.takeGift(from, &b.batch[i])"},
			// Otherwise a region that is given everything stops at the limit.
			{"internal/bank/ceiling.go", "units -= b.excess(e, p, units)", ""},
		},
	},
	{
		Name: "miss-a-plans-edit", Promise: verify.Bounded, Scenario: "sold",
		About: "a plan's new terms never reach its tenants' accounts",
		Edits: []Edit{{"internal/bank/book/ledger.go", "l.extend(l.book.slots[number], l.stageOf(s), kind{s.Period, s.Burst > 0, s.Global})", "l.book.slots[number], false"}},
	},
	{
		Name: "refill-a-float-twice", Promise: verify.Bounded, Scenario: "sold",
		About: "a bucket's pool is also refilled by the part that the gates have",
		Edits: []Edit{{"internal/bank/rows.go", "pool := b.pooled(e, t, &d)", "pool := b.pooled(e, t, &d)\n\t\tpool.Flow = d.held.Flow"}},
	},
	{
		Name: "overfill-a-bucket", Promise: verify.Bounded, Scenario: "sold",
		About: "the regions are dealt twice a token bucket's room",
		Edits: []Edit{{"internal/bank/book/regime.go", "Share{flow, burst - margin}", "Share{flow, 2*burst - margin}"}},
	},
	{
		Name: "top-up-at-half-price", Promise: verify.Bounded, Scenario: "daily",
		About: "a bank keeps half of the units that it sells a gate",
		Edits: []Edit{{"internal/bank/sales.go", "if p.left -= units; e.Bucket {", "if p.left -= math.Floor(units / 2); e.Bucket {"}},
	},
	{
		Name: "inherit-a-dead-line", Promise: verify.Bounded, Scenario: "daily",
		About: "after a power cut, a new line opens the windows that were dealt to the last",
		Edits: []Edit{{"internal/bank/rows.go", "!= b.line {\n\t\td.bases[b.region]", "== 0 {\n\t\td.bases[b.region]"}},
	},
	{
		Name: "accept-unknown-sessions", Promise: verify.Sessions, Scenario: "calm",
		About: "a session that a gate does not know is taken for a new one",
		Edits: []Edit{{"internal/policy/decide.go", "c.hasSession && (!c.session.honors(", "c.hasSession && c.session.expiry() != 0 && (!c.session.honors("}},
	},
	{
		Name: "deny-young-sessions", Promise: verify.Sessions, Scenario: "cut",
		About: "a session that has not reached a gate yet is denied, and not told to retry",
		Edits: []Edit{{"internal/policy/decide.go", "case c.savedAt > v.Version:", "case false:"}},
	},
	{
		Name: "skip-rules-for-all", Promise: verify.SameAnswer, Scenario: "calm",
		About: "a forbid for all tenants does not forbid",
		Edits: []Edit{{"internal/policy/decide.go", "case all.Effect == rules.Forbid:", "case false:"}},
	},
	{
		Name: "expire-early", Promise: verify.SameAnswer, Scenario: "calm",
		About: "keys expire a second early",
		Edits: []Edit{{"internal/policy/row.go", "nowMillis >= expiry*1000", "nowMillis >= expiry*1000-1000"}},
	},
	{
		Name: "give-up-early", Promise: verify.SameAnswer, Scenario: "spent",
		About: "a region that is out of units says that the window is spent",
		Edits: []Edit{{"internal/bank/purse.go", "case !c.bucket && item.Remaining < item.Cost &&", "case !c.bucket &&"}},
	},
	{
		Name: "never-give-up", Promise: verify.SameAnswer, Scenario: "spent",
		About: "a window is never said to be spent",
		Edits: []Edit{{"internal/bank/purse.go", "if reachedFor > 0 {", "if false {"}},
	},
	{
		Name: "prove-each-session", Promise: verify.Local, Scenario: "calm",
		About: "a call with a session waits for a proof of its own",
		Edits: []Edit{
			{"internal/gate/check/way.go", "\tswitch {\n\tcase a.ahead() &&", `	if a.HasSession && k.takePlace(c, a) {
		a.state = lacksVersion
		a.own(c)
		return false
	}
	switch {
	case a.ahead() &&`},
			{"internal/gate/check/batch.go", "if a := &c.Answer; a.owes()", "if a := &c.Answer; a.HasSession {\na.state = ready\n} else if a.owes()"},
			{"internal/gate/check/slowwaits.go", "\tk.versions.Await(", `	for asked := k.clock.Now().Mono; k.clock.Now().Mono < k.view.Load().Until && k.view.Load().Until < asked+1900*time.Millisecond; {
		time.Sleep(time.Millisecond)
	}
	k.versions.Await(`},
		},
	},
	{
		Name: "trust-an-old-disk", Promise: verify.CaughtUp, Scenario: "old-disk",
		About: "a keeper that has just started feeds and proves from its own disk",
		Edits: []Edit{
			{"internal/keeper/proofs.go", "waiting[covered].arrived < proven", "(waiting[covered].arrived < proven || proven == 0)"},
			{"internal/keeper/feed.go", "proven > 0 && k.clock", "proven == 0 || k.clock"},
			// Nor does it wait to hear that what it feeds is confirmed, which would stop it too.
			{"internal/keeper/feed.go", "if confirmed {", "if confirmed || true {"},
			{"internal/keeper/store/tail.go", "t.since(history, index, t.confirmed)", "t.since(history, index, ^uint64(0))"},
		},
	},
	{
		Name: "remember-a-withdrawn-key", Promise: verify.SameAnswer, Scenario: "keyless",
		About: "a gate goes on accepting a JWT that it has seen, after its issuer has withdrawn the key",
		Edits: []Edit{{"internal/policy/jwt/issuers.go", "return index(all)", "s := index(all)\nfor d, h := range cmp.Or(old, s).byHolding {\nfor _, k := range h.digests {\nif _, kept := s.byHolding[d]; !kept && k.holding == d {\nh.siblings += s.contests[k.contest] - old.contests[k.contest]\ns.byHolding[d] = h\n}\n}\n}\nreturn s"}},
	},
	{
		Name: "forget-revoked-jwts", Promise: verify.Revoked, Scenario: "keyless",
		About: "a gate that starts again does not load the revocations of JWTs",
		Edits: []Edit{{"internal/policy/apply.go", "\twriteRevokedJWTs(u, p.revokedJWTs)\n", ""}},
	},
	{
		Name: "take-empty-for-none", Promise: verify.SameAnswer, Scenario: "keyless",
		About: "a call with an empty credential is decided as the anonymous tenant",
		Edits: []Edit{{"internal/policy/decide.go", " && !call.BadCredential", ""}},
	},
	{
		Name: "permit-strangers", Promise: verify.SameAnswer, Scenario: "keyless",
		About: "a permit for all tenants allows a call with no credential",
		Edits: []Edit{{"internal/policy/decide.go", "case v.TenantNumber == view.anonymous:", "case false:"}},
	},
	{
		Name: "see-another-plan", Promise: verify.SameAnswer, Scenario: "keyless",
		About: "the rules of a tenant on no plan see the plan of the call before",
		Edits: []Edit{{"internal/policy/decide.go", "len(plan)+len(f.Plan) > 0", "len(plan) > 0"}},
	},
	{
		Name: "count-at-every-gate", Promise: verify.Bounded, Scenario: "subjects",
		About: "the bank counts subjects apart for each gate, so each gives them the whole limit",
		Edits: []Edit{{
			"internal/bank/sales.go",
			"func (b *bank) takeHop(g *guest, h *hop) {\n",
			`func (b *bank) takeHop(g *guest, h *hop) {
	for i := range h.items {
		h.items[i].subject ^= uint64(g.ID)
	}
`,
		}},
	},
	{
		Name: "forget-a-subjects-window", Promise: verify.Bounded, Scenario: "subjects",
		About: "after a crash, every subject's window counts from zero",
		Edits: []Edit{{"internal/bank/subjectcopies.go", "ahead <= uint64(s.debts.Highest())", "ahead <= uint64(s.debts.Highest()) && b.book.Account(s.id).Bucket"}},
	},
	{
		Name: "refill-a-subjects-bucket", Promise: verify.Bounded, Scenario: "subjects",
		About: "after a crash, every subject's bucket is full",
		Edits: []Edit{{"internal/bank/subjectcopies.go", "ahead <= uint64(s.debts.Highest())", "ahead <= uint64(s.debts.Highest()) && !b.book.Account(s.id).Bucket"}},
	},
	{
		Name: "give-a-stake-twice", Promise: verify.Bounded, Scenario: "subjects",
		About: "a region that gives away units of a global subject keeps them too",
		Edits: []Edit{{"internal/bank/staketrade.go", "e.traded-g.share, e.left-g.units,", "e.traded-g.share, e.left,"}},
	},
	{
		Name: "forget-a-stake", Promise: verify.Bounded, Scenario: "subjects",
		About: "after a takeover, a global subject has again what the region was dealt",
		Edits: []Edit{{"internal/bank/stakerows.go", "s.isDirty = false; s.created != 0", "s.isDirty = false; s.created == 1<<63"}},
	},
	{
		Name: "split-a-network", Promise: verify.Bounded, Scenario: "subjects",
		About: "each address of one /64 has a count of its own",
		Edits: []Edit{{"internal/policy/subject.go", "binary.BigEndian.Uint64(ip[:])", "binary.BigEndian.Uint64(ip[:]) ^ binary.BigEndian.Uint64(ip[8:])"}},
	},
	{
		Name: "merge-users", Promise: verify.SameAnswer, Scenario: "subjects",
		About: "all values of an attribute share one count",
		Edits: []Edit{{"internal/policy/subject.go", "return subjectOfValue(tag.Value)", "break"}},
	},
	{
		Name: "charge-a-refused-subject", Promise: verify.SameAnswer, Scenario: "subjects",
		About: "a call that the tenant's limit refuses is still charged to its subject",
		Edits: []Edit{{"internal/bank/sales.go", "outcome == Paid && !isShort {\n\t\t\t\tb.chargeSubject", "!isShort {\n\t\t\t\tb.chargeSubject"}},
	},
	{
		Name: "charge-a-refused-tenant", Promise: verify.SameAnswer, Scenario: "subjects",
		About: "a call that its subject's limit refuses is still charged to the tenant's",
		Edits: []Edit{
			{"internal/bank/sales.go", "outcome == Paid && !isShort {\n\t\t\tb.pay", "!isShort {\n\t\t\tb.pay"},
			{"internal/bank/teller.go", "r.outcome == Paid && !item.Refused", "!item.Refused"},
		},
	},
	{
		Name: "ignore-costs", Promise: verify.Bounded, Scenario: "costs",
		About: "a call spends one unit, whatever it costs",
		Edits: []Edit{{"internal/gate/check/pay.go", "l.Shadow, max(l.Cost, 1),", "l.Shadow, 1,"}},
	},
	{
		Name: "overdraw-a-subject", Promise: verify.Bounded, Scenario: "costs",
		About: "a subject with one unit left may make a call of any cost",
		Edits: []Edit{{"internal/bank/subjects.go", "c.debt+c.owed+c.cost > c.most", "c.debt+c.owed >= c.most"}},
	},
	{
		Name: "first-method-only", Promise: verify.Bounded, Scenario: "costs",
		About: "a limit meets only the first of its methods",
		Edits: []Edit{{"internal/policy/limit.go", "set |= 1 << m", "set = cmp.Or(set, 1<<m)"}},
	},
	{
		Name: "ignore-patterns", Promise: verify.SameAnswer, Scenario: "costs",
		About: "a limit with a pattern meets every path",
		Edits: []Edit{{"internal/policy/limit.go", "return f.PathFits(", "return true || f.PathFits("}},
	},
	{
		Name: "bill-refused-costs", Promise: verify.Counted, Scenario: "units",
		About: "the cost of a call that was refused is billed",
		Edits: []Edit{{"internal/usage/meter.go", "v.Cost > 1 && v.Reason == policy.Allowed", "v.Cost > 1"}},
	},
	{
		Name: "bill-no-costs", Promise: verify.Counted, Scenario: "units",
		About: "each call is billed as one unit",
		Edits: []Edit{{"internal/usage/meter.go", "uint64(v.Cost - 1)", "0"}},
	},
	{
		Name: "bill-no-meters", Promise: verify.Counted, Scenario: "units",
		About: "each call is billed one unit of each meter that it names",
		Edits: []Edit{{"internal/usage/named.go", "uint64(item.Units - 1)", "0"}},
	},
	{
		Name: "mix-up-meters", Promise: verify.Bounded, Scenario: "credits",
		About: "a limit with a meter charges the bare number",
		Edits: []Edit{{"internal/policy/meter.go", "if meter == \"\" {", "if true {"}},
	},
	{
		Name: "forget-grant-ids", Promise: verify.Bounded, Scenario: "credits",
		About: "a grant that is repeated adds its units again",
		Edits: []Edit{{"internal/keeper/store/credits.go", "g = t.Grant(thing)", "g = t.Grant(thing)\nif c.GetGrantUnits() != nil {\ng = Grant{}\n}"}},
	},
	{
		Name: "keep-cancelled-grants", Promise: verify.Bounded, Scenario: "credits",
		About: "a grant that is cancelled can still be spent",
		Edits: []Edit{{"internal/keeper/store/credits.go", "t.book.Cancel(id, units)", "t.book.Cancel(id, 0)"}},
	},
	{
		Name: "lose-credits", Promise: verify.SameAnswer, Scenario: "credits",
		About: "each grant is one unit short",
		Edits: []Edit{{"internal/keeper/store/credits.go", "t.book.Credit(id, units)", "t.book.Credit(id, units-1)"}},
	},
	{
		Name: "skip-the-parent", Promise: verify.Bounded, Scenario: "credits",
		About: "a child's call pays only its own limits",
		Edits: []Edit{{"internal/policy/parent.go", "d.hasParents = true\n\treturn d.tenantNumber(spec.GetParent())", "return 0"}},
	},
	{
		Name: "settle-twice", Promise: verify.Bounded, Scenario: "settlement",
		About: "a ticket that is sent again gives its units back again, and frees another call's place",
		Edits: []Edit{{"internal/bank/settlements.go", "case b.stubs.has(s.ID, s.At):", "case false:"}},
	},
	{
		Name: "refund-late", Promise: verify.Bounded, Scenario: "settlement",
		About: "units come back after their hold has ended",
		Edits: []Edit{{"internal/bank/settlements.go", "isTimely := now <= holdEnds(s.At, h.Seconds)", "isTimely := true"}},
	},
	{
		Name: "refund-all", Promise: verify.Bounded, Scenario: "settlement",
		About: "a subject is given back its whole estimate, whatever the call has cost",
		Edits: []Edit{{"internal/bank/settlements.go", "product(h.Units-h.Cost, fine(c.account))", "product(h.Units, fine(c.account))"}},
	},
	{
		Name: "refund-a-bucket-twice", Promise: verify.Bounded, Scenario: "settlement",
		About: "a bucket is given back twice what a call has saved",
		Edits: []Edit{{"internal/bank/tabs.go", "added := min(units-repaid,", "added := min(2*units-repaid,"}},
	},
	{
		Name: "forgive-excesses", Promise: verify.Bounded, Scenario: "settlement",
		About: "a cost above its estimate is not counted",
		Edits: []Edit{{"internal/bank/tabs.go", "t.debt = min(t.debt+float64(h.Cost-h.Units), mostUnits)", ""}},
	},
	{
		Name: "forget-open-calls", Promise: verify.Bounded, Scenario: "settlement",
		About: "backups are not told of open calls, so every place is free after a takeover",
		Edits: []Edit{{"internal/bank/opencalls.go", "} else if !c.failed {\n\t\to.set(p, calls)", "} else if !c.failed {\n\t\to.set(p, 0)"}},
	},
	{
		Name: "keep-places", Promise: verify.SameAnswer, Scenario: "settlement",
		About: "a settlement frees no place",
		Edits: []Edit{{"internal/bank/settlements.go", "s.At, h.Seconds), -1)", "s.At, h.Seconds), 0)"}},
	},
	{
		Name: "lose-refunds", Promise: verify.SameAnswer, Scenario: "settlement",
		About: "a window is given nothing back",
		Edits: []Edit{{"internal/bank/tabs.go", "p.left, p.used = p.left+units, p.used-units", "_ = units"}},
	},
	{
		Name: "bill-each-try", Promise: verify.Counted, Scenario: "bills",
		About: "a ticket that is sent again changes the bill again",
		Edits: []Edit{{"internal/gate/check/settle.go", "if len(s.changes) > 0 && s.First != 0 {", "if len(s.changes) > 0 {"}, {"internal/gate/check/settle.go", "if s.First>>c.settlement&1 != 0 {", "if s.Failed>>c.settlement&1 == 0 {"}},
	},
}
