# loss-3121: an attestation loses an event of which a disk has dropped a sector

This bug is open. An independent model tester found it; it is the rest of [loss-13](loss-13-damaged-last-batch.md), and `attestation_loses_event_of_dropped_sector` shows it.

Three voters acknowledge an event, and all hosts lose power within a second. One of the three disks then returns zeros for a sector of that write, and the other two stay away.
The operator attests the damaged voter and the two that never had the event.

No rule for the restart can fix it. In a second history the power cut tears that same write before any acknowledgement, and the two other hosts are destroyed.
The three remaining disks hold the same bytes in both, and the attestation exists to resume the second.

| Option | Result |
|---|---|
| Count a partly written last record as a known loss | A power cut under load tears a write on most voters, so the second history could resume only by a restore. It also misses a write that lies within one sector. |
| Sync a second record before each acknowledgement | It separates the histories, unless the disk drops that record too. Each commit would wait for two syncs in a row. Not built. |

Without an attestation the cluster waits, and loses nothing. The attestation's text states that it vouches for these sectors.
