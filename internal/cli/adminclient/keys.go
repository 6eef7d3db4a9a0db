package adminclient

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate/tollgate/api/apikey"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

// idsPerRequest is the most that FindUnknownKeys takes.
const idsPerRequest = 1000

// A Reading is what 32 hex digits turn out to be. A key from elsewhere may look just like an id.
type Reading int

const (
	Neither Reading = iota // no key has them, as its id or as itself
	AnID
	ATenantsID // an id that a tenant has put, and may have made of a key that is yet to be imported
	AKey
	ATenantsKey // a key that a tenant has put, and may have made of an id that is yet to be put
	AnIDAndAKey // either may be a tenant's decoy for the other
)

// IsKey reports whether the digits are taken for a key, and not for an id.
func (r Reading) IsKey() bool { return r == AKey || r == ATenantsKey }

// Read finds out what each of some texts of 32 hex digits is. It sends their hashes and their first few digits,
// and a key itself only if some id begins like it.
func (c *Client) Read(ctx context.Context, texts []string) ([]Reading, error) {
	beginnings, hashes := make([]string, len(texts)), make([]string, len(texts))
	for i, text := range texts {
		beginnings[i], hashes[i] = text[:policy.IDPrefixDigits], apikey.ID(text)
	}
	notIDs, err := c.UnknownKeys(ctx, beginnings)
	if err != nil {
		return nil, err
	}
	readings, err := c.lookUp(ctx, hashes)
	if err != nil {
		return nil, err
	}
	var contested []int // texts that some id begins like
	var wholeIDs []string
	for i, text := range texts {
		if _, isNoID := slices.BinarySearch(notIDs, i); !isNoID {
			contested, wholeIDs = append(contested, i), append(wholeIDs, text)
		}
	}
	asIDs, err := c.lookUp(ctx, wholeIDs)
	for n, asID := range asIDs {
		switch reading := &readings[contested[n]]; {
		case asID == Neither:
		case reading.IsKey():
			*reading = AnIDAndAKey
		case asID == ATenantsKey:
			*reading = ATenantsID
		default:
			*reading = AnID
		}
	}
	return readings, err
}

// UnknownKeys returns the positions of the ids that name no key, in order.
func (c *Client) UnknownKeys(ctx context.Context, ids []string) (positions []int, _ error) {
	readings, err := c.lookUp(ctx, ids)
	for i, reading := range readings {
		if reading == Neither {
			positions = append(positions, i)
		}
	}
	return positions, err
}

// lookUp returns what each id names: AKey, ATenantsKey or Neither.
func (c *Client) lookUp(ctx context.Context, ids []string) ([]Reading, error) {
	readings := slices.Repeat([]Reading{AKey}, len(ids))
	err := inParts(ctx, ids, idsPerRequest, 4, func(ctx context.Context, from int, part []string) error {
		answer, err := Call(ctx, c, API.FindUnknownKeys, &tollgatev1.FindUnknownKeysRequest{Ids: part})
		for _, i := range answer.GetPositions() {
			readings[from+int(i)] = Neither
		}
		for _, i := range answer.GetPutByTenants() {
			readings[from+int(i)] = ATenantsKey
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return readings, nil
}

// inParts calls do for each part of a list, a few at once.
func inParts(ctx context.Context, ids []string, size, atOnce int, do func(ctx context.Context, from int, part []string) error) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(atOnce)
	for n, part := range slices.Collect(slices.Chunk(ids, size)) {
		readers.Go(func() error { return do(ctx, n*size, part) })
	}
	return readers.Wait()
}
