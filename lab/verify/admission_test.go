package verify

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/record"
)

func TestACallWithNoAnswerHasFailed(t *testing.T) {
	h := newHand()
	h.initially(putLimit("api", 3, 60))
	h.allows(1, 100, 1, 0)
	*h.call(200, 0).Call = record.Call{Scheduled: ms(200), Sent: ms(200), Answered: ms(5200)}
	*h.call(300, 0).Call = record.Call{Scheduled: ms(300)}
	*h.call(400, 0).Call = record.Call{Scheduled: ms(400), Key: revokedKey}
	*h.call(500, 0).Call = record.Call{Scheduled: ms(500), Route: malformed}
	if r, want := h.verify(t), (Admission{Within: 3, Allowed: 1}); r.Admission != want {
		t.Errorf("got %+v, want %+v", r.Admission, want)
	}
}

func TestACallThatWasNeverSentExcusesNoRefusal(t *testing.T) {
	h := newHand()
	h.initially(putLimit("api", 2, 60))
	h.allows(1, 100, 1, 0)
	*h.call(300, 0).Call = record.Call{Scheduled: ms(300)}
	h.call(1000, 1).got(record.LimitReached)
	expect(t, h.verify(t), SameAnswer)
}

func TestAdmissionIsMeasuredAgainstACentralBucketAndMonth(t *testing.T) {
	january := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Unix() - epoch
	for month, want := range map[uint64]Admission{
		100: {Within: 3, Allowed: 2, Limited: 1, Owed: 5, Got: 3},
		7:   {Owed: 5 + 7, Got: 3 + 5}, // the month is over too, so no call is within it
	} {
		h := newHand()
		h.initially(putLimit("api", 1, 1, burst(4)), putLimit("month", month, 0, monthly))
		allow := func(at int64) { h.call(at, 1).charged("api", at/1000).charged("month", january) }
		refuse := func(at int64) { h.call(at, 1).got(record.ShareEmpty) }
		allow(100)
		// The bucket is full again, and runs dry.
		for i := range int64(3) {
			allow(2000 + i)
			refuse(2100 + i)
		}
		// The central bucket has one unit, so this second is only compared by its sum.
		refuse(3500)
		// It is full again.
		allow(9000)
		refuse(9100)
		if r := h.verify(t); r.Admission != want {
			t.Errorf("with a month of %d: got %+v, want %+v", month, r.Admission, want)
		}
	}
}
