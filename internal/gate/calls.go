package gate

import "github.com/tollgate/tollgate/internal/gate/check"

// A front needs only this package. These are the parts of package check that it uses with a Gate.
type (
	Call     = check.Call
	Answer   = check.Answer
	Check    = check.Check
	Batch    = check.Batch
	Needs    = check.Needs
	Places   = check.Places
	OpenCall = check.OpenCall
	Lapse    = check.Lapse

	Settlement   = check.Settlement
	SettleResult = check.Result

	RateCall   = check.RateCall
	Descriptor = check.Descriptor
)

const (
	MaxBatch    = check.MaxBatch
	DefaultWait = check.DefaultWait
	LongestWait = check.LongestWait
)

// NewPlaces is check.NewPlaces.
func NewPlaces(n int) *Places { return check.NewPlaces(n) }

// Sampled is check.Sampled.
func Sampled(traceparent []byte) []byte { return check.Sampled(traceparent) }
