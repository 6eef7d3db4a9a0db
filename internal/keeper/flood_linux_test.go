package keeper

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

const firstLine = "POST /tollgate.v1.AdminService/WhoAmI HTTP/1.1\r\n"

// outlastsFlood has a distant operator begin a request, and end it after strangers at its own address have each said something.
func outlastsFlood(n *node, strangersSay string) {
	operator := n.dialAdmin()
	io.WriteString(operator, firstLine)
	var strangers []plainConn
	for i := range 1100 {
		strangers = append(strangers, n.dialAdmin())
		io.WriteString(strangers[i], strangersSay)
	}
	io.Copy(io.Discard, strangers[0]) // until it has been pushed out
	fmt.Fprintf(operator, "Host: k\r\nAuthorization: Bearer %s\r\nContent-Length: 2\r\n\r\n{}", root)
	if res, err := http.ReadResponse(operator.answers, nil); err != nil || res.StatusCode != http.StatusOK {
		n.Errorf("the operator was pushed out by strangers who said %q: %v", strangersSay, err)
	}
	for _, c := range strangers {
		c.Close()
	}
}

// The flood must be over within the 10 s that a keeper waits for a request's headers.
func TestAlone_AFloodFromAnOperatorsOwnAddressDoesNotPushItOut(t *testing.T) {
	outlastsFlood(alone(t), "P")
}

func TestAFloodThatIsJustLikeAnOperatorDoesNotPushItOut(t *testing.T) {
	if knownbug.Shows(t, "K5", "the operator was pushed out") {
		return
	}
	outlastsFlood(alone(t), firstLine)
}
