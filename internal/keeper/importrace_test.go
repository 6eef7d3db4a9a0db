package keeper

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/virtual"
)

// Two imports give the same keys to two tenants at once. Each is compared while the other is on its way.
func TestOfTwoImportsThatRaceForAKeyOneIsRefused(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := alone(t)
		n.apply(`{"putTenant":{"id":"a"}}, {"putTenant":{"id":"b"}}`)
		const keys = 5000
		for round := range 5 {
			outcomes := make(chan error)
			for _, tenant := range []string{"a", "b"} {
				batch := batchOf("", round*keys, (round+1)*keys, tenant)
				batch.Compare = true
				stream := n.grpc().Import(t.Context())
				go func() {
					err := stream.Send(batch)
					if err == nil {
						_, err = stream.Receive()
					}
					stream.CloseRequest()
					stream.CloseResponse()
					outcomes <- err
				}()
			}
			first, second := <-outcomes, <-outcomes
			refusal, _ := errors.AsType[*connect.Error](errors.Join(first, second))
			if (first == nil) == (second == nil) || refusal.Code() != connect.CodeFailedPrecondition || len(refusal.Details()) != 1 {
				t.Fatalf("the imports got %v and %v; want one to be refused, for a key that it names", first, second)
			}
			if named := get(refusal.Details()[0].Value())(t).(*v1.KeyRef); named.Id != hexID(round*keys) {
				t.Errorf("the refusal names %s", named.Id)
			}
		}
	})
}
