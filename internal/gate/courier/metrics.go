package courier

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tollgate/tollgate/internal/quota/ledger"
)

type counts struct{ sent, messages, answered, lost atomic.Uint64 }

var (
	sentMetric     = metric("charges_sent_total", "Charges that this gate has sent to another of its region.")
	messagesMetric = metric("messages_sent_total", "Messages that carried those charges.")
	lostMetric     = metric("charges_lost_total", "Charges whose receipts did not come, or came too late to be used. Their units may have been spent.")
	answeredMetric = metric("charges_answered_total", "Charges that this gate has been sent.")
	unlinkedMetric = metric("unlinked_owners", "Gates of the region to which this one cannot send charges.")
)

func metric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("tollgate_quota_"+name, help, nil, nil)
}

// CountLost counts a charge that got no receipt.
func (c *Courier) CountLost() { c.counts.lost.Add(1) }

// Collect reports the courier's metrics.
func (c *Courier) Collect(deal *ledger.Deal, counter func(*prometheus.Desc, uint64, ...string), gauge func(*prometheus.Desc, float64, ...string)) {
	counter(sentMetric, c.counts.sent.Load())
	counter(messagesMetric, c.counts.messages.Load())
	counter(lostMetric, c.counts.lost.Load())
	counter(answeredMetric, c.counts.answered.Load())
	if linked, listed := c.Reach(deal.Latest()); !deal.InFormat8() {
		gauge(unlinkedMetric, float64(listed-linked))
	}
}
