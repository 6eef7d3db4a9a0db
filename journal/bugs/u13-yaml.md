# U13: names and numbers changed as they were read from YAML

**Fixed.** A scalar now means what its place asks for.

**Found by** the outside readers of bea300c.

`apply` read `tenant: 000123` as `83`, and deleted that tenant's rules. `1.10` became `1.1`, `limit: 0100` was 64, and `limit: 1.5` was 1.
The library guesses a type from the text, and then converts the value to the field's type.

`config.Decode` reads manifests, rule tests, node configs, settings from the environment and the lab's scenarios. It now gives each scalar the type of its field first.
A name is the text that was written, as a value, a key of a map or a member of a list, and through aliases. A number is decimal unless it begins with `0x`, `0o` or `0b`, and is refused
if it would be rounded. A field that is `null` counts as left out, but where that could be a name, as in `plan: null`, the file is refused. What we write has quotes wherever a reader might guess.

The tests are in `internal/config/decode_test.go`, and `cmd/tollgate/testdata/apply-names.txtar`.

**Cost.** A file that relied on the old reading now means what it says: `tenant: 000123` no longer describes 83. Look with `--dry-run` first.

**A second reader** compared the old reading with the new on some eighty odd files, with aliases, merges and nulls. No name changed. But `tenant: null` in a grant of `admin_oidc` kept a keeper from starting,
and for no reason, since a role that needs a tenant is refused without one. It counts as left out again: `TestAGrantsTenantMayBeNull`.

**A third reader (S27)** compared our reading of 60,000 generated files with another parser's, and mended three faults of the library.

- In a map of rules, limits or plans, an entry that was merged with `<<` replaced the map's own, if it came later. So `apply` saved another rule than the file meant.
- A tab inside a scalar with no quotes was dropped, so `limit: 1<tab>0` was 10. Some spaces and empty lines in a scalar of several lines were dropped too.
- In a file from Windows, a quoted scalar of several lines kept its line breaks, and had more.

The tests are `TestAMapsOwnEntryWinsOverAMergedOne` and `TestWhiteSpaceInAScalarIsReadAsYAMLSays`. Fourteen files still differ in more than the space around a value. They have a lone `?`, an anchor with no key, or an escaped space at the end of a line.

**A fourth reader** tried two dozen files with nested and repeated merges, tabs in lists, block scalars behind anchors and comments, and bare carriage returns. Each was read rightly or refused.
