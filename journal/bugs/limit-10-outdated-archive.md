# Restore accepts an outdated copy of the archive

This is open. An independent model tester restored from an old directory and an equally old copy of the archive. `restore` exited 0 with 10 of 60 archived events.

**Why no fix exists.** Those inputs are byte for byte those of a cluster that was destroyed when they were copied, whose restore must succeed. `restore` prints the offset and time at which the log ends.

The case `restore_accepts_outdated_copy_of_archive` is expected to fail.
