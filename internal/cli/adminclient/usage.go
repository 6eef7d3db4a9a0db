package adminclient

import (
	"context"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// Usage lists usage, oldest first. If a page may lack counts, partial is called first, with the silent keepers if the caller may know them.
// Unless the query allows that, the list fails instead. An older keeper does not refuse such a page itself.
func (c *Client) Usage(ctx context.Context, query *tollgatev1.ListUsageRequest, partial func(silent []string)) List[*tollgatev1.Usage] {
	return pages((*tollgatev1.ListUsageResponse).GetUsage, func(token string) (*tollgatev1.ListUsageResponse, error) {
		request := proto.CloneOf(query)
		request.PageToken = token
		page, err := Call(ctx, c, API.ListUsage, request)
		if page.GetPartial() || len(page.GetSilentKeepers()) > 0 {
			if !query.AllowPartial {
				return nil, fmt.Errorf("some counts of usage may be missing, since there is no word from %s", strings.Join(page.SilentKeepers, ", "))
			}
			partial(page.SilentKeepers)
		}
		return page, err
	})
}
