package keyfile

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"github.com/tollgate/tollgate/internal/policy"
)

// Hash returns the id of any text that a gate would take for a key.
func Hash(key string) (policy.KeyID, error) {
	if key == "" || policy.CheckKey([]byte(key)) != nil || key != strings.TrimSpace(key) {
		return policy.KeyID{}, errors.New("a key is 1 to 256 printable bytes, with no space at either end")
	}
	return policy.HashKey([]byte(key)), nil
}

func (o Options) readKey(text string) (policy.KeyID, error) {
	id, err := Hash(text)
	if text == "" || placeholders[id] {
		return id, errPlaceholder
	} else if err == nil && !o.AllowWeak {
		err = doubt(text)
	}
	return id, err
}

// readID reads a key's id, or its whole SHA-256, which PostgreSQL begins with \x and MySQL with 0x.
func readID(text string) (id policy.KeyID, _ error) {
	hash, err := hex.DecodeString(strings.TrimPrefix(strings.TrimPrefix(text, `\x`), "0x"))
	if err != nil || len(hash) != policy.IDSize && len(hash) != sha256.Size {
		return id, errors.New("an id is the key's SHA-256 in hex, or the first half of it")
	}
	if copy(id[:], hash); placeholders[id] {
		return id, errPlaceholder
	}
	return id, nil
}

var errPlaceholder = errors.New("this is a heading, or stands for no key, and anybody could call with it: delete the line")

// placeholders are never keys, whatever the options say. They are held by id, since an export of hashes may have hashed them too.
var placeholders = func() map[policy.KeyID]bool {
	ids := map[policy.KeyID]bool{{}: true, policy.HashKey(nil): true}
	for word := range strings.FieldsSeq(`null \N (null) <null> nil <nil> none NaN undefined n/a #n/a na - -- 0 false true "" ''
		key keys id token secret api_key api-key apiKey ApiKey`) {
		for _, spelling := range []string{word, strings.ToUpper(word), strings.ToUpper(word[:1]) + word[1:]} {
			ids[policy.HashKey([]byte(spelling))] = true
		}
	}
	return ids
}()

// minKey is the length of 64 bits in hex, which is the least that is hard to guess.
const minKey = 16

// notInKeys are the characters of rows, prose, comments and masks. No encoding of random bytes in common use has one.
const notInKeys = " ,;|\"'`<>()[]{}#@*"

// isTypography knows the same in other scripts and from word processors, such as curled quotes and bullets.
func isTypography(r rune) bool { return r > unicode.MaxASCII && !unicode.IsLetter(r) }

var (
	// words matches names such as customer_api_key, YOUR-KEY-HERE and apiKeyValue.
	words = regexp.MustCompile(`^(([A-Z]?[a-z]{1,11}|[A-Z]{1,11})([-_.:]+|$))+$|^[a-z]{0,11}([A-Z][a-z]{2,11})+$`)
	// stockWords are those of which headings and notes are made, and what stands between them.
	stockWords = regexp.MustCompile(`(?i)[-_.:]|key|api|token|secret|credential|password|access|auth|bearer|client|customer|account|merchant|consumer|user|` +
		`plain|text|value|string|private|public|production|live|test|your|here|insert|replace|example|redacted|revoked|deleted|missing|available|null`)
	// otherValue matches a line of a .env file, a URL, a time, and a number that a spreadsheet has rounded.
	otherValue = regexp.MustCompile(`^[A-Za-z_]+=[^=]|^https?://|^\d{4}-\d\d-\d\dT\d\d:|^\d\.\d+[eE]\+\d+$`)
)

// doubt refuses text that is unlikely to be a secret. A random key in hex, base32, base62 or base64, or a UUID, passes.
func doubt(text string) error {
	switch {
	case len(text) < minKey:
		return weak(fmt.Sprintf("has under %d characters, so it could be guessed", minKey))
	case strings.ContainsAny(text, notInKeys), strings.ContainsFunc(text, isTypography):
		return weak("has a space, a quote, a separator or a mask in it, so it looks like a row or a note")
	case isFiller(text):
		return weak("looks like a filler, or a key that has been masked")
	case isHeading(text):
		return weak("looks like a heading or a note")
	case strings.ContainsAny(text, "=:.") && otherValue.MatchString(text):
		return weak("looks like a setting, an address, a time or a rounded number")
	}
	return nil
}

// isHeading knows names such as stripe_secret_key. Among millions of random keys some have the shape of words, and
// "key" in them or before them, so stock words must make up all but a few letters.
func isHeading(text string) bool {
	const mostOtherLetters = 8
	return !strings.ContainsAny(text, "0123456789") && words.MatchString(text) && len(stockWords.ReplaceAllString(text, "")) <= mostOtherLetters
}

// isFiller knows a rule of dashes, the UUID of zeros, and masks such as sk_live_xxxxxxxx and sk_live_12...89.
func isFiller(text string) bool {
	fewest := 4         // different characters
	if len(text) < 24 { // one in two million keys of 16 digits has only three
		fewest = 3
	}
	seen := make([]byte, 0, 4)
	for i := 0; i < len(text) && len(seen) < fewest; i++ {
		if strings.IndexByte(string(seen), text[i]) < 0 {
			seen = append(seen, text[i])
		}
	}
	return len(seen) < fewest || strings.Contains(text, "xxxxxxxx") || strings.Contains(text, "XXXXXXXX") || strings.Contains(text, "...")
}

func weak(why string) error {
	return errors.New("this " + why + ": delete the line, or if it is a real key add --allow-weak-keys")
}
