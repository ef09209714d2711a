#!/usr/bin/env -S python3 -B
"""Steps: a cluster with a local window of 1MiB has archived 40 MiB, and one old archive object is lost. A replica is killed, one bit flips in each of
its two state files, and it is started again. Appends of 20 MiB follow.
Expected: the voter recovers by itself: within 40 s it reports no damage, and its log directory has under 8 MiB.
Control: the state files stay intact."""
import contextlib

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, poll_until, run_case, stop_members, wait_until
from lib_design import append_random_events, get_local_start_offset, list_objects


def measure_mebibytes(voter, pattern):
    byte_count = 0
    for path in voter.data_directory.glob(pattern):
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count >> 20


def list_damage_warnings(voter):
    return [warning for warning in voter.get_status().get("warnings") or [] if "stored batches are damaged" in warning]


def check_voter_recovers():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"]).start_until_ready()
    leader = cluster.find_leader()
    damaged = next(voter for voter in reversed(cluster.voters) if voter is not leader)
    leader.append_events("small", 5000)  # Over 4,096 batches, from which a voter copies the leader's replicated state.
    append_random_events(leader, "before", 160, 250 << 10)
    wait_until(lambda: all(get_local_start_offset(voter) > 5150 for voter in cluster.voters), "the voters to remove events")
    list_objects()[-20].unlink()
    stop_members([damaged])
    for name in () if IS_CONTROL else ("state-1", "state-2"):
        contents = bytearray((path := damaged.data_directory / name).read_bytes())
        contents[20] ^= 1
        path.write_bytes(contents)
    damaged.start_process()
    append_random_events(leader, "after", 80, 250 << 10)
    has_recovered = poll_until(lambda: damaged.is_ready() and not list_damage_warnings(damaged) and measure_mebibytes(damaged, "log/*") < 8, 40)
    expect(has_recovered, f"{damaged.name} has {measure_mebibytes(damaged, 'log/*.seg')} MiB of segments and {measure_mebibytes(damaged, 'log/repair-*')} MiB of "
           f"repair files, local_start_offset {get_local_start_offset(damaged)}, and warns: {list_damage_warnings(damaged)}")
    return "the voter recovered"


run_case(check_voter_recovers)
