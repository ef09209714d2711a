# A leader without its replicated state showed trimmed events

- **Found by:** A review of the fix of wrong-3300.
- **Symptom:** Two of three voters had lost their state. The leader confirmed a trim and crashed, and its successor served a leader read below the new start.
- **Cause:** A leader whose segments could not rebuild its state waited for 250 ms, and then stated the start that it knew.
- **Fix:** It waits for the state, and its confirmations fail with `lagging` meanwhile.
- **Cost:** No leader read works under such a leader until it has the state or has transferred. Follower reads do. That is rare: a voter without its state campaigns only if a leader has told it the feature level since its start.
- **What failed:** Restarting all voters without their state elects no leader, so it does not show the bug.
- **Tests:** The case `leader_without_state_shows_trimmed_events`.
