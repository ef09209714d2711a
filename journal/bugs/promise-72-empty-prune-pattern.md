# promise-72: An empty `--pattern` pruned cursors of every name

- **Found by:** An independent model tester, as a lead.
- **Symptom:** `cursors prune --pattern "$UNSET" --yes` selected all cursors.
- **Cause:** The empty string stood for an absent flag.
- **Fix:** It is refused.
- **Cost:** None.
- **Tests:** `cursors_prune.txtar`, in which the command deletes four cursors without the fix.
