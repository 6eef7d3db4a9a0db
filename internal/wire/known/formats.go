package known

import (
	"embed"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/release"
)

//go:embed formats
var formats embed.FS

// A TooNewError says that this release knows a part of a message, and the cluster's format does not have it.
type TooNewError struct {
	Part   protoreflect.FullName
	Format uint32 // the cluster's
}

func (e *TooNewError) Error() string {
	return fmt.Sprintf("%s is newer than the cluster's format, which is %d: upgrade every node, and then run `tollgate upgrade finish`", e.Part, e.Format)
}

// CheckIn is Check for a message that nodes of an older release may have to apply. It also fails, with a
// *TooNewError, if the message uses a field or an enum's value that the cluster's format does not have.
//
// It goes by a list of what each format had, so a new field is held back without anybody having to mark it.
func CheckIn(format uint32, m proto.Message) error {
	if format >= release.Format {
		return Check(m)
	}
	return checker{format, released()[format]}.check(m.ProtoReflect())
}

// released holds the names of the fields and enums' values of each released format.
var released = sync.OnceValue(func() map[uint32]map[protoreflect.FullName]bool {
	all := map[uint32]map[protoreflect.FullName]bool{}
	for format := range uint32(release.Format) {
		text, _ := formats.ReadFile(fmt.Sprintf("formats/%d.txt", format)) // without a list, a format has nothing
		all[format] = map[protoreflect.FullName]bool{}
		for line := range strings.Lines(string(text)) {
			name, _, _ := strings.Cut(line, " ")
			all[format][protoreflect.FullName(name)] = true
		}
	}
	return all
})

// Fields lists this release's fields and enums' values that can be in the log, in a keeper's state or in
// the feed to gates. Each is a line such as "tollgate.v1.Limit.cost 8 optional uint32".
func Fields() string {
	lines := map[string]bool{}
	var add func(protoreflect.MessageDescriptor)
	add = func(m protoreflect.MessageDescriptor) {
		for i := range m.Fields().Len() {
			f := m.Fields().Get(i)
			line := fmt.Sprintln(f.FullName(), f.Number(), f.Cardinality(), f.Kind())
			if lines[line] {
				return // this message has been seen
			}
			lines[line] = true
			if f.Message() != nil {
				add(f.Message())
			}
			for j := 0; f.Enum() != nil && j < f.Enum().Values().Len(); j++ {
				value := f.Enum().Values().Get(j)
				lines[fmt.Sprintln(value.FullName(), value.Number())] = true
			}
		}
	}
	for _, root := range []proto.Message{
		new(nodev1.Proposal), new(nodev1.Command), new(nodev1.Feed),
		new(nodev1.Head), new(nodev1.PlanRow), new(nodev1.Receipt),
	} {
		add(root.ProtoReflect().Descriptor())
	}
	return strings.Join(slices.Sorted(maps.Keys(lines)), "")
}
