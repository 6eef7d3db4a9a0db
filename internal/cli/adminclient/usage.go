package adminclient

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// Usage lists usage, oldest first and then by tenant. Each page is first shown to note, since it may say that it lacks counts.
// Unless the query allows a partial page, the keeper refuses it instead.
func (c *Client) Usage(ctx context.Context, query *tollgatev1.ListUsageRequest, note func(*tollgatev1.ListUsageResponse)) List[*tollgatev1.Usage] {
	rows := func(page *tollgatev1.ListUsageResponse) []*tollgatev1.Usage {
		note(page)
		return page.Usage
	}
	return byTenant(pages(ctx, rows, func(ctx context.Context, token string) (*tollgatev1.ListUsageResponse, error) {
		request := proto.CloneOf(query)
		request.PageToken = token
		return Call(ctx, c, API.ListUsage, request)
	}))
}

// byTenant sorts the rows of each period. A keeper gives them in the order of its files, and a period may span pages.
func byTenant(list List[*tollgatev1.Usage]) List[*tollgatev1.Usage] {
	return func(yield func(*tollgatev1.Usage, error) bool) {
		var period []*tollgatev1.Usage
		flush := func() bool {
			slices.SortFunc(period, func(a, b *tollgatev1.Usage) int { return strings.Compare(a.Tenant, b.Tenant) })
			for _, u := range period {
				if !yield(u, nil) {
					return false
				}
			}
			period = period[:0]
			return true
		}
		for u, err := range list {
			if err != nil {
				yield(nil, err)
				return
			}
			if len(period) > 0 && !proto.Equal(period[0].Start, u.Start) && !flush() {
				return
			}
			period = append(period, u)
		}
		flush()
	}
}
