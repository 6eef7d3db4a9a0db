package gate

import (
	"github.com/prometheus/client_golang/prometheus"
)

var (
	hopsMetric     = quotaMetric("waits_total", "Checks that waited for the region's bank.")
	messagesMetric = quotaMetric("records_total", "Messages about quota that were sent, inside the region or to the rest of the world.", "scope")
	bytesMetric    = quotaMetric("bytes_total", "The size of those messages.", "scope")
	tenuresMetric  = quotaMetric("tenures_total", "Banks of its region that this gate has seen appointed.")
	dealtMetric    = quotaMetric("dealt", "1 while this gate has a part of each limit, which it spends without asking the bank.")
	roleMetric     = quotaMetric("role", "1 while this gate is its region's bank, or a backup.", "role")

	hopsLostMetric        = quotaMetric("charges_lost_total", "Checks that waited for the region's bank, and got no receipt in time.")
	hopsSentMetric        = quotaMetric("charges_sent_total", "Checks that this gate has had its bank charge.")
	hopsAnsweredMetric    = quotaMetric("charges_answered_total", "Checks of other gates that this one has answered, as their bank.")
	noBankMetric          = quotaMetric("unlinked_owners", "1 while this gate cannot reach its region's bank.")
	subjectBytesMetric    = quotaMetric("subject_bytes", "The memory that the counts of subjects take.")
	subjectRefusalsMetric = quotaMetric("subject_refusals_total", "Calls that were refused though their subject may have had room.", "cause")
)

func quotaMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("tollgate_quota_"+name, help, labels, nil)
}

func (g *Gate) collectBank(counter func(*prometheus.Desc, uint64, ...string), gauge func(*prometheus.Desc, float64, ...string)) {
	s := g.bank.Node.Stats()
	counter(hopsMetric, s.Hops)
	counter(messagesMetric, s.Sent.Messages, "region")
	counter(messagesMetric, s.Mailed.Messages, "world")
	counter(bytesMetric, s.Sent.Bytes, "region")
	counter(bytesMetric, s.Mailed.Bytes, "world")
	counter(tenuresMetric, s.Tenures)
	gauge(dealtMetric, oneIf(s.IsSeated))
	gauge(roleMetric, oneIf(s.IsBank), "bank")
	gauge(roleMetric, oneIf(s.IsBackup), "backup")
	counter(hopsSentMetric, s.Hops)
	counter(hopsLostMetric, s.HopsLost)
	counter(hopsAnsweredMetric, s.HopsAnswered)
	gauge(noBankMetric, oneIf(!s.IsLinked))
	gauge(subjectBytesMetric, float64(s.SubjectBytes))
	counter(subjectRefusalsMetric, s.SubjectsInDoubt, "counts_lost")
	counter(subjectRefusalsMetric, s.SubjectsCrowdedOut, "table_full")
}
