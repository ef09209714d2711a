# Member-wide bounds on clients

Each connection was bounded, but their sum was not. `TestStalledClientsOccupyBoundedMemory` stalls 500 clients of one kind. Live
heap in MiB, measured once each:

| Stalled in | No budget | 256 MiB budget |
|---|---|---|
| The kind with the smallest heap | 509 | 155 |
| The kind with the largest heap | 1,533 | 273 |

| When the budget is full | Verdict (reasoned; only the last was built) |
|---|---|
| Wait | Partial requests deadlock, each holding a part and waiting for more. |
| Refuse | Stalled clients lock out all large requests and reads until their 10 to 30 s timeouts, and can then return. |
| Evict the oldest | Under a burst of active clients, each evicts another before it finishes. |
| Evict what is unchanged for 1 s, and otherwise refuse | Chosen. Under pressure it also evicts a client that needs over 1 s for one page or frame. |

Sizes round down to 32 KiB, so a small append takes no lock. The connection limit bounds those remainders. Kernel socket
buffers are not counted.

Clients and members share a port, and only the handshake tells them apart. Closing new connections at the client limit would
lock out peers, so a small pool holds them until their handshake, and evicts the oldest. A client that names a member's channel is
outside both budgets, because members are not authenticated.
