# hang-1900: A forwarded append made an intact voter count as lost

**Found by** simulator seed 2000000799, one of the first 35,000 of a run. It is fixed.

B had been superseded by a clone's abandoned incarnation. That is no loss unless a peer has heard the slot verified under a higher number, which each message states in `VerifiedNumber`.
A forwarder copied the leader's header, with the forwarder's own number, into the append for B. B took it for its own, and durably counted as lost.
After a power cut, with two truly lost disks, three voters looked lost. The cluster waited for an attestation of B, which the simulator grants only below feature level 4.

The forwarder now clears the field. That hides nothing, because a voter accepts forwarded appends only from a leader whose heartbeats reach it directly.
`TestForwardedAppendStatesNoIncarnationOfTheForwarder` fails without the change. The other fields of the header describe the leader, and are the same for every receiver.
