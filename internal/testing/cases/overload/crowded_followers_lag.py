#!/usr/bin/env -S python3 -B
"""Steps: six followers with TLS and one live reader each share one CPU, as thirty share five on one 32-core machine. The log grows by 75 MB/s,
as it does at 400,000 appends a second. With CONTROL=1 the rate is a tenth of that.
Expected: the p99 of their lag is at most 250 ms. The environment can change RATE."""
import json

from harness import IS_CONTROL, QUORLOG, Cluster, expect, require, run_case, run_command, wait_until
from lib_stress import ADMIN_DIRECTORY, get_setting, secure_cluster, split_cpus

FOLLOWER_COUNT = 6
MAX_LAG_MILLISECONDS = 250


def check_lag():
    follower_cpus, other_cpus = split_cpus(1)
    cluster = Cluster(voter_flags=["--cpus", other_cpus, "--memory-limit", "1GiB"])
    cluster.add_member("gateway").flags += ["--cpus", other_cpus]
    for index in range(FOLLOWER_COUNT):
        cluster.add_member("follower", f"follower-{index}").flags += ["--cpus", follower_cpus, "--tail-size", "32MiB", "--cache-write-rate", "4MiB", "--no-key-index"]
    secure_cluster(cluster)
    cluster.start_until_ready()
    client_flags = ["--servers", cluster.servers, "--credentials", ADMIN_DIRECTORY]
    wait_until(lambda: run_command(QUORLOG, "members", *client_flags).stdout.count("follower-") >= FOLLOWER_COUNT, "the voters to list all followers")
    rate = get_setting("RATE", 4_500) // (10 if IS_CONTROL else 1)
    bench = run_command("taskset", "-c", other_cpus, QUORLOG, "bench", *client_flags, "--rate", rate, "--event-size", "16KiB", "--payload", "random",
                        "--producers", 100, "--duration", "6s", "--json", timeout_seconds=120)
    require(bench.stdout, f"bench printed no result: {bench.stderr}")
    result = json.loads(bench.stdout)
    lag_ms = result["follower_lag_p99_ms"]
    summary = f"the lag's p99 is {lag_ms} ms at {result['acknowledged_per_second']:.0f} appends a second"
    expect(lag_ms is not None and lag_ms <= MAX_LAG_MILLISECONDS, summary)
    require(result["acknowledged_per_second"] >= 0.9 * rate, f"the voters stored less than the rate of {rate}: {summary}")
    return summary


run_case(check_lag)
