#!/usr/bin/env -S python3 -B
"""Steps: a writer starts an epoch, and then 20 more. The cluster is restored to an offset before those 20, and the writer starts 20 epochs again.
With CONTROL, the cluster only restarts.
Expected: the first instance stays fenced, no epoch is returned twice, and only the last one can append."""
from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_command, stop_members
from lib_kafka import run_cli

START_COUNT = 20


def check_epochs():
    cluster = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    voter = cluster.voters[0]

    def start_writers(count):
        return [run_cli(cluster, "writers", "start", "billing", "--timeout", "120s").strip() for _ in range(count)]

    def expect_fenced(fence):
        result = run_command(QUORLOG, "append", "--fence", fence, "charged", "--servers", cluster.servers, "--timeout", "100s")
        expect("fenced" in result.stderr, f"an append with {fence} exited with {result.returncode} {result.stderr}, expected fenced")

    old_fences = start_writers(1)
    voter.append_events("kept", 2)
    old_fences += start_writers(START_COUNT)
    voter.append_events("lost", 1)
    cluster.wait_until_archived(3)
    stop_members(cluster.members)
    if not IS_CONTROL:
        require(not (error := cluster.restore_voters("--end-offset", 1, "--supersede")), error)
    cluster.start_until_ready()
    expect_fenced(old_fences[0])
    new_fences = start_writers(START_COUNT)
    expect(not (shared := set(old_fences) & set(new_fences)), f"two instances have each of {shared}")
    expect_fenced(old_fences[-1])
    expect_fenced(new_fences[0])
    run_cli(cluster, "append", "--fence", new_fences[-1], "charged", "--timeout", "120s")
    expect(new_fences[-1].split(":")[1] in (listed := run_cli(cluster, "writers", "list")), f"the writers are {listed}, expected {new_fences[-1]}")
    return f"only {new_fences[-1]} can append"


run_case(check_epochs)
