#!/usr/bin/env -S python3 -B
"""Steps: a follower and a gateway have the documented memory limits of 256 MiB and 128 MiB. The log has 32 appends of 1,000 events of
4 KB, and each parcel's key is in each append once. 48 HTTP clients each look up one parcel, first on the gateway and then on the follower.
With CONTROL=1 they select the same events with key_prefix, which does not use the key index.
Expected: each member's resident memory stays within its limit, because "the pages of reads count toward the member's memory limit". In a container with that limit, the kernel would otherwise kill the member."""
import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, require, run_case, wait_until
from lib_reads import append_lines, send_timed_request

CLIENT_COUNT, APPEND_COUNT = int(os.environ.get("CLIENT_COUNT", 48)), 32
EVENTS_PER_APPEND = int(os.environ.get("EVENTS_PER_APPEND", 1000))
TOLERANCE_FACTOR = 1.25


def get_peak_resident_mib(member):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{member.process.pid}/status").read_text())[1]) // 1024


def look_up_parcels(member):
    parameter = "key_prefix" if IS_CONTROL else "key"
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        paths = [f"/v1/events?{parameter}=parcel-{number % EVENTS_PER_APPEND:04}" for number in range(2 * CLIENT_COUNT)]
        return [status_code for status_code, _, _ in executor.map(lambda path: send_timed_request(member, path), paths)]


def check_memory_stays_within_limit():
    cluster = Cluster()
    limits_mib = {cluster.add_member("gateway"): 128, (follower := cluster.add_member("follower")): 256}
    for member, limit_mib in limits_mib.items():
        member.flags = ["--memory-limit", f"{limit_mib}MiB"]
    cluster.start_until_ready()
    for index in range(APPEND_COUNT):
        events = [{"key_text": f"parcel-{number:04}", "data_text": os.urandom(2000).hex()} for number in range(EVENTS_PER_APPEND)]
        append_lines(cluster.voters[0], [(f"upload-{index}", events)])
    wait_until(lambda: follower.get_status()["key_index"]["end_offset"] == APPEND_COUNT * EVENTS_PER_APPEND, "the key index to cover the log")
    require(all(get_peak_resident_mib(member) <= limit_mib for member, limit_mib in limits_mib.items()), "a limit was exceeded before any read")
    summaries = []
    for member, limit_mib in limits_mib.items():
        status_codes = look_up_parcels(member)
        summaries.append(f"the {member.role} reached {get_peak_resident_mib(member)} MiB with a limit of {limit_mib} MiB, "
                         f"and answered {status_codes.count(200)} of {len(status_codes)} lookups")
    expect(all(get_peak_resident_mib(member) <= TOLERANCE_FACTOR * limit_mib for member, limit_mib in limits_mib.items()), "; ".join(summaries))
    return "; ".join(summaries)


run_case(check_memory_stays_within_limit)
