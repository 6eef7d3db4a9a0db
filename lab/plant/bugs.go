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
		Edits: []Edit{{"internal/gate/hold.go", "g.judgeAside(c, a)", "a.At = g.clock.Now()"}},
	},
	{
		Name: "hold-and-let-through", Promise: verify.Bounded, Scenario: "held",
		About: "a call that has been held spends nothing",
		Edits: []Edit{{"internal/quota/grant/charge.go", "isNew := !bill.isHeldBy(d.id)\n", "isNew := !bill.isHeldBy(d.id)\n\tif !isNew {\n\t\tb.spend(-a.cost)\n\t}\n"}},
	},
	{
		Name: "skip-the-lease", Promise: verify.Revoked, Scenario: "cut",
		About: "a gate that once had a lease never looks at it again",
		Edits: []Edit{{"internal/gate/check.go", "a.At.Mono >= view.until", "view.until == 0"}},
	},
	{
		Name: "long-lease", Promise: verify.Revoked, Scenario: "cut",
		About: "a lease runs for 2.6 s",
		Edits: []Edit{{"internal/lease/lease.go", "Length = 1900 *", "Length = 2600 *"}},
	},
	{
		Name: "mint-a-share-twice", Promise: verify.Bounded, Scenario: "greedy",
		About: "a gate that restarts opens the windows that were dealt to its last incarnation",
		Edits: []Edit{{"internal/gate/limiter/limiter.go", "grant.New(ledger.IncarnationOf(host.Start),", "grant.New(ledger.IncarnationOf(uint64(account.ShardOf(cfg.Name))<<1),"}},
	},
	{
		Name: "spend-what-was-given", Promise: verify.Bounded, Scenario: "greedy",
		About: "a gate goes on spending units that it has sent to another",
		Edits: []Edit{{"internal/quota/grant/table.go", "b.units -= units\n", "b.units -= 0\n"}},
	},
	{
		Name: "take-back-a-retired-share", Promise: verify.Bounded, Scenario: "retired",
		About: "the gates of a retired region are taken to have spent only what the log knows of",
		Edits: []Edit{{"internal/quota/long/regions.go", "l.setDoubted(r, &nodev1.BrokerCommand{Doubted: all, Unheard: all})", "r.Spenders = r.Spenders[len(all):]"}},
	},
	{
		Name: "reweigh-open-windows", Promise: verify.Bounded, Scenario: "weights",
		About: "new weights also deal the windows that are open",
		Edits: []Edit{{"internal/quota/ledger/regions.go", "\tl.dirty[rowKey{kind: settingsRow}] = true\n", `	l.dirty[rowKey{kind: settingsRow}] = true
	for _, old := range l.deal.rosters {
		row := old.row()
		row.RegionWeights = weightsRow(l.regionWeights())
		l.putRoster(row)
	}
	for _, a := range l.accounts[1:] {
		l.publish(a)
	}
`}},
	},
	{
		Name: "issue-again", Promise: verify.Bounded, Scenario: "greedy",
		About: "a gate takes its opening again whenever the ledger changes the account",
		Edits: []Edit{{"internal/quota/grant/open.go", "change := due - b.issued", "change := due"}},
	},
	{
		Name: "overdraw-the-reserve", Promise: verify.Bounded, Scenario: "greedy",
		// To forget only the earlier draws would do nothing whenever the first took the whole reserve.
		About: "the ledger remembers only half of each draw from a reserve",
		Edits: []Edit{{"internal/quota/ledger/ledger.go", "SetDrawn(w, before+units)", "SetDrawn(w, before+(units+1)/2)"}},
	},
	{
		Name: "skip-the-seal", Promise: verify.Bounded, Scenario: "restarts",
		About: "new rosters and weights come into force at once, in windows that gates have opened",
		Edits: []Edit{{
			"internal/quota/ledger/ledger.go",
			"max(after.From, l.time.Add(account.Lead), l.sealedHorizon+1), Unsealed: l.index}", "max(after.From, l.time.Add(-time.Second))}",
		}},
	},
	{
		Name: "deliver-a-deposit-twice", Promise: verify.Bounded, Scenario: "restarts",
		About: "the log keeps a deposit that it has delivered",
		Edits: []Edit{{"internal/quota/ledger/deposit.go", "= true\n\t\treturn true", "= true\n\t\treturn false"}},
	},
	{
		Name: "draw-a-newcomers-seat", Promise: verify.Bounded, Scenario: "restarts",
		About: "a draw takes the part of a reserve that a new gate has too",
		Edits: []Edit{
			{"internal/quota/ledger/reserve.go", "d.leastBeyond(a, w, d.Latest().LastGate+1)", "d.leastBeyond(a, w, 0)"},
			// Otherwise the seat shrinks by what was drawn of it, and the window may still end at its limit.
			{"internal/quota/ledger/reserve.go", "max(far, drawn)", "max(far, drawn*0)"},
		},
	},
	{
		Name: "receive-a-frame-twice", Promise: verify.Bounded, Scenario: "greedy",
		About: "a relay repeats frames, and a gate does not notice",
		Edits: []Edit{
			{"internal/keeper/relay.go", "append(batchFor(out).Frames, f)", "append(batchFor(out).Frames, f, f)"},
			{"internal/quota/custody/mail.go", "if sequence <= *slot ||", "if false &&"},
			{"internal/quota/custody/resend.go", "if found || sequence < in.oldestKept {", "if found && false {"},
		},
	},
	{
		Name: "miss-a-plans-edit", Promise: verify.Bounded, Scenario: "sold",
		About: "gates do not give a plan's new terms to its tenants' accounts",
		Edits: []Edit{{"internal/quota/grant/table.go", "edited.Take(terms)", "_ = terms"}},
	},
	{
		Name: "refund-an-early-refill", Promise: verify.Bounded, Scenario: "sold",
		About: "what a full bucket spends early is added to its next second, and not taken from it",
		Edits: []Edit{{"internal/quota/grant/early.go", "next.units -= units", "next.units += 2 * units"}},
	},
	{
		Name: "overfill-a-bucket", Promise: verify.Bounded, Scenario: "sold",
		About: "a gate carries over twice its room of a token bucket",
		Edits: []Edit{{"internal/quota/grant/bucket.go", "room := t.room(a, n, opening)", "room := 2 * t.room(a, n, opening)"}},
	},
	{
		Name: "grant-what-was-given", Promise: verify.Bounded, Scenario: "daily",
		About: "the log gives one region units of a long window, and leaves them in the share that they came from",
		Edits: []Edit{{"internal/quota/long/division.go", "+= s.Moved - lost", "+= max(s.Moved, 0) - lost"}},
	},
	{
		Name: "forget-a-dead-gate", Promise: verify.Bounded, Scenario: "daily",
		About: "a new broker assumes that a gate which died with the last one had spent nothing",
		Edits: []Edit{{"internal/quota/broker/view.go", "mark = max(ws.unclaimed, 0)", "mark = 0"}},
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
		Edits: []Edit{{"internal/quota/grant/charge.go", "\t}\n\treturn Empty\n", "\t}\n\treturn Reached\n"}},
	},
	{
		Name: "never-give-up", Promise: verify.SameAnswer, Scenario: "spent",
		About: "a window is never said to be spent",
		Edits: []Edit{{"internal/quota/grant/charge.go", "max(bill.Outcome, t.outcomeOf(d, now, mayWait, bill))", "max(bill.Outcome, min(t.outcomeOf(d, now, mayWait, bill), Empty))"}},
	},
	{
		Name: "prove-each-session", Promise: verify.Local, Scenario: "calm",
		About: "a call with a session waits for a proof of its own",
		Edits: []Edit{
			{"internal/gate/waiting.go", "package gate\n", "package gate\n\nimport \"time\"\n"},
			{"internal/gate/waiting.go", "\tswitch g.charge(a, mayWaitForUnits); {", `	if a.HasSession && a.place.of == nil {
		a.state = lacksVersion
		return
	}
	switch g.charge(a, mayWaitForUnits); {`},
			{"internal/gate/waiting.go", "\tg.waiters.Await(a.Needs, c.maxWait())", `	for asked := g.clock.Now().Mono; g.Ready() && g.mirror.view.Load().until < asked+1900*time.Millisecond; {
		time.Sleep(time.Millisecond)
	}
	g.waiters.Await(a.Needs, c.maxWait())`},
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
		About: "every gate counts subjects by itself, so each gives them the whole limit",
		Edits: []Edit{
			{"internal/gate/errand.go", "g.counterOf(a); to != nil", "nil; to != nil"},
			{"internal/subject/charge.go", "; counts && c.read", "; (counts || true) && c.read"},
			{"internal/subject/doubt.go", "\tif d.shadow {\n\t\treturn 0", "\tif true {\n\t\treturn 0"},
		},
	},
	{
		Name: "forget-a-subjects-window", Promise: verify.Bounded, Scenario: "subjects",
		About: "after a crash, every subject's window counts from zero",
		Edits: []Edit{{"internal/subject/doubt.go", "closed || s.doubtsWindow(&d.terms)", "closed"}},
	},
	{
		Name: "refill-a-subjects-bucket", Promise: verify.Bounded, Scenario: "subjects",
		About: "after a crash, every subject's bucket is full",
		Edits: []Edit{{"internal/subject/doubt.go", "; until > firstUse(terms) &&", "; false &&"}},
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
		Edits: []Edit{{"internal/subject/charge.go", "bill.Outcome == grant.Paid && !bill.DryRun {\n\t\tpay(", "true {\n\t\tpay("}},
	},
	{
		Name: "charge-a-refused-tenant", Promise: verify.SameAnswer, Scenario: "subjects",
		About: "a call that its subject's limit refuses is still charged to the tenant's",
		Edits: []Edit{{"internal/subject/charge.go", "\t\trefuse(s, debits, bill)\n", "\t\tc.accounts.ChargeItems(items, now, false, new(grant.Bill))\n\t\trefuse(s, debits, bill)\n"}},
	},
	{
		Name: "ignore-costs", Promise: verify.Bounded, Scenario: "costs",
		About: "a call spends one unit, whatever it costs",
		Edits: []Edit{{"internal/gate/charge.go", "l.OwnCost, l.Cost", "l.OwnCost, min(l.Cost, 1)"}},
	},
	{
		Name: "overdraw-a-subject", Promise: verify.Bounded, Scenario: "costs",
		About: "a subject with one unit left may make a call of any cost",
		Edits: []Edit{
			{"internal/subject/charge.go", "d.debt+d.cost > d.most, ", "d.debt >= d.most, "},
			{"internal/subject/charge.go", "case d.debt+d.cost > d.most:", "case d.debt >= d.most:"},
		},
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
}
