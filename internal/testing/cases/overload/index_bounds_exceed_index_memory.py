#!/usr/bin/env -S python3 -B
"""Steps: one voter with --index-memory 2MiB takes 3,000,000 appends whose request IDs have the form parcel-N/scan. It is restarted once with
an empty DATA/index, which it rebuilds. Heap profiles are taken after the appends and during the rebuild.
Expected: the index's memory stays within --index-memory, plus the documented eighth. The case allows 4 times the limit.
Control: the request IDs have the form scan/N."""
import re
import shutil
import time

from harness import IS_CONTROL, Cluster, expect, require, run_case, stop_members
from lib_voters import set_voter_count

ID_COUNT, CHUNK_COUNT, LIMIT_MIB = 3_000_000, 10_000, 2
LINE = '{"request_id":"%s","events":[{"data_text":"x"}]}' % ("scan/%d" if IS_CONTROL else "parcel-%d/scan")


def measure_bounds_mebibytes(voter):
    """Return the live heap that package dedup has allocated for the bounds of runs."""
    profile, byte_count = voter.send_request("/debug/pprof/heap?gc=1&debug=1")[1].decode(), 0
    for sample in profile.split("\n\n"):
        if "readBounds" in sample and (header := re.search(r"^(\d+): (\d+) \[\d+: \d+\] @ 0x", sample, re.MULTILINE)):
            byte_count += int(header[2])  # Sampled, so a lower bound.
    return round(byte_count / (1 << 20), 1)


def check_index_stays_within_limit():
    cluster = set_voter_count(Cluster(voter_flags=["--index-memory", f"{LIMIT_MIB}MiB", "--memory-limit", "1GiB"]), 1).start_until_ready()
    voter = cluster.voters[0]
    for start in range(0, ID_COUNT, CHUNK_COUNT):
        body = "\n".join(LINE % number for number in range(start, start + CHUNK_COUNT)).encode()
        require(any(voter.send_request("/v1/appends", body)[1].count(b'"offset"') == CHUNK_COUNT for _ in range(20)), f"the appends from {start} failed")
    time.sleep(5)
    steady_mebibytes, peak_mebibytes, peak_file_count = measure_bounds_mebibytes(voter), 0, 0
    stop_members([voter])
    shutil.rmtree(voter.data_directory / "index")
    voter.start_process()
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        time.sleep(0.3)
        peak_mebibytes = max(peak_mebibytes, measure_bounds_mebibytes(voter))
        peak_file_count = max(peak_file_count, len(list(voter.data_directory.glob("index/*.run"))))
    summary = f"with --index-memory {LIMIT_MIB}MiB, bounds take at least {steady_mebibytes} MiB after the appends, and {peak_mebibytes} MiB for {peak_file_count} runs in a rebuild"
    expect(max(steady_mebibytes, peak_mebibytes) <= 4 * LIMIT_MIB, summary)
    return summary


run_case(check_index_stays_within_limit)
