# promise-531: `tail --cursor` on a slow terminal did not save what it had printed before a signal

- **Found by:** An independent model tester. v0.2.0 has it too.
- **Symptom:** After SIGTERM, `tail` exited 0 with 868 events printed and the cursor at 0, so the next run repeated them.
- **Cause:** The cursor advanced only after a whole page was written, and a signal ends the output between two chunks of a page.
- **Fix:** For a terminal, the cursor follows the last chunk that was written whole, as the resume hint does since [wrong-450](wrong-450-resume-hint-repeats-events.md). A failed write, a pipe and a socket behave as before.
- **Cost:** None.
- **Tests:** `TestCursorFollowsTheWrittenChunksOfAnInterruptedPage`, and the case `cursor_on_terminal_repeats_after_signal`.
