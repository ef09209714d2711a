# A checkpoint was installed without one of its files

**Found by** `TestCheckpointInstallationIsAtomic`, when one more read at start-up shifted the seeds of its power losses.

**Cause.** The installation renames the staged files into another directory. The simulated file system can drop such a file from both directories in a power loss.
The next start took the missing source for a finished rename, and moved the log's base beyond the request ID index. Journaling file systems rename atomically.

**Fix.** The installation checks that every file is in place before it moves the base. Otherwise it keeps the log, and the voter copies the checkpoint again.

**Test.** The same test, which now tries four power losses at each operation.
