#!/bin/bash
# Usage, from the repository's root: run.sh [-scenario split|return|burst|slow|pause] [-seed N] [-cost FACTOR] [-trace 0]
# Patches a copy of HEAD, so that each organization publishes several chains and disks keep no durable copy, and runs
# one scenario. It needs 9 GB. The patch applies to the commit that last changed it.
set -e
copy=$(mktemp -d)
trap 'rm -r "$copy"' EXIT
git archive HEAD | tar -x -C "$copy"
patch -s -p1 -d "$copy" <"$(dirname "$0")/model.patch"
cd "$copy"
GOGC=70 go test ./internal/graph/replica -run TestFullRate -timeout 0 -v "$@"
