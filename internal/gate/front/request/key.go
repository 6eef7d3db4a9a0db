package request

// HoldsKey reports whether a header is one in which a call's key may be.
func (t *Trust) HoldsKey(name []byte) bool {
	is := func(lower string) bool { return len(name) == len(lower) && hasPrefix(name, lower) }
	return is(names[authorization]) || t.KeyHeader != "" && is(t.KeyHeader)
}
