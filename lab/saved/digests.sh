#!/bin/bash
# Runs the tests that hold a format's digests on the commit that released it, to show that the digests are that build's.
#
# The tests are taken from the commit that added them, since later ones may have followed a change of name in the product.
set -euo pipefail
cd "$(git rev-parse --show-toplevel)"
releases=$(mktemp -d)
trap 'rm -rf "$releases"' EXIT

check() { # FORMAT COMMIT LATER, where LATER marks the lines that speak of a format which that build does not know
	local released=$releases/$1 package added test
	mkdir "$released"
	git archive "$2" | tar -x -C "$released"
	for package in internal/quota/ledger internal/keeper/store; do
		added=$(git log --diff-filter=A --format=%H -1 -- "$package/format$1_test.go")
		for test in $(seq -f "$package/format%g_test.go" 8 "$1"); do
			git show "$added:$test" | sed "/$3/d" >"$released/$test"
		done
		go test -C "$released" "./$package" -run "TestFormat$1IsAppliedAsItWasReleased"
	done
}
check 8 c367350c InFormat8
check 9 b16d4dae BeforeFormat10
