# ListGroups called a live group Empty

- **Found by:** An independent model tester.
- **Symptom:** From the code: a group with consumers was also listed as `Empty`, and a filter by that state returned it.
- **Cause:** A group stays with the gateway that has its claim, but the best candidate listed its cursors as an empty group.
- **Fix:** Only the group's coordinator lists it.
- **Cost:** One more read of the replicated state for each ListGroups.
- **Tests:** `TestOnlyItsCoordinatorListsAGroup`.
