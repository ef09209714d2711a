#!/usr/bin/env -S python3 -B
"""Steps: the voters are 5 ms from each other. A worker pipelines 1,000 appends a second that each move the cursor `billing`.
An operator runs `quorlog cursors set-owner billing ""`, which is the only owner in a cluster without credentials.
Expected: the command succeeds, and the worker continues, because its cursor has kept its position.
Control: the worker moves the cursor once a second."""
from harness import IS_CONTROL, QUORLOG, Cluster, expect, poll_until, run_case, run_command, start_process, wait_until
from lib_packet_delay import delay_packets_to


def check_owner_changes():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    delay_packets_to(cluster.voters, 5)
    cluster.start_until_ready()
    gateway.append_events("payment", 1)
    rate = 1 if IS_CONTROL else 1000
    worker = start_process("worker.log", "bin/moving_worker", "billing", rate, gateway.address)

    def get_cursor():
        return gateway.get_json("/v1/cursors/billing")
    wait_until(lambda: get_cursor().get("next_offset", 0) > rate // 2, "the worker to move its cursor")
    result = run_command("timeout", 30, QUORLOG, "cursors", "set-owner", "billing", "", "--servers", gateway.address)
    expect(result.returncode == 0, f"`cursors set-owner` exited with {result.returncode}: {result.stderr}")
    changed = wait_until(get_cursor, "the cursor")
    expect(poll_until(lambda: get_cursor().get("next_offset", 0) > changed["next_offset"] + rate, 30), f"the worker has stopped, with the exit code {worker.poll()}")
    return "the command succeeded, and the worker continues"


run_case(check_owner_changes, go_programs=["moving_worker", "delay_packets"])
