package meeting

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A Guest is one host's side of a meeting. The lead's host has one too.
type Guest struct {
	lead, token, host string
	client            *http.Client
}

// patience is how much later than a guest the lead may be started.
const patience = 5 * time.Minute

// Join waits for the lead, and attends until ctx ends. fail is told if the lead goes away before the End.
func Join(ctx context.Context, address, token, host string, fail func(error)) (*Guest, error) {
	g := &Guest{"http://" + address, token, host, &http.Client{Transport: new(http.Transport)}}
	for deadline := time.Now().Add(patience); ; {
		body, err := g.ask(ctx, http.MethodPost, "/attend/"+host, nil)
		if err == nil {
			go func() {
				defer body.Close()
				if _, err := io.Copy(io.Discard, body); err != nil {
					fail(errors.New("the lead has ended the run: see its output"))
				}
			}()
			return g, nil
		}
		if errors.Is(err, errRefused) || time.Now().After(deadline) || !clock.Sleep(ctx, 200*time.Millisecond) {
			return nil, err
		}
	}
}

var errRefused = errors.New("the lead refuses")

func (g *Guest) ask(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, method, g.lead+path, body)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+g.token)
	resp, err := g.client.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode != http.StatusOK {
		defer resp.Body.Close()
		why, _ := io.ReadAll(resp.Body)
		return nil, fmt.Errorf("%w %s: %s", errRefused, path, strings.TrimSpace(string(why)))
	}
	return resp.Body, nil
}

func (g *Guest) tell(ctx context.Context, method, path string, body io.Reader) error {
	answer, err := g.ask(ctx, method, path, body)
	if err != nil {
		return err
	}
	return answer.Close()
}

// Reach returns once every host has reached the point. Each point is reached once.
func (g *Guest) Reach(ctx context.Context, point string) error {
	return g.tell(ctx, http.MethodPost, "/reach/"+point+"/"+g.host, nil)
}

// Fetch copies one of the lead's files to a path.
func (g *Guest) Fetch(ctx context.Context, name, path string) error {
	body, err := g.ask(ctx, http.MethodGet, "/files/"+name, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	return save(path, body)
}

// Send copies the file at a path to the lead.
func (g *Guest) Send(ctx context.Context, name, path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return g.tell(ctx, http.MethodPut, "/files/"+name, f)
}

// ClockError returns how far a clock is from the lead's at the least. It may be further by a round trip.
func (g *Guest) ClockError(ctx context.Context, now func() int64) (time.Duration, error) {
	least, most := int64(math.MinInt64), int64(math.MaxInt64) // by which the lead is ahead
	for range 10 {
		var theirs int64
		sent := now()
		body, err := g.ask(ctx, http.MethodGet, "/time", nil)
		if err != nil {
			return 0, err
		}
		_, err = fmt.Fscan(body, &theirs)
		if body.Close(); err != nil {
			return 0, err
		}
		least, most = max(least, theirs-now()), min(most, theirs-sent)
	}
	return time.Duration(max(least, -most, 0)), nil
}
