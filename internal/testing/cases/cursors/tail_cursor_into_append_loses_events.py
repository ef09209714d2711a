#!/usr/bin/env -S python3 -B
"""Steps: `quorlog tail --cursor copy | quorlog append --request-id-field id` copies scans to a second cluster. That cluster loses its
quorum for longer than --timeout while new scans arrive, so `append` exits 1 and `tail` ends. The same pipeline runs again afterwards.
Expected: the second cluster gets every scan ("A consumer that buffers its input and exits therefore misses nothing").
The documented exception covers only the newest event. With CONTROL=1 the second cluster keeps its quorum."""
import os
import signal

from harness import IS_CONTROL, Cluster, are_ready, expect, is_cursor_on_pipe_refused, poll_until, run_case, start_members, start_process, stop_members, wait_until
from lib_user import SCAN_FLAGS, append_scans, create_scans, get_cursor_offset, read_lines


def start_pipeline(source, target):
    script = (f'"$QUORLOG" tail --servers {source.servers} --cursor copy | '
              f'"$QUORLOG" append --servers {target.servers} {" ".join(SCAN_FLAGS)}')
    return start_process("pipeline.log", "bash", "-c", script, start_new_session=True)


def check_copy_is_complete():
    source, target = Cluster("source").start_until_ready(), Cluster("target").start_until_ready()
    scans = create_scans(2000)
    append_scans(source, scans[:100])
    if is_cursor_on_pipe_refused(source):
        return "tail --cursor refuses a pipe"
    pipeline = start_pipeline(source, target)
    wait_until(lambda: len(read_lines(target)) == 100, "the first 100 scans to be copied")
    stopped_voters = [] if IS_CONTROL else target.voters[:3]
    stop_members(stopped_voters, signal.SIGTERM)
    append_scans(source, scans[100:])
    if IS_CONTROL:
        wait_until(lambda: len(read_lines(target)) == len(scans), "all scans to be copied")
    if not poll_until(lambda: pipeline.poll() is not None, 0 if IS_CONTROL else 30):
        os.killpg(pipeline.pid, signal.SIGTERM)
    pipeline.wait(30)
    next_offset = get_cursor_offset(source, "copy")
    start_members(stopped_voters)
    wait_until(lambda: are_ready(target.members), "the target cluster to be ready")
    start_pipeline(source, target)
    poll_until(lambda: len(read_lines(target)) == len(scans), 10)
    missing_count = len(set(scans[:-1]) - set(read_lines(target)))
    expect(missing_count == 0, f"{missing_count} of {len(scans)} scans were never copied; next_offset was {next_offset} when the first pipeline ended")
    return f"all {len(scans)} scans were copied"


run_case(check_copy_is_complete)
