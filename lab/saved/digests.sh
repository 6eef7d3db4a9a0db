#!/bin/bash
# Runs the tests that hold format 8's digests on the commit that released it, to show that the digests are that build's.
#
# The tests are taken from the commit that added them, since later ones may have followed a change of name in the product.
set -euo pipefail
cd "$(git rev-parse --show-toplevel)"
released=$(mktemp -d)
trap 'rm -rf "$released"' EXIT
git archive c367350c | tar -x -C "$released"
for package in internal/quota/ledger internal/keeper/store; do
	test=$package/format8_test.go
	added=$(git log --diff-filter=A --format=%H -1 -- "$test")
	git show "$added:$test" | sed '/InFormat8/d' >"$released/$test" # that build knows no later format
	go test -C "$released" "./$package" -run TestFormat8IsAppliedAsItWasReleased
done
