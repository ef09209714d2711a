# Cursor names took the status beyond one frame

- **Found by:** An independent model tester.
- **Symptom:** After a read-only token created 6,000 cursors with names of `<`, `status`, `recover` and `cursors prune` failed.
- **Cause:** JSON encoding wrote each `<` as six bytes. Neither the status nor the list of cursors had a bound in bytes, and a frame above 8 MiB closed the connection. The status also failed while other clients filled the memory budget.
- **Fix:** Documents have no HTML escaping, so a valid name at most doubles. A status omits its cursors, with a warning, if it exceeds 7 MiB, the budget is full, or no slot for building it is free within 500 ms. From wire version 3 a client accepts replies of 16 MiB, which covers the list of all cursors.
- **Cost:** Under overload a status can lack its cursors. An older client gets `too_large` for a list above 8 MiB, and needs a prefix or HTTP.
- **Tests:** `TestStatusFitsInTheFrameOfEveryRelease`, `TestCursorListMayExceedARequestFrameAndTheBudget`, and the case `cursor_names_disable_status_and_recover`.
