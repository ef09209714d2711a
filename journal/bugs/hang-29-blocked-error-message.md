# A voter whose log pipe was full did not exit after a failed sync

- **Found by:** An independent model tester.
- **Symptom:** The voter had stopped serving, but its process stayed, so its supervisor did not restart it.
- **Cause:** The log itself never blocks, but `cli.Run` printed the final error with a blocking write.
- **Fix:** `serve`, and any command after a signal, gives that write 500 ms. Other commands still wait, so that a pager gets the message.
- **Cost:** The last message is lost if nobody reads the log.
- **Tests:** The case `voter_with_blocked_log_does_not_exit_after_disk_failure`.
