# Protocol code without sockets, disks or clocks

## Problem

The failures that matter here need a particular interleaving of crashes, partitions and unsynced writes. Tests with
real processes rarely hit one and cannot replay it.

## Options

- **Goroutines under `testing/synctest`.** It simulates time, but goroutine scheduling remains nondeterministic.
- **A separate model of the protocol.** The throwaway models found several design errors, but they cannot find a bug in
  the product.
- **State machines with injected time, links, file system and randomness**, as in etcd's raft library and TigerBeetle.

## Decision

The third. One seeded simulator runs the same code as a real node. Files go through Pebble's `vfs.FS`, so that a test can
drop unsynced writes or fail a call.

Imports are restricted for a second reason. One package defines every message that crosses an organization's boundary,
and the packages that handle the shared graph cannot import those that hold content. A privacy audit therefore has
little code to read.
