# A running gateway left production for a copy

**Found by** an independent model tester. The partial fix of loss-25 caused it.

**Symptom.** Three of a gateway's five `--join` addresses were outdated. A copy started at them within 15 minutes of the gateway's start. The gateway restarted into the copy, and acknowledged appends there.

**Cause.** `reviewSelection` took a majority of the seeds for the right cluster, but the member sees the same whichever side is the copy.

**Fix.** The member joins neither. It logs an error, closes its ports and waits for the operator. It does not exit, because a supervisor would restart it into the majority's cluster.

**Cost.** Such a member is down until it is restarted, also if it had chosen correctly. A restart with the same `--join`, such as by a liveness probe, joins the majority's cluster, as any new member does.

**Tests.** The case `running_gateway_leaves_for_copy_at_former_addresses`. It and the two cases of [loss-25 and wrong-31](loss-25-wrong-31-provisional-selection.md) restart a member that asks for that in its log.
