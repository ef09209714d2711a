# `recover` and the dashboard advised starting voters that ran

- **Found by:** An independent model tester.
- **Symptom:** After three lost disks all five voters ran, and both said that starting voters resumes appends. Only a restore does.
- **Cause:** They advised starting every voter that another waits for, without checking whether it answers.
- **Fix:** That advice names only voters that do not answer. For the others, both refer to the voters' warnings, which name the restore. The dashboard no longer promises that appends resume.
- **Cost:** None.
- **Tests:** The case `recover_advises_starting_running_voters`, and `TestDashboardAdvisesARestoreAfterThreeLostDisks`.
