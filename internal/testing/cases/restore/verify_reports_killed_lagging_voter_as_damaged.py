#!/usr/bin/env -S python3 -B
"""Steps: the syncs of one replica's segment take 3 s, while the cluster takes appends. The replica gets SIGTERM, and writes its checkpoints.
It gets SIGKILL while it still waits for its log, as from a service manager whose timeout has passed. With CONTROL=1 the syncs are not delayed.
Expected: `verify` exits 0, because a kill damages nothing."""
import signal
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, require, run_case, run_command, start_process, stop_members, wait_until


def verify_killed_replica(replica):
    """Return the output of `verify`, which must exit 0."""
    checkpoint_path, (segment_path,) = replica.data_directory / "logstate", (replica.data_directory / "log").absolute().glob("*.seg")
    previous_checkpoint = checkpoint_path.read_bytes() if checkpoint_path.exists() else None
    if not IS_CONTROL:
        start_process("strace.log", "strace", "-f", "-qq", "-o", "/dev/null", "-p", replica.process.pid, "-P", segment_path, "-e", "trace=fdatasync",
                      "-e", "inject=fdatasync:delay_enter=3s")
    time.sleep(1)
    replica.process.send_signal(signal.SIGTERM)
    wait_until(lambda: checkpoint_path.exists() and checkpoint_path.read_bytes() != previous_checkpoint, "a checkpoint")
    stop_members([replica])
    result = run_command(QUORLOG, "verify", replica.data_directory)
    expect(result.returncode == 0, f"verify exits {result.returncode}: {result.stdout}")
    return result.stdout


def check_verify_accepts_killed_replica():
    cluster = Cluster().start_until_ready()
    leader = cluster.find_leader()
    replica = next(voter for voter in cluster.voters if voter is not leader)
    start_process("bench.log", QUORLOG, "bench", "--servers", leader.address, "--rate", 200, "--duration", "60s", "--readers", 0)
    wait_until(lambda: replica.get_status().get("end_offset", 0) > 200, "200 events")
    for _ in range(5):  # On busy CPUs, the delayed sync may end before the kill.
        output = verify_killed_replica(replica)
        if IS_CONTROL or "lacks at least" in output:
            return output.splitlines()[-1]
        replica.start_process()
        wait_until(replica.is_ready, "the replica to be ready")
    require(False, f"the replica never lagged behind its checkpoint: {output}")


run_case(check_verify_accepts_killed_replica)
