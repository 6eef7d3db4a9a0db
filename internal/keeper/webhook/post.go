// Package webhook posts events to the addresses that operators have named, signed in the Standard Webhooks form.
//
// The stream of events is the only queue. A webhook has a cursor in it, which the log keeps, so a receiver that is slow or dead
// costs one page of memory, and the next leader goes on where the last one stopped. An event may therefore be sent twice, under the same id.
package webhook

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"google.golang.org/protobuf/encoding/protojson"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper/outbound"
	"github.com/tollgate/tollgate/internal/sys/release"
)

const (
	secretPrefix = "whsec_"
	postTimeout  = 15 * time.Second
	maxAddress   = 2048
	// maxBody is well within what servers take by default. A body that a receiver can never take would hold up all that follow.
	maxBody = 256 << 10
	// maxAnswer is how much of an answer is read, so that its connection can be used again.
	maxAnswer = 4 << 10
)

// NewSecret returns a secret for signing.
func NewSecret() string {
	key := make([]byte, 32)
	rand.Read(key)
	return secretPrefix + base64.StdEncoding.EncodeToString(key)
}

// IsSecret reports whether some text looks like a secret.
func IsSecret(text string) bool { return strings.HasPrefix(text, secretPrefix) }

// CheckAddress refuses an address to which nothing could be posted. A host's name is judged later, each time that it is resolved.
func CheckAddress(address string, cfg config.Webhooks) error {
	u, err := url.Parse(address)
	switch {
	case len(address) > maxAddress:
		return fmt.Errorf("it has %d bytes, and may have %d", len(address), maxAddress)
	case err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Hostname() == "":
		return errors.New("write an address that begins with https://")
	case u.User != nil:
		return errors.New("it may hold no user or password: the receiver knows the sender by the signature")
	}
	if to, err := netip.ParseAddr(u.Hostname()); err == nil {
		return vet(u.Scheme, to, cfg)
	} else if u.Scheme == "http" && len(cfg.AllowPrivate) == 0 {
		return errPlain
	}
	return nil
}

var (
	errPlain   = errors.New("plain http may lead only to a network that the keeper's config lists in webhooks.allow_private")
	errPrivate = errors.New("that is a private address, and the keeper's config does not list it in webhooks.allow_private")
)

func vet(scheme string, to netip.Addr, cfg config.Webhooks) error {
	if !outbound.MayDial(to, cfg.AllowPrivate) {
		return errPrivate
	} else if scheme == "http" && !outbound.IsListed(to, cfg.AllowPrivate) {
		return errPlain
	}
	return nil
}

// A Poster signs and posts events.
type Poster struct {
	clients map[string]*http.Client // by scheme
}

// NewPoster fails if the config names authorities that cannot be read.
func NewPoster(cfg config.Webhooks) (_ *Poster, err error) {
	p := &Poster{map[string]*http.Client{}}
	for _, scheme := range []string{"https", "http"} {
		p.clients[scheme], err = outbound.NewClient("webhooks", cfg.CA, postTimeout, func(to netip.Addr) error { return vet(scheme, to, cfg) })
		if err != nil {
			return nil, err
		}
	}
	return p, nil
}

func (p *Poster) closeIdle() {
	for _, client := range p.clients {
		client.CloseIdleConnections()
	}
}

// bodyOf may take the changes out of an event.
func bodyOf(e *v1.Event) ([]byte, error) {
	data, err := protojson.Marshal(e)
	if err == nil && len(data) > maxBody {
		e.ChangesOmitted += uint32(len(e.Changes))
		e.Changes, e.Replaced, e.Tenants = nil, nil, nil
		data, err = protojson.Marshal(e)
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(struct {
		Type      string          `json:"type"`
		Timestamp time.Time       `json:"timestamp"`
		Data      json.RawMessage `json:"data"`
	}{e.Kind, e.Time.AsTime(), data})
}

// post makes one attempt. Its error has nothing of the secret, the address's path or the answer's body.
func (p *Poster) post(ctx context.Context, to *nodev1.WebhookRow, id string, e *v1.Event) error {
	body, err := bodyOf(e)
	if err != nil {
		return err
	}
	signer, err := standardwebhooks.NewWebhook(to.Secret)
	if err != nil {
		return err
	}
	now := time.Now()
	signature, err := signer.Sign(id, now, body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, to.Webhook.Url, bytes.NewReader(body))
	if err != nil || p.clients[request.URL.Scheme] == nil {
		return errors.New("the address is not one of HTTP")
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "tollgate/"+release.Version)
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	response, err := p.clients[request.URL.Scheme].Do(request)
	if err != nil {
		return describe(err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxAnswer) // the status has said all that matters
	switch code := response.StatusCode; code / 100 {
	case 2:
		return nil
	case 3:
		return fmt.Errorf("the answer is a redirect (%d), which keepers do not follow", code)
	default:
		return fmt.Errorf("the answer is %d %s", code, http.StatusText(code))
	}
}

// describe cuts an error down to what stays the same from one attempt to the next, and may be shown to any reader.
func describe(err error) error {
	const longest = 200
	failure, ok := errors.AsType[*url.Error](err)
	if !ok {
		return err
	} else if failure.Timeout() {
		return fmt.Errorf("no answer came within %v", postTimeout)
	} else if op, ok := errors.AsType[*net.OpError](err); ok {
		return op.Err
	}
	text, _, _ := strings.Cut(failure.Err.Error(), ` "`) // what follows may quote the answer
	return errors.New(strings.ToValidUTF8(text[:min(len(text), longest)], "?"))
}
