# loss-3505: a single voter trusted a bind mount of an unmounted directory

An independent model tester found it. The first fix of [loss-3034](loss-3034-single-voter-below-a-mount-point.md) took any mount point for the archive, and a container's volume always is one. A single voter now marks every new directory.

Test: `single_voter_archives_in_bind_mount_of_unmounted_directory`.
