# An empty mount point passes for a lost archive

**Found by.** A reproduction for `graph.archive_directory`, ported to `archive.directory`.

**How it showed.** With the volume unmounted, nodes reported a damaged archive, and the leader wrote new objects to the disk below the mount point.

**Cause.** The store required only that the configured directory exists, which a mount point does.

**Fix.** Once a node has deleted local segments, and so has `graph/floor`, the organization's subdirectory must exist too. The error names it, so the operator
creates it if the archive is really lost. That needs no new file, and holds for the offline commands too.

**Left.** Before that, the leader writes below an empty mount point. No sibling on another machine verifies those segments, and the followers report an old backup.

**Test.** endtoend `TestContinuousBackupOutlastsTheLossOfAllDisks`.
