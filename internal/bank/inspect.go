package bank

// A Record is one that a message has, for whoever traces messages or counts what tuning costs.
type Record struct {
	Kind    string
	Account uint32  // zero if it is not about one
	Units   float64 // that it moves between a gate and its bank
	Fields  any     // to be printed
}

// Inspect passes on a message's records, but for heartbeats and what a backup is sent.
func Inspect(msg []byte, isMail bool, see func(Record)) {
	h, records, _ := readHead(msg)
	c := reader(records)
	if isMail {
		var line, acked uint64
		number(&c, &line)
		number(&c, &acked)
	}
	if h.to != forBackup {
		inspect(c, isMail, see)
	}
}

func inspect(c coder, isMail bool, see func(Record)) {
	var n uint64
	for k := c.next(); k != 0; k = c.next() {
		switch k {
		case reportKind:
			r := read[report](&c)
			see(Record{either(r.low, "low", "report"), r.account, 0, r})
		case refundKind:
			r := read[refund](&c)
			see(Record{"refund", r.account, r.units, r})
		case parcelKind:
			r := read[parcel](&c)
			see(Record{either(r.hop == 0, "refund", "brought"), r.account, r.units, r})
		case topUpKind:
			r := read[topUp](&c)
			see(Record{"top-up", r.account, r.units, r})
		case noticeKind:
			r := read[notice](&c)
			see(Record{either(r.float.from == 0, "recall", "float"), r.account, 0, r})
		case askKind:
			r := read[ask](&c)
			see(Record{"ask", r.account, 0, r})
		case stakeAskKind:
			r := read[stakeAsk](&c)
			see(Record{"ask", r.account, 0, r})
		case stakeGiftKind:
			r := read[stakeGift](&c)
			see(Record{"gift", r.account, 0, r})
		case gaugeKind:
			r := read[gauge](&c)
			see(Record{"gauge", r.account, 0, r})
		case spentKind:
			r := read[spending](&c)
			see(Record{"spending", r.account, 0, r})
		case giftsKind:
			if isMail {
				var gifts []byte
				number(&c, &n)
				c.bytes(&gifts)
				inspect(reader(gifts), false, see)
			} else {
				r := read[gift](&c)
				see(Record{"gift", r.account, 0, r})
			}
		case helloKind:
			see(Record{"hello", 0, 0, read[hello](&c)})
		case hopKind:
			see(Record{"hop", 0, 0, read[hop](&c)})
		case chitsKind:
			see(Record{"chits", 0, 0, read[chits](&c)})
		case allowanceKind:
			see(Record{"allowance", 0, 0, read[allowance](&c)})
		case permitKind:
			read[permit](&c)
		case closureKind:
			number(&c, &n)
			number(&c, &n)
			see(Record{"closure", 0, 0, n})
		case confirmationKind:
			see(Record{"confirmation", 0, 0, read[confirmation](&c)})
		case receiptKind:
			see(Record{"receipt", 0, 0, read[receipt](&c)})
		case leaseKind:
			see(Record{"lease", 0, 0, read[span](&c)})
		case vacateKind:
			var seat []vacancy
			codeVacancies(&c, &seat)
			see(Record{"vacate", 0, 0, seat})
		case settlingKind:
			var head settlingHead
			head.code(&c, new([]byte))
			see(Record{"settling", 0, 0, head})
		case settledKind:
			number(&c, &n)
			see(Record{"settled", 0, 0, read[Outcomes](&c)})
		case standingKind:
			r := read[standing](&c)
			see(Record{"standing", r.account, 0, r})
		case dunKind:
			r := read[dun](&c)
			see(Record{"dun", r.account, 0, r})
		case legacyKind:
			return
		case ackKind:
			read[ack](&c)
		case welcomeKind:
			see(Record{"welcome", 0, 0, read[welcome](&c)})
		case shortenedKind, backedKind, noticedKind, quietKind, waysKind, takenKind:
			number(&c, &n)
		}
	}
}

func either[T any](is bool, yes, no T) T {
	if is {
		return yes
	}
	return no
}

func read[T any, P interface {
	*T
	code(*coder)
}](c *coder) (record T) {
	P(&record).code(c)
	return record
}
