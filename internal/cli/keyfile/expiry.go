package keyfile

import (
	"errors"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// ExpiryForms says how an expiry is written.
const ExpiryForms = "never, now, a time from now such as 12h or 90d, or a date such as 2030-01-31 or 2030-01-31T12:00:00Z"

// An Expiry is when a key stops working.
type Expiry struct {
	Never   bool
	At      time.Time
	FromNow bool // so the same text will mean a later time
}

// ParseExpiry refuses the empty string, which is more likely a variable that is not set than a wish for "never".
func ParseExpiry(text string) (Expiry, error) {
	switch strings.ToLower(text) {
	case "never":
		return Expiry{Never: true}, nil
	case "now":
		return Expiry{At: time.Now(), FromNow: true}, nil
	case "0", "-0", "+0", "-1":
		return Expiry{}, errors.New("an expiry of 0 or -1 means never in some systems, and at once in others: write never or now")
	}
	if days, inDays := strings.CutSuffix(text, "d"); inDays {
		if n, err := strconv.ParseUint(days, 10, 16); err == nil {
			return Expiry{At: time.Now().AddDate(0, 0, int(n)), FromNow: true}, nil
		}
	} else if strings.LastIndexAny(text, "hms") == len(text)-1 {
		if d, err := time.ParseDuration(text); err == nil && d >= 0 {
			return Expiry{At: time.Now().Add(d), FromNow: true}, nil
		}
	}
	if at, ok := parseDate(text); ok {
		return Expiry{At: at}, nil
	} else if dayOrMonthFirst.MatchString(text) {
		return Expiry{}, errors.New("this expiry may begin with the day or with the month: write the year first, as in 2030-01-31")
	}
	return Expiry{}, errors.New("an expiry is " + ExpiryForms)
}

var dayOrMonthFirst = regexp.MustCompile(`^\d\d?[-/]\d\d?[-/]\d\d`)

// dateLayouts are the ways to write a date that have one reading, the commonest first. With no zone, it is in UTC.
// No zone is taken by its name but UTC and GMT, since the library would take one that it does not know for UTC.
var dateLayouts = func() []string {
	layouts := []string{time.RFC3339, time.DateOnly}
	for _, day := range []string{"2006-1-2 ", "2006-1-2T", "2006/1/2 ", "2.1.2006 ", "2 Jan 2006 ", "2-Jan-2006 ", "2 January 2006 ", "Jan 2, 2006 ", "January 2, 2006 ", "Mon, 2 Jan 2006 "} {
		layouts = append(layouts, day[:len(day)-1])
		for _, clock := range []string{"15:04:05", "15:04"} {
			for _, zone := range []string{"", "Z07", "Z07:00", "Z0700", " Z07:00", " Z0700", " UTC", " GMT", " Z0700 UTC"} {
				layouts = append(layouts, day+clock+zone)
			}
		}
	}
	return layouts
}()

func parseDate(text string) (time.Time, bool) {
	const secondsDigits, millisecondsDigits = 10, 13 // of a Unix time from 2001 to 2286
	if len(text) == secondsDigits || len(text) == millisecondsDigits {
		if n, err := strconv.ParseUint(text[:secondsDigits], 10, 64); err == nil && strings.Trim(text, "0123456789") == "" {
			return time.Unix(int64(n), 0), true
		}
	}
	for _, layout := range dateLayouts {
		if t, err := time.Parse(layout, text); err == nil {
			return t, true
		}
	}
	return time.Time{}, false
}
