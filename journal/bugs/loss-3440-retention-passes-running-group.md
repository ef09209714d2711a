# The retention removed records that a running group had yet to read

- **Found by:** A review of the fix of loss-3002.
- **Symptom:** A paused consumer that had never committed read none of its 5 records.
- **Cause:** The retention ignored all groups without an offset, so that those which never commit could not stop it for ever.
- **Fix:** It stops at them, and the status names the group. Once a trim has named such a group, each later trim repeats the name while the group runs without an offset.
- **Rejected:** Creating passed cursors for such a group. They would have no owner, and so would the group.
- **Not covered:** A group with a generated ID and no offset stops only the command. The manual advises those to turn commits off, and each start has a new ID.
- **Tests:** The case `retention_removes_records_of_running_group_without_commit`.
