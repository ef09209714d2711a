# loss-3034: a single voter archived below an unmounted mount point

An independent model tester found it at `26864944`. It then removed its segments, and the later mount hid their only copy. Several voters prove a directory by their registrations, and one voter's own proves nothing.

| Option | Result |
|---|---|
| Refuse a directory that is no mount point | It would stop every single voter with a plain directory, also those of earlier releases. |
| Require a mount point only for the first removal | A later start without the mount finds the hidden manifest, and trusts it. |
| Mark a directory that is no mount point | A container's volume always is one ([loss-3505](loss-3505-bind-mount-of-unmounted-directory.md)). |
| Mark every new directory | Chosen. |

At its first registration in a directory, the voter writes `CLUSTER_ID/unconfirmed`. It uploads as before, but removes nothing while that file exists, and says so once the window is full.
After a late mount it warns, and the operator moves the covered contents. [Accepting that mount](hang-3506-late-mount-after-a-trim.md) was tried and removed. Existing archives have no marker, and work as before.

The cost: the operator of a new single voter with a directory deletes one file.

Test: `single_voter_archives_below_mount_point`.
