#!/usr/bin/env -S python3 -B
"""Steps: examples/depot uploads a file in Windows-1252 whose scan IDs and parcels contain an umlaut. The file is then converted to UTF-8
and uploaded again. Run this case from the project's root, with go on PATH.
Expected: each scan is stored at most once, with its own key. The Python and Node uploaders and `quorlog append` refuse the first file.
With CONTROL=1 both files are in UTF-8."""
import json
import subprocess

from harness import IS_CONTROL, Cluster, expect, run_case

SCANS = [{"id": f"münchen/scan-{index}", "parcel": f"MÜ-{index}", "status": "delivered"} for index in range(3)]


def check_scans_are_stored_once():
    cluster = Cluster().start_until_ready()
    backlog = "".join(json.dumps(scan, ensure_ascii=False) + "\n" for scan in SCANS)
    exit_codes = [subprocess.run(["bin/depot", "-servers", cluster.servers], input=backlog.encode(encoding), capture_output=True).returncode
                  for encoding in ("utf-8" if IS_CONTROL else "cp1252", "utf-8")]
    stored = [(event["request_id"], event.get("key_text")) for event in cluster.voters[0].read_events("encoding=text")]
    expect(stored == [(scan["id"], scan["parcel"]) for scan in SCANS], f"the runs exited with {exit_codes}, and {len(SCANS)} scans are stored as {ascii(stored)}")
    return f"{len(SCANS)} scans are stored once"


run_case(check_scans_are_stored_once, go_programs=["./examples/depot"])
