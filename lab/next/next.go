// Package next builds an invented release that follows this one, so that upgrades can be tested before
// there is anything to upgrade to. It is the product's source with an overlay, as in package plant.
//
// The release adds a format, and in it a kind of change. `lockTenant` denies a tenant's calls, and gates
// are sent it as it is, so an older keeper or gate that met one would have to stop. It needs a row for the
// tenant in a new table, which a migration fills, so it fails for an old tenant unless the disk was migrated.
package next

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	gengo "google.golang.org/protobuf/cmd/protoc-gen-go/internal_gengo"
	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/pluginpb"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/wire/known"
	"github.com/tollgate/tollgate/lab/plant/overlay"
)

// The next release's name, and the format that it adds.
const (
	Version = "next"
	Format  = release.Format + 1
)

// edits each replace the first place where a file has some text.
var edits = []struct{ file, old, new string }{
	{"internal/sys/release/release.go", `Version = "dev"`, fmt.Sprintf("Version = %q", Version)},
	{"internal/sys/release/release.go", fmt.Sprint("\tFormat = ", release.Format), fmt.Sprint("\tFormat = ", Format)},
	{"internal/sys/release/release.go", fmt.Sprint("OldestFormat = ", release.OldestFormat), fmt.Sprint("OldestFormat = ", release.Format)},
	{
		"internal/policy/validate.go", "\tcase *tollgatev1.Change_SuspendTenant:\n",
		`case *tollgatev1.Change_LockTenant:
			return ".lockTenant", validName("id", c.LockTenant.GetId())
		case *tollgatev1.Change_SuspendTenant:
		`,
	},
	{
		"internal/keeper/store/edit.go", "\tcase *tollgatev1.Change_SuspendTenant:\n",
		`case *tollgatev1.Change_LockTenant:
			return c.LockTenant.GetId(), ""
		case *tollgatev1.Change_SuspendTenant:
		`,
	},
	{
		"internal/keeper/store/edit.go", "\tcase *tollgatev1.Change_ReserveScope:\n",
		`case *tollgatev1.Change_LockTenant:
			t.lockTenant(c, u)
		case *tollgatev1.Change_ReserveScope:
		`,
	},
	{"internal/policy/draft.go", "return c.GetPutTenant() == nil &&", "return c.GetLockTenant() == nil && c.GetPutTenant() == nil &&"},
	{
		"internal/policy/draft.go", "\tcase *tollgatev1.Change_PutTenant:\n",
		`case *tollgatev1.Change_LockTenant:
			d.edit(c.LockTenant.GetId()).suspended = true
		case *tollgatev1.Change_PutTenant:
		`,
	},
}

// locksFile is a new file of the store.
const locksFile = `package store

import (
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/sys/release"
)

const lockable table = '~' // tenant → nothing

func init() {
	migrations[release.Format] = func(t *txn) {
		t.scanPrefix(tenants.row(), func(key, _ []byte) bool {
			t.set(lockable.row(key[1:]), nil)
			return true
		})
	}
}

func (t *txn) lockTenant(c *tollgatev1.Change, u *nodev1.Update) {
	if id := c.GetLockTenant().GetId(); t.has(lockable.row([]byte(id))) {
		tenant := t.Tenant(id)
		tenant.Suspended = true
		t.putChange(tenants.row([]byte(id)), &tollgatev1.Change{Kind: &tollgatev1.Change_PutTenant{PutTenant: tenant}}, &t.head.Totals.Tenants, new(nodev1.Update))
		u.Changes = append(u.Changes, c)
	}
}
`

// Build builds the next release at the path out, from the source in root. Flags are passed to go build.
func Build(ctx context.Context, root, out string, flags ...string) error {
	files, err := changedFiles(root)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "tollgate-next-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	edited := overlay.New(scratch)
	for name, text := range files {
		if err := edited.Put(filepath.Join(root, name), text); err != nil {
			return err
		}
	}
	if err := edited.Build(ctx, root, slices.Concat([]string{"-o", out}, flags, []string{"./cmd/tollgate"})...); err != nil {
		return fmt.Errorf("building the next release: %w", err)
	}
	return nil
}

// changedFiles returns the text of each file that the next release adds or changes.
func changedFiles(root string) (map[string]string, error) {
	generated, err := generateChange()
	if err != nil {
		return nil, err
	}
	files := map[string]string{
		"api/tollgate/v1/change.pb.go":                                    generated,
		"internal/keeper/store/locks.go":                                  locksFile,
		fmt.Sprintf("internal/wire/known/formats/%d.txt", release.Format): known.Fields(),
	}
	for _, e := range edits {
		original, err := os.ReadFile(filepath.Join(root, e.file))
		if err != nil {
			return nil, err
		}
		text := cmp.Or(files[e.file], string(original))
		if !strings.Contains(text, e.old) {
			return nil, fmt.Errorf("%s no longer has %q, so bring lab/next up to date", e.file, e.old)
		}
		files[e.file] = strings.Replace(text, e.old, e.new, 1)
	}
	return files, nil
}

// generateChange does what `make generate` would, if change.proto had `TenantRef lock_tenant = 900` among the kinds of Change.
func generateChange() (string, error) {
	change := new(tollgatev1.Change).ProtoReflect().Descriptor()
	request := &pluginpb.CodeGeneratorRequest{FileToGenerate: []string{change.ParentFile().Path()}}
	added := map[string]bool{}
	var add func(protoreflect.FileDescriptor)
	add = func(file protoreflect.FileDescriptor) { // each file must follow those that it imports
		for i := range file.Imports().Len() {
			add(file.Imports().Get(i))
		}
		if !added[file.Path()] {
			added[file.Path()] = true
			request.ProtoFile = append(request.ProtoFile, protodesc.ToFileDescriptorProto(file))
		}
	}
	add(change.ParentFile())

	message := request.ProtoFile[len(request.ProtoFile)-1].MessageType[change.Index()]
	message.Field = append(message.Field, &descriptorpb.FieldDescriptorProto{
		Name: new("lock_tenant"), JsonName: new("lockTenant"), Number: new(int32(900)), OneofIndex: new(int32(0)),
		Label: descriptorpb.FieldDescriptorProto_LABEL_OPTIONAL.Enum(),
		Type:  descriptorpb.FieldDescriptorProto_TYPE_MESSAGE.Enum(), TypeName: new(".tollgate.v1.TenantRef"),
	})
	plugin, err := protogen.Options{}.New(request)
	if err != nil {
		return "", err
	}
	code, err := gengo.GenerateFile(plugin, plugin.FilesByPath[request.FileToGenerate[0]]).Content()
	return string(code), err
}
