# hang-3105: The leader evicted a chain that was in use

An independent model tester found it.

**How it showed.** A `Producer` waited 4.4 s if 35,000 other chains started while its first append was held.

**Cause.** `chain.Table` dropped the state. The held append then advanced that state, and its successor waited in a new one.

**Fix.** The table keeps every state to which an attempt refers, and the leader's keeps 131,072 others.

**Tests.** `producer_waits_after_its_chain_is_evicted`, and `TestChainWithAWaitingAttemptIsNeverEvicted`, which fills a small table.
