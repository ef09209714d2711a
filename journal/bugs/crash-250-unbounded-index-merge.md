# crash-250: one merge of all index runs exceeded the memory limit

**Found by** an independent model tester.

**Symptom.** A voter with `--memory-limit 512MiB --index-memory 3MiB` that caught up on 36 million appends, or rebuilt its index from them, reached 2,278 runs and then 693 MiB.

**Cause.** A merge started only while no table was sealed, and during a rebuild one always is. The next merge then took every run, each with a read buffer of 256 KiB.
`OpenCheckpoint` also opened every run at once.

**Fix.**

- A merge has at most 32 inputs. Such a merge preempts only one of twice its size, so a backlog of runs, as an earlier release or a full disk leaves it, is merged in sequence.
- Once a lookup probes 32 runs, each step of a flush reserves 8 steps for merges before the next flush. The reservation ends if no merge is due or has disk space, or if one fails.
  An absolute priority for merges would block inserts, and with them appends, for the whole of a large merge.
- A checkpoint's source keeps at most 128 files open ahead of the receiver. A refusal above some run count would also hit large, fully merged indexes.

A first attempt counted files instead of runs for each lookup. That changed the merges of an ordinary index with shards, which has 16 files for each such run.

**Cost.** A rebuild of more than 32 tables (22 million IDs by default) includes its merges, so the voter is ready later, and has few runs then.
A copy of more than 128 files is repeated if a merge removes one that is not open yet; the receiver keeps what it has. No format changed.

**Tests.** `TestRunsAreMergedWhileATableIsAlwaysSealed`, `TestFailingMergesDoNotBlockFlushesAndLaterOnesHaveBoundedInputs`, `TestCheckpointOfManyRunsOpensABoundedNumberOfFiles`,
and the case `unmerged_index_runs_exceed_memory_limit`, which runs only by name.
