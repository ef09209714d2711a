# crash-3097: 30 appends of 4 MB take a gateway of 128 MiB beyond its limit

This bug is open. An independent model tester found it, and `large_appends_exceed_gateway_memory_limit` shows it.

`reallocatePending` allocates a frame's buffer before it reserves that. Reserving first changed nothing: the peak was 146 to 184 MiB in three runs on busy CPUs, against 163 MiB before.
The excess is probably garbage. A frame's reservation ends when it is complete, the full queue refuses the append, and the client sends another 4 MB at once.
The next attempt should leave such a frame in its socket until the queue has room, or reuse its buffer.
