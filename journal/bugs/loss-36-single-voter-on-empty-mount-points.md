# A single voter forms a new log on empty mount points

This is open. An independent model tester started a single voter after a reboot, before its disk and its archive directory were mounted. It formed a cluster, and gave offset 0 to another event.

**Why no fix exists.** The voter has its flags, an empty data directory, an empty runtime directory and an empty, writable archive directory. Those are exactly the inputs of a new cluster's first start, which must form.
Several voters [prove that they share the directory](loss-17-unmounted-archive-at-formation.md), but a single one has no witness. A flag for the first start would stay in the service's configuration, or else break every first start.

**Considered.** A mount point that `/etc/fstab` lists and that is not mounted would be a hint. It misses mount units, containers and manual mounts, and refuses a valid directory below an unused entry, such as the `/mnt` of many cloud images.

**Narrowed.** Reproducing the bug showed a worse sequel. Once the disk was mounted, the running voter kept taking appends, and wrote its segments and checkpoint into the real directory, which then no longer opened.
A voter now checks every 50 ms that `--data-dir` still names the directory that it opened, and otherwise exits without the writes of a shutdown. The new log thus ends with the mount, and a restart continues the original one.
The events that were acknowledged before the mount stay in the directory below the mount point. A file that the voter writes between the mount and the next check still reaches the disk.

**Cost.** Two `stat` calls every 50 ms.

**Tests.** The case `late_mount_keeps_data_of_single_voter` passes. `single_voter_forms_log_beside_unmounted_archive` is expected to fail.
