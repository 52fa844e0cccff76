# Node lifecycle: first start, storage failure, backup and root key replacement

All options here were decided by argument or by a failing test; none has a performance figure.

**Bootstrap is a file in the data directory.** A configuration key stays set, and then three wiped disks look like a first
start. A command-line flag has the same flaw once it is in a service unit. The mark disappears with the data, and the node
removes it when it is first ready.

**A storage failure closes and reopens the core inside the process.** Exiting would leave recovery to a supervisor, and
nothing would answer `/readyz` with the cause while the disk stays full. Retrying the failed call is wrong after a failed
fsync. Reopening runs the recovery of a restart, so there is no second recovery path to test. An error at the first opening
ends the process unless it is `ENOSPC`, `EDQUOT` or `EIO`: another network's directory does not heal by waiting.

**The data directory's own name must be synced.** The first version created it with `MkdirAll` only. The simulator's disk
showed that a power loss could then drop it, with every synced file inside.

**Backups stream over the API port.** The first plan was a Unix socket in the data directory. It would have bypassed tokens
and the access log for the one operation that reads all content, and socket paths are limited to 108 bytes. The block store
first copied itself into a directory, which needs the store's size again in free space; it now hands over one file at a time.

**A reload accepts a mesh certificate that does not verify yet.** Refusing it looked safer, but then a root key cannot be
replaced. The amendment invalidates the old certificates, every neighbor that applies it closes its link, and a node that
has not received it yet can neither load the new certificate nor learn that it should. So the new certificates are loaded
first, while the old links are still open. For the same reason the certificate alone does not fail `/readyz`. `lace config check`
and a warning in the log catch a certificate that is simply wrong.

**Devnet ports are reserved with UDP sockets.** Probing for free TCP ports and releasing them failed once in eight runs of
the end-to-end tests on a busy machine: another network took the same ports before the nodes had started. Holding the UDP
port of the same number excludes other devnets without blocking the node.
