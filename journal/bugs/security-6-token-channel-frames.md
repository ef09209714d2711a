# The token channel bypassed the memory budget

- **Found by:** An independent model tester.
- **Symptom:** 150 connections with a monitor token took a leader with a limit of 512 MiB to 1,240 MiB.
- **Cause:** The channel accepted frames of 8 MiB before it checked the scope, and charged none of them.
- **Fix:** A request may have 8 KiB, four times the largest token. A budget would have let clients evict the connections on which members fetch revocations.
- **Cost:** None.
- **Tests:** The case `token_channel_bypasses_memory_budget`.
