# `append` stored a half-written last line from a pipe

- **Found by:** An independent model tester.
- **Symptom:** The writer died within a line. The part was stored, and the whole line then conflicted for ever.
- **Cause:** A pipe ends in the same way whether its writer finished or died, and `pipeReader` guessed from the timing.
- **Fix:** A pipe's last line needs a newline, unless it is a whole JSON object or array. The guess is removed.
- **Cost:** `printf text | quorlog append` is refused, and needs a newline, `--whole` or an argument.
- **Tests:** `TestPipeStoresALineWithoutNewlineOnlyIfItIsCompleteJSON`.
