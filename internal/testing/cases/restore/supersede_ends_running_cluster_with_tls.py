#!/usr/bin/env -S python3 -B
"""Steps: a cluster with TLS runs, but the drill uses a copy of its archive, whose manifest does not advance. The operator passes --supersede by mistake,
without and with --admin-credentials. Then the cluster is lost, and empty voters already wait at its addresses.
Expected: both mistakes are refused, because a voter answers. The empty voters do not keep --supersede with --admin-credentials from restoring."""
import shutil

from harness import Cluster, create_archive_flags, expect, run_case, run_restore, start_members, stop_members, wait_until
from lib_known import SecureCluster, set_voter_count


def check_voters_are_probed():
    cluster = set_voter_count(Cluster(voter_flags=create_archive_flags()), 3)
    secure = SecureCluster(cluster)
    cluster.start_until_ready()
    secure.run_admin("append", "payment")
    wait_until(lambda: secure.get_archive_status()["end_offset"] == 1, "the upload")
    shutil.copytree("archive", "replica", ignore=shutil.ignore_patterns("*.tmp"))
    flags, credentials = ["--archive", "replica", "--supersede", "--data-dir", "restored"], ["--admin-credentials", "credentials/admin"]
    for extra_flags, expected in (([], "--admin-credentials"), (credentials, "a voter answers at")):
        result = run_restore(*flags, *extra_flags)
        expect(result.returncode == 1 and expected in result.stderr, f"with {extra_flags}, restore exited with {result.returncode}: {result.stderr}")
    stop_members(cluster.voters)
    for voter in cluster.voters:
        shutil.rmtree(voter.data_directory)
        voter.replace_runtime_directory()
    start_members(cluster.voters)
    wait_until(lambda: all(voter.send_request("/healthz")[0] == 200 for voter in cluster.voters), "the empty voters")
    result = run_restore(*flags, *credentials)
    expect(result.returncode == 0, f"beside empty voters, restore exited with {result.returncode}: {result.stderr}")
    return "only the running cluster refused --supersede"


run_case(check_voters_are_probed)
