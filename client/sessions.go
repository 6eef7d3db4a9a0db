package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tollgate/tollgate/client/batch"
)

// sessionTimeout outlasts a gate's own wait for a keeper.
const sessionTimeout = 8 * time.Second

// Session is a session that has been saved. Present its token with the key that started it.
type Session struct {
	ID      string    `json:"id"`
	Token   string    `json:"token"` // a secret
	Version uint64    `json:"version,string"`
	Expires time.Time `json:"expires_at"`
}

// A Refusal is a gate's reason for not starting or ending a session.
type Refusal struct {
	Reason batch.Reason
	Detail string
}

func (r *Refusal) Error() string { return "tollgate: " + r.Reason.String() + ": " + r.Detail }

// StartSession starts a session for a key. The ttl is rounded down to whole seconds.
func (c *Client) StartSession(ctx context.Context, key string, ttl time.Duration) (Session, error) {
	var s Session
	body, err := c.changeSession(ctx, http.MethodPost, key, "", fmt.Sprintf(`{"ttl_seconds":%d}`, ttl/time.Second))
	if err == nil {
		err = json.Unmarshal(body, &s)
	}
	return s, err
}

// EndSession ends a session. If it is over already, perhaps by an attempt of this very call whose
// answer was lost, the error is a Refusal with the reason batch.SessionInvalid.
func (c *Client) EndSession(ctx context.Context, key, token string) error {
	_, err := c.changeSession(ctx, http.MethodDelete, key, token, "")
	return err
}

func (c *Client) changeSession(ctx context.Context, method, key, token, body string) ([]byte, error) {
	answer, err := c.askGates(ctx, method, key, token, body)
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Reason == batch.VersionLost {
		return c.askGates(ctx, method, key, token, body) // as in Check: the refusal has replaced our own token
	}
	return answer, err
}

func (c *Client) askGates(ctx context.Context, method, key, token, body string) ([]byte, error) {
	faults := ErrUnreachable
	for g := range c.inOrder() {
		r, err := http.NewRequestWithContext(ctx, method, g.HTTP+"/v1/sessions", strings.NewReader(body))
		if err != nil {
			return nil, err
		}
		r.Header.Set("Authorization", "Bearer "+key)
		r.Header.Set("Tollgate-Session", token)
		r.Header.Set("Tollgate-Min-Version", strconv.FormatUint(c.Version(), 10))
		r.Header.Set("Tollgate-Max-Wait", strconv.FormatInt(max(0, c.cfg.MaxWait.Milliseconds()), 10))
		answer, err := c.exchange(r)
		refusal, refused := errors.AsType[*Refusal](err)
		if err == nil || ctx.Err() != nil || refused && refusal.Reason.Decision() != "retry" {
			return answer, err
		}
		g.rest()
		faults = errors.Join(faults, err)
	}
	return nil, faults
}

func (c *Client) exchange(r *http.Request) ([]byte, error) {
	response, err := c.http.Do(r)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	version, _ := strconv.ParseUint(response.Header.Get("Tollgate-Version"), 10, 64)
	c.Observe(version)
	body, err := io.ReadAll(io.LimitReader(response.Body, 64<<10))
	if err != nil || response.Header.Get("Tollgate-Decision") == "allow" {
		return body, err
	}
	var problem struct{ Reason, Detail string }
	if json.Unmarshal(body, &problem) != nil || problem.Reason == "" {
		return nil, fmt.Errorf("%s answered %s: is it a gate's HTTP address?", r.URL, response.Status)
	}
	return nil, &Refusal{batch.ParseReason(problem.Reason), problem.Detail}
}
