package known

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/sys/release"
)

var freeze = flag.Bool("freeze", false, "record the fields of the newest format, because it is being released")

func TestAReleasedFormatNeverChanges(t *testing.T) {
	path := func(format int) string { return fmt.Sprintf("formats/%d.txt", format) }
	now := Fields()
	if *freeze {
		if err := os.WriteFile(path(release.Format), []byte(now), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	for format := release.OldestFormat; format <= release.Format; format++ {
		then, err := os.ReadFile(path(format))
		if err != nil && format == release.Format {
			return // it has yet to be released
		} else if err != nil {
			t.Fatal(err)
		}
		for _, line := range missing(string(then), now) {
			t.Errorf("format %d has %q, which has been changed or removed", format, line)
		}
		if added := missing(now, string(then)); format == release.Format && len(added) > 0 {
			t.Errorf("format %d has been released, so raise release.Format for these: %q", format, added)
		}
	}
}

// A migration decodes the rows of format 10 with today's messages. A field may go, but its number may never mean something else.
func TestNoNumberOfFormat10HasANewMeaning(t *testing.T) {
	then, err := os.ReadFile("formats/10.txt")
	if err != nil {
		t.Fatal(err)
	}
	place := func(line string) string { // the message, and the number
		words := strings.Fields(line)
		return words[0][:strings.LastIndex(words[0], ".")] + " " + words[1]
	}
	gone := map[string]string{}
	for _, line := range missing(string(then), Fields()) {
		gone[place(line)] = line
	}
	for _, line := range missing(Fields(), string(then)) {
		if old := gone[place(line)]; old != "" && strings.Count(line, " ") > 1 { // enums of one package share a scope
			t.Errorf("%q has the number of %q", line, old)
		}
	}
}

// missing returns the lines of a that b lacks.
func missing(a, b string) (lines []string) {
	for line := range strings.Lines(a) {
		if !strings.Contains("\n"+b, "\n"+line) {
			lines = append(lines, strings.TrimSpace(line))
		}
	}
	return lines
}

func TestWhatAFormatLacksIsHeldBack(t *testing.T) {
	older := checker{5, map[protoreflect.FullName]bool{
		"tollgate.v1.Token.name": true, "tollgate.v1.Token.role": true, "tollgate.v1.ROLE_READ": true,
	}}
	for want, token := range map[protoreflect.FullName]*tollgatev1.Token{
		"":                         {Name: "t", Role: tollgatev1.Role_ROLE_READ},
		"tollgate.v1.Token.tenant": {Name: "t", Tenant: "acme"},
		"tollgate.v1.ROLE_ADMIN":   {Name: "t", Role: tollgatev1.Role_ROLE_ADMIN},
	} {
		err := older.check(token.ProtoReflect())
		if tooNew, _ := errors.AsType[*TooNewError](err); want == "" && err != nil || want != "" && (tooNew == nil || tooNew.Part != want) {
			t.Errorf("%v: got %v, and want %q held back", token, err, want)
		}
	}
}
