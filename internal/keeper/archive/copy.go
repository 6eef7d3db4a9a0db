package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
)

const (
	lane link.Lane = "archive"

	chunkBytes = 256 << 10
	// copyBytesPerSecond leaves the network and the disk to the log. An empty keeper copies a gigabyte in two minutes.
	copyBytesPerSecond = 8 << 20
	// chunkTime ends a copy from a keeper whose disk hangs. Its pings would keep the link up.
	chunkTime = 10 * time.Second
	// A lane asks for so many files at once, or a long history of small ones would take a round trip for each. It takes
	// the last few of a list one by one, so that a slow lane does not hold what the others are waiting for.
	filesAtOnce, fewFiles = 8, 32
	// listPause gathers the files of one save, and of the copies that others make of it, into few lists.
	listPause  = 200 * time.Millisecond
	retryPause = time.Second
	// A lane is level once it has copied a list within freshList of its coming, and until one takes longer than staleList.
	// More may have changed while a slow list was copied, so the next is then asked for at once.
	freshList, staleList = 5 * time.Second, 10 * time.Second
)

// A copier keeps a lane to every other keeper, and copies the files that this one lacks.
type copier struct {
	*Archive
	pace *rate.Limiter

	mu       sync.Mutex            // guards the rest, and the fields of each source
	sources  map[*source]bool      // one for each lane on which a list has come
	fetching map[key]chan struct{} // closed when that file has come, or has failed to
}

// A source is a lane on which this keeper copies another's files.
type source struct {
	keeper string
	// losses is how many files this keeper had lost when the lane began. A lane that began before the latest loss
	// does not bring that file again, so it no longer counts as level.
	losses uint64

	caughtUp  bool               // a list has been copied while it was still fresh
	listed    time.Time          // when the list came that is being copied, or zero while the next is awaited
	versions  map[key]uint64     // of the sheets that it has listed
	sums      [keyBuckets]uint64 // of the buckets that it has listed
	condition                    // as of the last list that was copied
}

func (s *source) has(f file) bool {
	if f.kind == keyBucket {
		return s.sums[f.number] == f.sum
	}
	return s.versions[f.key] >= f.version
}

func (s *source) isLevel(losses uint64) bool {
	return s.losses == losses && s.caughtUp && (s.listed.IsZero() || time.Since(s.listed) < staleList)
}

func newCopier(a *Archive) *copier {
	return &copier{
		Archive: a, pace: rate.NewLimiter(copyBytesPerSecond, 4*chunkBytes),
		sources: map[*source]bool{}, fetching: map[key]chan struct{}{},
	}
}

func (c *copier) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

// run follows the other members as they come and go.
func (c *copier) run(ctx context.Context) {
	type peer struct{ name, address string }
	var links sync.WaitGroup
	defer links.Wait()
	following := map[peer]context.CancelFunc{}
	for period := retryPause / 4; clock.AwaitBeat(ctx, period); {
		gone := maps.Clone(following)
		for _, m := range c.Members() {
			p := peer{m.Name, m.Address}
			delete(gone, p)
			if following[p] == nil && m.Name != c.Credentials.Identity().Name && !c.CatchingUp() {
				var peerCtx context.Context
				peerCtx, following[p] = context.WithCancel(ctx)
				links.Go(func() { link.Redial(peerCtx, c.Credentials, p.name, p.address, lane, c.follow) })
				period = retryPause
			}
		}
		for p, stop := range gone {
			stop()
			delete(following, p)
		}
		c.review()
	}
}

