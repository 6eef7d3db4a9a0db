package adminclient

import (
	"context"
	"errors"
	"io"
	"strings"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

const (
	batchKeys     = 20_000
	batchProfiles = 1 << 20 // bytes
	batchesAhead  = 12
)

// A Key is one key of an import.
type Key struct {
	ID      policy.KeyID
	Tenant  string
	Scopes  []string
	Expires uint32 // Unix seconds, or zero for never
}

// An Import streams keys to a keeper. It holds each batch until that is saved,
// so it can carry on at another keeper even if its keys come from a pipe.
type Import struct {
	ID       string              // an import with the same id resumes this one
	Next     func() (Key, error) // io.EOF after the last
	Progress func(saved uint64)

	read     uint64 // keys taken from Next
	inputErr error  // why there are no more
	unsaved  []*tollgatev1.ImportRequest
	saved    *tollgatev1.ImportResponse
	patience time.Duration
	stalled  *time.Timer
}

// Import runs an import, and returns how far it came. If the input has a fault,
// the keys before it are saved.
func (c *Client) Import(ctx context.Context, im *Import) (*tollgatev1.ImportResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	im.patience, im.stalled = c.patience, time.AfterFunc(c.patience, cancel)
	defer im.stalled.Stop()
	for {
		at := c.at.Load()
		err := im.stream(ctx, c.keepers[at])
		switch {
		case err == nil && im.inputErr == io.EOF:
			return im.saved, nil
		case err == nil:
			return im.saved, im.inputErr
		case !passing(err):
			return im.saved, err
		case !c.moveOn(ctx, at):
			return im.saved, &WriteError{Unknown, err}
		}
	}
}

// stream asks how far the import has come, and sends the rest.
func (im *Import) stream(ctx context.Context, api API) error {
	ctx, cancel := context.WithCancel(ctx)
	stream := api.Import(ctx)
	defer stream.CloseResponse()
	defer stream.CloseRequest()
	defer cancel()
	send := func(r *tollgatev1.ImportRequest) {
		stream.Send(r) // if it fails, Receive says why
	}
	send(&tollgatev1.ImportRequest{Id: im.ID})
	for _, batch := range im.unsaved {
		send(batch)
	}
	for asking := true; asking || len(im.unsaved) > 0; asking = false {
		answer, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			err = errors.New("the keeper ended the import early")
		}
		if err != nil {
			return err
		}
		im.saved = answer
		im.Progress(answer.Saved)
		if !asking {
			im.unsaved = im.unsaved[1:]
		}
		for im.inputErr == nil && len(im.unsaved) < batchesAhead {
			if batch := im.nextBatch(); len(batch.KeyProfiles) > 0 {
				im.unsaved = append(im.unsaved, batch)
				send(batch)
			}
		}
	}
	return nil
}

// nextBatch reads keys until it has a batch of those that are not saved yet.
func (im *Import) nextBatch() *tollgatev1.ImportRequest {
	im.stalled.Stop() // the keeper has made room, and slow input is not its fault
	defer im.stalled.Reset(im.patience)
	batch := &tollgatev1.ImportRequest{Id: im.ID, Offset: max(im.read, im.saved.Saved)}
	profiles, size := map[string]uint32{}, 0
	for len(batch.KeyProfiles) < batchKeys && size < batchProfiles {
		var key Key
		if key, im.inputErr = im.Next(); im.inputErr != nil {
			break
		}
		if im.read++; im.read <= batch.Offset {
			continue
		}
		name := key.Tenant + "\n" + strings.Join(key.Scopes, "\n")
		profile, ok := profiles[name]
		if !ok {
			profile, size = uint32(len(profiles)), size+len(name)
			profiles[name] = profile
			batch.Profiles = append(batch.Profiles, &tollgatev1.KeyProfile{Tenant: key.Tenant, Scopes: key.Scopes})
		}
		batch.KeyIds = append(batch.KeyIds, key.ID[:]...)
		batch.KeyProfiles = append(batch.KeyProfiles, profile)
		batch.KeyExpiries = append(batch.KeyExpiries, key.Expires)
	}
	return batch
}
