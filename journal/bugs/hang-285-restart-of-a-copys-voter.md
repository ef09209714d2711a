# hang-285: The restart of a copy's voter retired the original's voters

- **Found by:** An independent model tester.
- **Symptom:** A copy's voter ran at its stopped namesake's address. When it restarted, all four running voters of the original, which had committed nothing since the copy, gave up their names.
- **Cause:** The guard of hang-42 needs a connection to the copy's voter of the peer's name. After a start the original's voters, which keep dialing, connected first.
- **Fix:** For 3 s after its start, such a voter admits no peer at a former address whose name it knows at another. If the copy's other voters take longer to connect, hang-42 applies.
- **Cost:** A voter that returns to its former address can wait 3 s longer for a peer that has just started.
- **Tests:** The case `restart_of_copy_voter_retires_original`. The cases of hang-42 now wait for those 3 s, so that they test what they did before.