// follow copies what one keeper has, and then each file as it changes.
func (c *copier) follow(ctx context.Context, conn *link.Conn) {
	peer := &source{keeper: conn.Peer().Name, losses: c.Losses(), versions: map[key]uint64{}}
	defer c.update(func() { delete(c.sources, peer) })
	var watching sync.WaitGroup
	defer watching.Wait()
	defer conn.Close()
	watching.Go(func() { // a file that is lost is in no later list, so the lane must begin again
		for p := c.folder.progress(); p.losses == peer.losses && ctx.Err() == nil; p = c.folder.progress() {
			select {
			case <-p.changed:
			case <-ctx.Done():
			}
		}
		conn.Close()
	})
	list, hasUses := new(nodev1.ArchiveList), false
	for after := uint64(0); conn.Send(&nodev1.ArchiveRequest{After: after}) == nil && conn.Recv(list) == nil; {
		listed := time.Now()
		sheets, buckets := parseList(list.Names, c.Settled())
		c.update(func() {
			c.sources[peer], peer.listed = true, listed
			for _, f := range sheets {
				peer.versions[f.key] = f.version
			}
			for _, f := range buckets {
				peer.sums[f.number] = f.sum
			}
		})
		if !hasUses && slices.Contains(list.Names, pendingFile) {
			if hasUses = c.fetchWaitingUses(ctx, conn); !hasUses {
				return
			}
		}
		if !c.fetchAll(ctx, conn, sheets) || !c.fetchAll(ctx, conn, buckets) {
			return
		}
		fresh := time.Since(listed) < freshList
		c.update(func() {
			peer.condition = condition{incomplete: list.Incomplete, unsaved: list.Unsaved}
			if peer.caughtUp = fresh || peer.isLevel(peer.losses); fresh {
				peer.listed = time.Time{}
			}
		})
		if after = list.Generation; !fresh {
			after-- // which is answered even if nothing has changed
		}
		c.review()
	}
}

// parseList returns the files that are worth having. Lists are in no order, so several lanes share the work of a long one.
func parseList(names []string, now time.Time) (sheets, buckets []file) {
	for _, name := range names {
		switch f, ok := parseFile(name); {
		case !ok || f.expired(now):
		case f.kind == keyBucket:
			buckets = append(buckets, f)
		default:
			sheets = append(sheets, f)
		}
	}
	return sheets, buckets
}

func (c *copier) fetchAll(ctx context.Context, conn *link.Conn, files []file) (ok bool) {
	err := c.fetchMany(ctx, conn, files[:max(len(files)-fewFiles, 0)])
	for i := 0; i < len(files) && err == nil; i++ {
		err = c.fetchOnce(ctx, conn, files[i])
	}
	if err != nil {
		clock.Sleep(ctx, retryPause)
	}
	return err == nil
}

// fetchMany fetches those of some files that are lacking, and that no other lane is fetching. Answers come in the order of the requests.
func (c *copier) fetchMany(ctx context.Context, conn *link.Conn, files []file) (err error) {
	var asked []file
	for len(asked) > 0 || len(files) > 0 && err == nil {
		if len(asked) < filesAtOnce && len(files) > 0 && err == nil {
			if f := files[0]; c.folder.lacks(f) && c.beginFetch(f.key) == nil {
				asked, err = append(asked, f), conn.Send(&nodev1.ArchiveRequest{File: f.String()})
			}
			files = files[1:]
			continue
		}
		if err == nil {
			err = c.receive(ctx, conn, asked[0])
		}
		c.endFetch(asked[0].key)
		asked = asked[1:]
	}
	return err
}

