# Stopped voters' wrong clocks counted for ever

- **Found by:** An independent model tester.
- **Symptom:** Two voters stopped, one after the other, with clocks a year ahead. One more wrong clock then put the log's time a year ahead for good. One step of a single voter's clock does the same.
- **Cause:** A reading was retained while its voter was unreachable, and nothing could correct it.
- **Fix:** A reading that is 2 s old and disagrees with the majority is discarded, while a majority of readings remains. Discarding every old reading would let one slow clock lower timestamps whenever two voters are down. The single voter is not fixed, and is listed as limit-7: it sees the same step whether its clock has become wrong or has been corrected, so following it and ignoring it each misdate events in one of the two cases. Refusing appends for a while after a step would narrow that, and is not built.
- **Cost:** None.
- **Tests:** `TestVotersThatStopWithWrongClocksDoNotBecomeAMajority` and the case `readings_of_stopped_voters_move_time_to_future`.
