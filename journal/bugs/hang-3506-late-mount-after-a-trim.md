# hang-3506, hang-3605, loss-3606, loss-3607: a single voter that accepted a late mount

Independent model testers found these in the fix of [loss-3034](loss-3034-single-voter-below-a-mount-point.md), before any release. That fix let a single voter register in an empty file system that was mounted later, and write its objects again.

| Bug | What happened |
|---|---|
| hang-3506 | After a trim, the voter never accepted the mount. |
| hang-3605 | Beyond its local window, it accepted the mount and uploaded nothing. |
| loss-3606 | Once hang-3506 was fixed, it wrote the objects of a trimmed log again, but not the checkpoint, so the archive restored nothing. |
| loss-3607 | A confirmed voter also accepted a container's bind mount of an unmounted directory, without a warning. |

All four come from taking an empty directory for the archive, which is what loss-3034 was about. The mechanism is removed.
As in v0.4.0, the voter warns and uploads nothing. It has removed no event, and the operator moves the covered directory's contents to the file system.

Tests: `confirmed_single_voter_archives_below_mount_without_warning`, and `single_voter_continues_in_copy_of_covered_directory`, which replaces the testers' three cases of the automatic acceptance.
