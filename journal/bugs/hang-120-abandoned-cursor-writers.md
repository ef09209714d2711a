# Abandoned writes kept a contended cursor blocked

- **Found by:** An independent model tester. An attempt to fix [hang-27](hang-27-distant-cursor-writer.md) caused it, and was never released.
- **Symptom:** After one pause of a gateway, no write of a cursor with eight HTTP writers succeeded any more.
- **Cause:** Each abandoned write in the leader's queue reserved the cursor's lock for 2 s. The writers behind it timed out, and became the next abandoned ones.
- **Fix:** The queue is removed. Releasing all waiters after an unused reservation would still let a stopped writer delay the others.
- **Cost:** hang-27 is open again.
- **Test:** The case `abandoned_cursor_writes_block_the_cursor`.
