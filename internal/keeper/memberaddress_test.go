package keeper

import (
	"fmt"
	"testing"

	"github.com/tollgate/tollgate/lab/virtual"
)

func TestAKeeperIsNotAddedAtAPortThatCannotBeDialled(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := alone(t)
		for _, port := range []string{"0", "00", "", "-1", "65536"} {
			err := n.call(root, "AddMember", fmt.Sprintf(`{"name":"a/standby","address":"127.0.0.1:%s"}`, port), nil)
			expect(t, err, "invalid_argument", "a port from 1 to 65535")
		}
		expect(t, n.call(root, "RemoveMember", `{"name":"a/standby"}`, nil), "not_found")
	})
}
