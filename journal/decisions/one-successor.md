# Choosing one of two successors

Two clusters that superseded one parent at the same moment both acknowledged appends until their next search of the archive (loss-3054).

| Option | Result |
|---|---|
| A conditional write of one key: `If-None-Match: *`, or an exclusive link | It always has a winner. But a store or proxy that ignores the header answers 200 to both, as the mock bucket of the cases does, and nothing shows that. A repeated failover and `cluster resume` would also need generations of that key. Not built. |
| Each writes its own record, and then lists the others | Chosen. It needs only that a listing shows a finished write, and uses the records that v0.4.0 reads. At least one of two sees the other. The higher ID yields at once, and the lower waits 5 s for that, and otherwise yields itself. |

The timeout decides only whether anyone wins. If a rival stalls for 5 s between its record and its listing, both may yield, and the operator resumes one.

The cluster confirms no write until this has finished, which its lineage in the replicated state records. So a failover needs a writable archive once, during its command.
The steps run only inside a request of that command. A leader that ran them by itself could supersede production days after a failed failover (loss-3053).
