# A reader of a cluster that left no trace continues after a second restore

This is open. An independent model tester restored B from a directory of A that ends at offset 4, and then C from one that ends at offset 6, without an archive or a directory of B.
A reader of B resumed at offset 5 in C without a cluster ID, and was served.

**Why no fix exists.** B never had that directory, so the second `restore` has byte for byte the inputs that it has if B never existed. The request `from=5` is also that of a reader of A, which C must serve,
because readers at or below the restore offset continue unchanged. Neither `restore` nor the voters have an input that differs.

**Considered.** The first `restore` could leave a note in its sources, but it writes to none, and the second one uses another directory. C could refuse every offset above 0 without a cluster ID,
which would stop all such readers after every ordinary restore.

Any trace of B already [lowers the offset](restore-of-older-cluster.md): one of its directories, one of its objects, or a registration, which its voters write when they start.
A reader that sends the cluster ID is always refused.

The case `reader_of_untraced_cluster_continues_after_restore` is expected to fail.
