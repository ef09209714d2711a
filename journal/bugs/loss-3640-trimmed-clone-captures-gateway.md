# A gateway followed another history once that was trimmed

- **Found by:** An independent model tester.
- **Symptom:** A running gateway refused voters from old images until they trimmed its anchor. It then acknowledged an append in their history, and refused production.
- **Cause:** Since the fix of hang-3460, a voter repeats a requested position that it has trimmed, and the member took that for a successful comparison.
- **Fix:** A member remembers each voter that failed a comparison, and admits it only after a real one.
- **Rejected:** Remembering the failure only for one anchor, which the other voters advance.
- **Cost:** If such a voter gets the right log back and trims the member's anchor before they meet, the member avoids it until its anchor advances or it restarts. A member that never compared cannot know.
- **Tests:** The case `trimmed_clone_captures_running_gateway`.
