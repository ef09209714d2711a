# A killed restore left a directory that passed for a voter's

An independent model tester noticed that a killed `restore` leaves a prefix of the log, and that the rerun advises passing it as `--source`. A restore from it exited 0 with a shorter log.

**Cause.** Only a deferred function removed unfinished output, and nothing on the disk marked it.

**Fix.** `restore` syncs a file `restoring` before its first write, and removes it after its last. `serve`, `verify` and `--source` refuse a directory that has it. The rerun replaces
the output, unless the directory also has an entry that no restore creates.

**Cost.** Three more syncs of the directory. The output of a killed restore of an earlier release has no such file.

**Test.** `TestOutputOfAKilledRestoreIsOnlyReplaced`.
