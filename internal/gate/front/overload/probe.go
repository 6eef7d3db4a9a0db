package overload

import "crypto/rand"

// probe is a credential that no caller can know, so it is never learnt and always ordinary.
var probe = []byte(rand.Text())

// A Call is as much of one as tells whose it is.
type Call struct {
	Key                              []byte
	BadCredential, HasToken, HasHost bool
}

// Credential is what to give Sheds at a listener that our clients use.
//
// Before a call with an older version token, they test the token with an empty credential and no host. That gets 401
// whoever the caller is. If it were shed with a flood of dead keys, the good call behind it would be refused.
func (c Call) Credential() []byte {
	isEmpty := c.BadCredential && len(c.Key) == 0
	if isEmpty && c.HasToken && !c.HasHost {
		return probe
	}
	return c.Key
}
