# hang-2260: All voters wait beside an attested epoch that three of them lack

This bug is open, and not traced. CI found it at `d0de0574`, after 100,800 other seeds had passed on the same product code. No safety check failed.

    go test ./internal/testing/sim -run '^TestSeeds$' -first-seed 547316674 -seeds 1

Only the first batch is committed. A, D and E have `WaitReasonUnknownAttestation` and wait for B, which has `WaitReasonClonedDirectory`. C has lost its disk.
The simulator's operator applies none of its remedies there. The seed passes at `26864944`, but its schedule may differ, so we do not know whether this is a regression.

CI derives its seeds from the source tree, so the commit that lists this bug no longer runs that seed. It still fails.
