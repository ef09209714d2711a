# One deadline and retry policy for a bucket

**Problem.** Requests had their timeouts in six places and their retries in three: the library repeated reads once, two loops waited out throttling for commands, and uploads were never repeated.
A listing's callback counted toward its stall timeout, which a slow deletion would have hit, and the new calls for deletions had no deadline at all.

**Options.** A wrapper around any store would also cover directories, but no context interrupts a file system call, so it could only add goroutines that outlive their callers' callbacks.
A total deadline suits neither a 32 MiB upload at a paced rate nor a listing of millions of keys.

**Choice.** `callPolicy` runs every request to a bucket. It ends one that makes no progress, and does not count the time that the caller itself takes. The library's retries are off.
What stays in package `archive` is not about single requests: a client's read has 3 s, and repeated server errors for one object are classified as damage.

Keys from a role are never tried by default. A voter without keys would otherwise wait for a metadata address on hosts that have none.
