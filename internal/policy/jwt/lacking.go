package jwt

import (
	"slices"
	"sync"
)

// MaxLacking bounds the issuers that are remembered to have lacked a key. Anybody can send such a token.
const MaxLacking = 8

// lacks are the ids of issuers that lacked the key of a token. Their providers may have begun to sign with a new one.
type lacks struct {
	mu  sync.Mutex // guards ids
	ids []string
}

func (l *lacks) note(ids []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range ids {
		if len(l.ids) < MaxLacking && !slices.Contains(l.ids, id) {
			l.ids = append(l.ids, id)
		}
	}
}

// TakeLacking returns a few issuers that have lacked the key of a token since it was last called.
func (s *Issuers) TakeLacking() (ids []string) {
	if s == nil {
		return nil
	}
	s.lacking.mu.Lock()
	defer s.lacking.mu.Unlock()
	ids, s.lacking.ids = s.lacking.ids, nil
	return ids
}
