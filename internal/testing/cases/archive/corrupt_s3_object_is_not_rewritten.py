#!/usr/bin/env -S python3 -B
"""Steps: the archive is a bucket in SeaweedFS. One bit of the first object changes in the store's volume file while all five voters still
have its events. The store detects that with its own checksum, and fails the GET. Appends then move the object's events out of the local window.
Expected: the voters write the object again, and go on removing archived events. Otherwise their disks fill and appends stop.
CONTROL=1 changes no bit. It needs `weed` on PATH."""
import mmap
import os
import shutil
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, list_warnings, poll_until, require, run_case, run_command, start_process, wait_until
from lib_design import append_random_events, expect_readable_after_restart, get_local_start_offset

ENDPOINT = "http://127.0.0.1:7300"


def put_path(path, *options):
    return run_command("curl", "--silent", "--fail", "--max-time", "20", "--user", "test:test-secret", "--aws-sigv4", "aws:amz:us-east-1:s3",
                       "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--request", "PUT", f"{ENDPOINT}/{path}", *options).returncode == 0


def start_store():
    require(shutil.which("weed"), "weed is not on PATH")
    os.mkdir("store")
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test-secret")
    start_process("weed.log", "weed", "-logtostderr", "server", "-dir", "store", "-ip", "127.0.0.1", "-ip.bind", "127.0.0.1", "-master.telemetry=false",
                  "-master.peers", "none", "-s3", "-s3.port", "7300", "-s3.port.iceberg", "0", "-s3.localSocket", os.path.abspath("s3.sock"),
                  "-filer.localSocket", os.path.abspath("filer.sock"), "-master.volumeSizeLimitMB", "1024", "-volume.max", "32", "-volume.minFreeSpace", "100MiB")
    wait_until(lambda: put_path("quorlog"), "the bucket")
    wait_until(lambda: put_path("quorlog/ready", "--data", "ready"), "the first write to the store")


def flip_bit_in_store(pattern):
    flip_count = 0
    for path in Path("store").glob("quorlog_*.dat"):
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as contents:
            if (position := contents.find(pattern)) >= 0:
                contents[position] ^= 1
                flip_count += 1
    require(flip_count, "no volume file has the event")


def check_corrupt_object_is_rewritten():
    start_store()
    cluster = Cluster(voter_flags=["--archive", f"s3://quorlog/log?endpoint={ENDPOINT}", "--archive-interval", "1s", "--local-window", "1MiB"])
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    data = os.urandom(16 << 10)
    acknowledged = gateway.append_events("payment", 1, data) | append_random_events(gateway, "first", 11, 16 << 10)
    cluster.wait_until_archived(12)
    acknowledged |= append_random_events(gateway, "second", 12, 16 << 10)
    cluster.wait_until_archived(24)
    time.sleep(2)  # The scrubber's first check is over, and its next one is minutes away.
    if not IS_CONTROL:
        flip_bit_in_store(data[8000:8064])

    append_random_events(gateway, "later", 16, 250 << 10)
    expect(poll_until(lambda: all(get_local_start_offset(voter) >= 24 for voter in cluster.voters), 45),
           f"45 s after 4 MB were appended to a window of 1 MiB, the voters' local_start_offset values are "
           f"{list(map(get_local_start_offset, cluster.voters))}, and they warn: {list_warnings(cluster.voters)[:1]}")
    expect_readable_after_restart(cluster, gateway, acknowledged)
    return "the voters removed the archived events, and all of them are readable"


run_case(check_corrupt_object_is_rewritten)
