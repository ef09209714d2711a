"""Replicas of v0.2.0 that stop while they lag, and `verify` on their directories."""
import json
import os
import signal
import time

from harness import QUORLOG, Cluster, expect, require, run_command, start_process, stop_members, stop_processes, wait_until

PREVIOUS_RELEASE = "698a258"


def check_verify_accepts_directory(voter_flags, rate, is_idle=False):
    cluster = Cluster(voter_flags=voter_flags)
    for voter in cluster.voters:
        voter.executable = os.path.abspath(f"bin/quorlog-{PREVIOUS_RELEASE}")
    leader = cluster.start_until_ready().find_leader()
    bench = start_process("bench.log", leader.executable, "bench", "--servers", cluster.servers, "--rate", rate, "--duration", "60s", "--readers", 0)
    wait_until(lambda: leader.get_status().get("end_offset", 0) > 1000, "1,000 events")
    if is_idle:
        stop_processes([bench])
    for voter in [voter for voter in cluster.voters if voter is not leader] * (1 if is_idle else 3):
        tracer = start_process("strace.log", "strace", "-f", "-qq", "-o", "/dev/null", "-p", voter.process.pid, "-e", "trace=fdatasync",
                               "-e", "inject=fdatasync:delay_enter=100ms")
        time.sleep(1)
        stop_members([voter], signal.SIGTERM)
        tracer.wait()
        require(voter.process.returncode == 0, f"{voter.name} exited with {voter.process.returncode}")
        require(run_command(voter.executable, "verify", voter.data_directory).returncode == 0, "verify of v0.2.0 reports damage")
        result = run_command(QUORLOG, "verify", "--json", voter.data_directory)
        expect(result.returncode == 3 and not json.loads(result.stdout)["damage"], f"verify exits {result.returncode} for the intact directory of {voter.name}: {json.loads(result.stdout)['damage']}")
        voter.start_process()
        wait_until(voter.is_ready, f"{voter.name} to be ready")
    return "verify finds no damage, and claims no completeness"