// fetchOnce fetches a file if it is lacking.
func (c *copier) fetchOnce(ctx context.Context, conn *link.Conn, f file) error {
	c.folder.promote(func(drafted file) bool { return drafted == f }) // a list names only files that count
	for c.folder.lacks(f) {
		other := c.beginFetch(f.key)
		if other == nil {
			defer c.endFetch(f.key)
			if err := conn.Send(&nodev1.ArchiveRequest{File: f.String()}); err != nil {
				return err
			}
			return c.receive(ctx, conn, f)
		}
		select {
		case <-other:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// beginFetch returns nil if the caller is to fetch a file, or else a channel that is closed when another lane has done with it.
// Every keeper offers each file, and only one should send it.
func (c *copier) beginFetch(k key) (other chan struct{}) {
	c.update(func() {
		if other = c.fetching[k]; other == nil {
			c.fetching[k] = make(chan struct{})
		}
	})
	return other
}

func (c *copier) endFetch(k key) {
	c.update(func() {
		close(c.fetching[k])
		delete(c.fetching, k)
	})
}

// receive takes the answer to a request for a file, which is the other keeper's latest version of it.
func (c *copier) receive(ctx context.Context, conn *link.Conn, listed file) error {
	name, data, err := receiveChunks(conn, func(bytes int) error { return c.pace.WaitN(ctx, bytes) })
	if err != nil {
		return err
	}
	switch f, ok := parseFile(name); {
	case !ok: // it is gone
	case f != newFile(listed.key, f.version, data):
		return errors.New("the file was damaged on its way")
	case f.kind == keyBucket:
		_, err = c.keys.merge(f.key, splitUses(data))
	default:
		err = c.folder.put(f, data)
	}
	c.warn(err)
	return err
}

// serve answers one other keeper's requests.
func (c *copier) serve(ctx context.Context, conn *link.Conn) {
	requests := make(chan *nodev1.ArchiveRequest)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer conn.Close()
	reading.Go(func() { // it reads on while a list is awaited, or a link that has died would go unnoticed
		for r := new(nodev1.ArchiveRequest); conn.Recv(r) == nil; r = new(nodev1.ArchiveRequest) {
			select {
			case requests <- r:
			case <-ctx.Done():
			}
		}
	})
	for err := error(nil); err == nil; {
		select {
		case r := <-requests:
			if f, ok := parseFile(r.File); ok {
				err = c.sendFile(conn, f.key)
			} else if r.File == pendingFile {
				err = sendChunks(conn, pendingFile, c.keys.unspread())
			} else {
				err = c.sendList(ctx, conn, r.After)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (c *copier) sendList(ctx context.Context, conn *link.Conn, after uint64) error {
	for p := c.folder.progress(); p.generation <= after; p = c.folder.progress() {
		select {
		case <-p.changed:
			clock.Sleep(ctx, listPause)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	p := c.folder.progress() // before the files, so that its condition claims no more than they bear out
	files, _ := c.folder.since(after)
	list := &nodev1.ArchiveList{Generation: p.generation, Incomplete: p.incomplete, Unsaved: p.unsaved}
	for _, f := range files {
		list.Names = append(list.Names, f.String())
	}
	if after == 0 { // an older release passes over this name
		list.Names = append(list.Names, pendingFile)
	}
	return conn.Send(list)
}

func (c *copier) sendFile(conn *link.Conn, k key) error {
	f, data, err := c.folder.read(k)
	if err != nil {
		return err
	}
	return sendChunks(conn, f.String(), data)
}

func sendChunks(conn *link.Conn, name string, data []byte) error {
	for part := range slices.Chunk(data, chunkBytes) {
		if err := conn.Send(&nodev1.ArchiveChunk{Data: part}); err != nil {
			return err
		}
	}
	return conn.Send(&nodev1.ArchiveChunk{Name: name})
}

// receiveChunks reads what sendChunks sent, and calls pace with the size of each chunk.
func receiveChunks(conn *link.Conn, pace func(bytes int) error) (name string, data []byte, err error) {
	timeout := time.AfterFunc(chunkTime, func() { conn.Close() })
	defer timeout.Stop()
	var chunk nodev1.ArchiveChunk
	for more := true; more; more = len(chunk.Data) > 0 {
		timeout.Reset(chunkTime)
		if err := cmp.Or(conn.Recv(&chunk), pace(len(chunk.Data))); err != nil {
			return "", nil, err
		}
		data = append(data, chunk.Data...)
		if len(data) > maxFileBytes {
			return "", nil, errors.New("the file is too large")
		}
	}
	return chunk.Name, data, nil
}
