# loss-72: Listings of the archive omitted linked subdirectories

- **Found by:** An independent model tester, as a lead.
- **Symptom:** In a directory archive, a listing lacked the objects below a symbolic link, so `restore` could not see them.
- **Cause:** `fs.WalkDir` follows no link below its root.
- **Fix:** A listing follows links to directories, and fails if a link's target is missing.
- **Cost:** None.
- **Tests:** `TestDirectoryListingFollowsSymbolicLinks`, both of whose checks fail without the fix. The effect on `restore` is from reading.
