# hang-3506: after a trim, a single voter never accepted the late mount

An independent model tester found it. The fix of [loss-3034](loss-3034-single-voter-below-a-mount-point.md) required that the voter had removed no segment. It now requires only that it has removed none that is not expired.

Test: `trimmed_single_voter_refuses_late_mount`.
