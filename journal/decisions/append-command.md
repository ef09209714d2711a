# Request IDs of `quorlog append`

## Problem

A second run with the same request ID and input must store nothing twice. An input can exceed the 4 MiB limit of one
append, and a slow pipe must be appended line by line, so one user ID has to become many request IDs, the same in every run.

## Options

| Option | Result (derived, not built) |
|---|---|
| Group the lines that have arrived | The groups depend on timing, so a second run conflicts or stores lines twice. |
| Fixed groups of N lines | Deterministic, but a slow pipe waits for N lines, and a file that has grown conflicts in its last group. |
| A content hash in each ID | An edited line is silently stored at the end of the log instead of being reported. |
| One append for each event: `ID`, `ID#2`, ... | Chosen. Deterministic and prompt. It costs one index entry for each line. |

Events are numbered, not lines, so blank lines do not shift the IDs. The first event has the ID itself, so an argument and
the same text on standard input are duplicates of each other.

Pipelining has one trap. If a different, longer file reuses an ID, its first lines conflict, but the lines beyond the earlier
file's end name a predecessor that exists, and commit while the conflicts are in flight. The command therefore finds the stored
prefix by binary search (one lookup for a new ID) and waits for all of its results before it sends the first new event.

## Measured

Single runs of 1,000,000 lines of about 300 bytes, on a default `dev` cluster and a 32-core machine with a load average of 40 to 110
from other work. They show only the order of magnitude.

| Run | Time |
|---|---|
| First | 7.5 s |
| Second, all duplicates | 153 s |

The guess that duplicates are cheaper than new appends was wrong. The cause, from reading the code and not from a profile: for each
duplicate, the leader read the whole batch that holds the original, and scanned its directory. A bulk upload makes large batches, so that work is quadratic in the batch size.
Skipping the stored prefix in the command would hide this, and would also stop it from noticing a changed line. It does not skip.

Of 66 generated variants of two sample files, those with other line endings, byte order marks, blank lines or no final newline gave
the same events, except that CR-only endings and NUL bytes are rejected by name. Variants of the JSON inside a line are stored
as written, because events are opaque bytes.

## A last line without a newline

A run that met a half-written line stored it, and the second run then conflicted for good. Requiring the newline would break `printf x | quorlog append` and
many finished files, so the command looks for evidence instead. For a file, a read lease tells whether any process has it open for writing, and reading
the previous bytes again detects truncation. A pipe has no such signal. There it refuses an incomplete JSON value, a length that a killed writer's
buffer explains (1 in 4,096 finished inputs without a newline has it too), and a stall before the end. A plain line whose writer dies at once is still stored.
