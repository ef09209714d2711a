# Held appends closed a member's window to other clients

The leader now [states which appends it defers](../decisions/blocks.md), which replaced the probes below and closed the bug.

- **Found by:** An independent model tester.
- **Symptom:** One producer's appends that waited for a missing predecessor delayed other producers on its gateway by 5 s. One held append blocked another client's resend. Resends during an archive outage got other clients refused.
- **Cause:** Only a later stored append showed a member that earlier ones are held, and its probes rarely were such an append. They were the oldest waiting appends, which were held too, and expiring appends kept the window moving, so that no probe was due.
  The leader took the late refusals of held appends for a queue, and marked its replies. Each `Producer` also resent its whole backlog whenever its first append was refused.
- **Fix:**
  - A probe is due when nothing was stored for 100 ms, and at once after a probe that overtook other appends. It is an append whose predecessor is not pending, from the smallest sender.
  - Any unmarked reply to a probe frees the window. An unmarked reply that stores nothing starts no overload.
  - The leader starts no marks for a duplicate, or for a refusal that may follow a hold.
  - While its first append is `overloaded`, a `Producer` resends only that.
- **Cost:** Beside a stream of held appends, others wait up to about 150 ms for a probe. A queue that holds only duplicates causes no marks until a stored append is late. A `Producer` needs one more round trip after such a refusal.
- **What remains:** The bug stays open for the archive's case. Its 12 producers resend 24,000 appends at once, which overloads a leader that lacks CPU. On busy CPUs, 4 to 28 of another client's 500 appends still failed, in three runs.
  With the producers started 0.8 s apart, 0, 0 and 3 failed, against 127 and 187 without the fix. An overload refuses all clients below `--client-window` alike, so a full fix must refuse the largest senders first.
  On busy CPUs the case failed in 3 of 7 runs before the fix of [hang-230](hang-230-expired-appends-free-the-window.md), and in 3 of 11 after it.
- **Tests:** `probe_test.go` in `internal/write/admission`, `TestOnlyResultsOfTheQueueMeasureItsDelay`, `TestProducerResendsOnlyItsFirstAppendWhileThatIsOverloaded`, and the cases `held_appends_starve_other_producers`,
  `one_held_append_blocks_a_resend` and `resends_during_archive_outage_cause_refusals_of_other_clients`.
