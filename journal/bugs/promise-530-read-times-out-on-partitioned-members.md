# promise-530: `read` times out on partitioned members before it tries a healthy one (open)

- **Found by:** An independent model tester. The fix of [hang-451](hang-451-read-ignores-timeout.md) brought it back; v0.2.0 has it too.
- **Symptom:** A running `read` loses its server, and the next three candidates are partitioned and lag. It exits 1 after 10 s with the right resume hint, although other members are healthy.
- **Cause:** A member without a leader gets an attempt of up to 5 s, and with `TailRequest.RequiresProgress` these attempts do not renew the deadline.
- **Fixes considered,** from the code; none was implemented:
  - Undoing hang-451 makes `read` wait for ever without a quorum, which is worse than an exit with a hint.
  - Renewing the deadline once for each address without a leader bounds the wait by 5 s for each member. Without a quorum no member has a leader, so with hundreds of them hang-451 returns in effect. Renewing only for voters leaves partitioned gateways and followers.
  - Trying all other candidates first can use up the timeout during a loss of the quorum, although the skipped member has the events. Preferring a member with a leader within a bounded part of the timeout is the likely fix. It changes the choice of servers that all reads share, and needs fault tests of its own.
- **Test:** The case `read_fails_beside_partitioned_voters`, which is expected to fail.
