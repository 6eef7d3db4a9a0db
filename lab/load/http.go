package load

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/tollgate/tollgate/lab/data"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/scenario"
)

func dialHTTP(c *client, url string) line {
	address := strings.TrimPrefix(url, "http://")
	if c.Scenario.Clients.Protocol == scenario.Unix {
		address = SocketBeside(address)
	}
	return newPool(c, address, spareConns, c.appendRequest, readAnswer)
}

// SocketBeside names the Unix socket of the gate that has an HTTP address. It is in Linux's abstract
// namespace, since a run's folder may have a longer path than a socket can.
func SocketBeside(address string) string { return "@tollgate-lab/" + address }

func (c *client) appendRequest(b []byte, p *pending) []byte {
	b = append(b, "GET /v1/check HTTP/1.1\r\nHost: gate\r\n"...)
	if with, presents := c.Data.AppendCredential(append(b, "Authorization: Bearer "...), p.Key); presents {
		b = append(with, "\r\n"...)
	}
	if p.varied() {
		b = append(b, encodeForHTTP(c.spellOut(p))...)
	} else {
		b = append(b, c.shapes[p.Route].headers...)
	}
	if p.Session != 0 {
		b = append(append(append(b, "Tollgate-Session: "...), p.session...), "\r\n"...)
	}
	b = appendNumber(b, "Tollgate-Min-Version: ", p.Token)
	b = appendNumber(b, "Tollgate-Max-Wait: ", uint64(p.MaxWait))
	return append(b, "\r\n"...)
}

func encodeForHTTP(s data.Shape, facts [][2]string) []byte {
	headers := fmt.Appendf(nil, "X-Forwarded-Method: %s\r\nX-Forwarded-Uri: %s\r\nX-Forwarded-For: %s\r\n", s.Method, s.URI, s.Address)
	for _, fact := range facts {
		headers = fmt.Appendf(headers, "%s: %s\r\n", fact[0], fact[1])
	}
	return headers
}

func appendNumber(b []byte, header string, n uint64) []byte {
	if n == 0 {
		return b
	}
	return append(strconv.AppendUint(append(b, header...), n, 10), "\r\n"...)
}

var errNotHTTP = errors.New("not an HTTP/1.1 response with a length")

// readAnswer reads one response, and reports whether the gate will close the connection after it.
func readAnswer(r *bufio.Reader, a *answer) (closing bool, err error) {
	line, err := r.ReadSlice('\n')
	if err != nil {
		return false, err
	}
	if len(line) < 12 || string(line[:9]) != "HTTP/1.1 " {
		return false, errNotHTTP
	}
	a.status = uint16(number(line[9:12]))
	for length := 0; ; {
		if line, err = r.ReadSlice('\n'); err != nil {
			return false, err
		}
		name, value, ok := bytes.Cut(line, []byte(":"))
		if !ok {
			_, err = r.Discard(length)
			return closing, err
		}
		for i := range name {
			name[i] |= 0x20 // to lower case
		}
		switch value = bytes.TrimSpace(value); string(name) {
		case "content-length":
			length = int(number(value))
		case "transfer-encoding":
			return false, errNotHTTP
		case "connection":
			closing = string(value) == "close"
		default:
			a.header(name, value)
		}
	}
}

// header takes in one header of an answer. Its name is in lower case.
func (a *answer) header(name, value []byte) {
	switch string(name) {
	case "tollgate-reason":
		a.reason = record.ParseReason(value)
	case "retry-after":
		a.retryAfter = uint32(number(value))
	case "tollgate-version":
		a.version = number(value)
	case "tollgate-tenant":
		a.tenant = record.DigestOf(value)
	case "tollgate-session-id":
		a.session = record.DigestOf(value)
	case "tollgate-ticket":
		a.ticket = string(value)
	case "tollgate-window":
		for item := range bytes.SplitSeq(value, []byte(",")) {
			limit, start, _ := bytes.Cut(bytes.TrimSpace(item), []byte("="))
			a.charge(limit, int64(number(start)))
		}
	}
}

// number is zero for what is not one, and the verifier then objects.
func number(digits []byte) uint64 {
	n, _ := strconv.ParseUint(string(digits), 10, 64)
	return n
}
