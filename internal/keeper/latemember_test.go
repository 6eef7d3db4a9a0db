package keeper

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/virtual"
)

// A try of `member add` is held up, so the operator runs it again, and later removes that keeper. The first try arrives after all.
func TestALateTryOfAddingAKeeperUndoesNoLaterRemoval(t *testing.T) {
	play := func(t *testing.T, arrives, hasCondition bool) {
		virtual.Test(t, func(t *testing.T) {
			n := alone(t)
			addition := fmt.Sprintf(`{"name":"a/standby","address":%q,"ifUnchangedSince":%d}`, freeAddress(t), n.apply(`{"putTenant":{"id":"a"}}`))
			if !hasCondition {
				addition = fmt.Sprintf(`{"name":"a/standby","address":%q}`, freeAddress(t))
			}
			body, network := io.Pipe()
			first := get(http.NewRequest("POST", n.url("/tollgate.v1.AdminService/AddMember"), body))(t)
			first.Header = http.Header{"Authorization": {"Bearer " + root}, "Content-Type": {"application/json"}}
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				if res, err := n.web.Do(first); err == nil {
					res.Body.Close()
				}
			}()
			time.Sleep(time.Second)
			must(t, n.call(root, "AddMember", addition, nil))
			must(t, n.call(root, "RemoveMember", `{"name":"a/standby"}`, nil))
			if arrives {
				io.WriteString(network, addition)
			}
			network.Close()
			<-ended

			var status v1.StatusResponse
			must(t, n.call(root, "Status", `{}`, &status))
			if slices.ContainsFunc(status.Keepers, func(k *v1.KeeperStatus) bool { return k.Name == "a/standby" }) {
				t.Error("the keeper that was removed is a member again")
			}
			anew := fmt.Sprintf(`{"name":"a/standby","address":%q,"ifUnchangedSince":%d}`, freeAddress(t), n.apply(`{"putTenant":{"id":"a"}}`))
			must(t, n.call(root, "AddMember", anew, nil))
		})
	}
	t.Run("it is lost", func(t *testing.T) { play(t, false, true) })
	t.Run("it arrives", func(t *testing.T) { play(t, true, true) })
	t.Run("it arrives with no condition", func(t *testing.T) {
		if !knownbug.Shows(t, "LE5", "is a member again") {
			play(t, true, false)
		}
	})
}
