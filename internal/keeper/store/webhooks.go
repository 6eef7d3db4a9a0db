package store

import (
	"errors"
	"fmt"
	"net/url"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// maxWebhooks bounds the leader's work, since each reads the whole stream.
const maxWebhooks = 32

func webhookRow(name string) []byte { return webhooks.row([]byte(name)) }

// OriginOf returns the scheme and the host of a webhook's address. The rest of it may be a credential.
func OriginOf(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return ""
	}
	return u.Scheme + "://" + u.Host
}

func (t *txn) createWebhook(author *nodev1.Author, row *nodev1.WebhookRow) Result {
	w, count := row.Webhook, 0
	t.scanPrefix(webhooks.row(), func(_, _ []byte) bool { count++; return true })
	switch {
	case w.GetName() == "":
		return refuse(Invalid, "a webhook needs a name")
	case w.Tenant != "" && t.Tenant(w.Tenant) == nil:
		return refuse(Invalid, "unknown tenant %q: put the tenant first", w.Tenant)
	case t.has(webhookRow(w.Name)):
		return refuse(Conflict, "there is a webhook called %q: delete it, or choose another name", w.Name)
	case count >= maxWebhooks:
		return refuse(Invalid, "there are %d webhooks, which is the most: have one receiver pass events on to others", count)
	}
	if w.Cursor == "" {
		w.Cursor = t.stream().cursorAt(t.head.LastEvent)
	} else if _, err := t.stream().placeOf(w.Cursor); err != nil {
		return refuse(Invalid, "after: %v", err)
	}
	w.Version = t.entry.Index
	t.put(webhookRow(w.Name), row)
	return t.addToAudit(author, "", fmt.Sprintf("create webhook %q to %s", w.Name, OriginOf(w.Url)))
}

func (t *txn) deleteWebhook(author *nodev1.Author, name string) Result {
	if !t.has(webhookRow(name)) {
		return refuse(Missing, "there is no webhook called %q", name)
	}
	t.delete(webhookRow(name))
	return t.addToAudit(author, "", fmt.Sprintf("delete webhook %q", name))
}

// noteDelivered saves how far a webhook has come. The late word of a keeper that no longer leads cannot take it back.
func (t *txn) noteDelivered(news *tollgatev1.Webhook) {
	row := new(nodev1.WebhookRow)
	if !t.read(webhookRow(news.Name), row) || row.Webhook.Version != news.Version {
		return
	}
	w := row.Webhook
	was, _ := parseCursor(w.Cursor)
	if is, err := parseCursor(news.Cursor); err != nil || is.n < was.n {
		return
	}
	if news.Failure == "" {
		w.FailingSince = nil
	} else if w.Failure == "" {
		w.FailingSince = timestamp(book.Time(t.entry.Time))
	}
	w.Cursor, w.Failure = news.Cursor, news.Failure
	t.put(webhookRow(w.Name), row)
}

// Webhooks returns them all, with their secrets, in order of name.
func (v *View) Webhooks() (rows []*nodev1.WebhookRow) {
	for _, value := range v.under(webhooks.row()) {
		row := &nodev1.WebhookRow{Webhook: new(tollgatev1.Webhook)}
		v.decode(value, row)
		c, _ := parseCursor(row.Webhook.Cursor)
		row.Webhook.Behind = v.Head.LastEvent - min(c.n, v.Head.LastEvent)
		rows = append(rows, row)
	}
	return rows
}

// PastGap returns the cursor from which to go on, in place of a webhook's that has been refused. It is empty for the oldest event.
// A webhook's row is restored with the events before it, so only the history in its cursor is wrong.
func (v *View) PastGap(text string) string {
	c, _ := parseCursor(text)
	text = v.stream().cursorAt(min(c.n, v.Head.LastEvent))
	if _, err := v.stream().placeOf(text); errors.Is(err, ErrTrimmed) {
		return ""
	}
	return text
}
