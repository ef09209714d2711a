# A running gateway follows a copy at one voter's address

**Found by** an independent model tester. v0.2.0 has it too.

**Symptom.** The voters stopped for a cold copy, and one of the copy's voters got its namesake's address. A gateway that had kept running followed the copy, and appended there after production had resumed.

**Cause.** `checkFirstLeader` applies only to the first leader. The copy holds the gateway's anchor, so its announcement looks like a move of four voters.

**Open; no fix was tried.** The same check for later leaders would extend hang-45 to running members. A review of the seeds after such a move could end the loss when production answers.

**Test.** The case `running_gateway_follows_copy_at_address_of_stopped_voter`.
