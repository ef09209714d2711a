#!/usr/bin/env -S python3 -B
"""Steps: a Go client reads a topic from production, and so knows a batch that a forked copy of the cluster lacks. A gateway of the copy then gets the address of the
production gateway. The client appends, and 1.5 s later the copy's log grows beyond that batch's offset. No cluster has an archive.
Expected: the append is stored in production, or fails.
With CONTROL=1, the copy's log grows before the append."""
import subprocess
import threading

from harness import IS_CONTROL, Cluster, expect, require, run_case, start_process
from lib_kafka import append_lines
from lib_known import create_cold_copy, fork_copy, reuse_gateway_address
from lib_reads import append_lines as upload_lines, call_client


def check_append_is_not_stored_in_copy():
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("common", 5)
    copy = fork_copy(create_cold_copy(cluster))
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    append_lines(cluster, "orders", range(10))
    process = start_process("client.log", "bin/read_then_append", gateway.address, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    require((result := call_client(process, "filter orders")) == "ok 10", f"the filtered read returned {result}")
    reuse_gateway_address(gateway, copy)

    load = threading.Timer(0 if IS_CONTROL else 1.5, upload_lines, [copy.voters[0], [("load-test", [{"data_base64": "eA=="}] * 20)]])
    load.start()
    if IS_CONTROL:
        load.join()
    result = call_client(process, "append payment")
    load.join()
    is_in_copy, is_in_production = ("payment" in current.voters[0].read_request_ids().values() for current in (copy, cluster))
    expect(not is_in_copy, f"the append returned [{result}] and is stored in the copy; production has it: {is_in_production}")
    return f"the append returned [{result[:100]}] and is not in the copy"


run_case(check_append_is_not_stored_in_copy, go_programs=["read_then_append"])
