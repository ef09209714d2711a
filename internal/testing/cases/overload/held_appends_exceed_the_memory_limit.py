#!/usr/bin/env -S python3 -B
"""Steps: a gateway runs with --memory-limit 128MiB. One Go Client uploads 4 KB events with at most 1 MiB pending. After every 10th it also calls
AppendAfterAny with 200 bytes, and the predecessor arrives 4 s later from another producer. All appends are valid, and there is no fault.
Expected: from 128 MiB up, a gateway stays within its memory limit even with full queues.
With CONTROL=1 each predecessor arrives at once."""
import json
import re
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, require, run_case, run_required

LIMIT_MIB, MIN_SCAN_COUNT = 128, 100_000


def read_peak_mib(member):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{member.process.pid}/status").read_text()).group(1)) // 1024


def check_gateway_stays_within_limit():
    cluster = Cluster()
    gateway, other_gateway = (cluster.add_member("gateway", f"gateway-{number}") for number in (1, 2))
    gateway.flags = ["--memory-limit", f"{LIMIT_MIB}MiB"]
    cluster.start_until_ready()
    counts = run_required("bin/dependents", "-server", gateway.address, "-other-server", other_gateway.address, "-delay", "0s" if IS_CONTROL else "4s",
                          "-min-scans", MIN_SCAN_COUNT)
    summary = f"the gateway's peak resident memory was {read_peak_mib(gateway)} MiB with a limit of {LIMIT_MIB} MiB; results: {counts}"
    expect(read_peak_mib(gateway) <= LIMIT_MIB, summary)
    require(json.loads(counts)["scans"] > MIN_SCAN_COUNT, f"the upload ended early: {summary}")
    return summary


run_case(check_gateway_stays_within_limit, go_programs=["dependents"])
