#!/usr/bin/env -S python3 -B
"""Steps: voter-5 stops at offset 10. The others change their leader, and archive 30 more events. A copy of all five directories then runs at
other addresses, by mistake with the original's --archive, and takes 20 appends. Its voter-5 reaches the archive first, which this case forces
with a late mount on the other hosts; without that it happens in about one run of five. The operator restores the original from the archive,
once alone and once with an original directory, and passes the printed --end-offset, as docs/archive.md says to do after a copy.
Expected: both restores end at offset 40, where the original's log ends. CONTROL=1 keeps voter-5 running with the others."""
import json
import os
import re
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_command, run_required, stop_members, wait_until


def restore_end_offset(data_directory, *flags):
    """Return the end_offset of the restored log, and the first attempt's error message."""
    command = [QUORLOG, "restore", "--json", "--archive", "archive", "--data-dir", data_directory, *flags]
    first = result = run_command(*command)
    if match := re.search(r"--end-offset (\d+)", first.stderr):
        result = run_command(*command, "--end-offset", match[1])
    require(result.returncode == 0, f"restore failed: {result.stderr}")
    return json.loads(result.stdout)["end_offset"], first.stderr


def check_restore_ends_with_original():
    production = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    production.voters[0].append_events("first", 10)
    production.wait_until_archived(10)
    stop_members([] if IS_CONTROL else production.voters[4:], signal.SIGTERM)
    time.sleep(1)
    run_required(QUORLOG, "transfer-leader", "--servers", production.servers)
    production.voters[0].append_events("second", 30)
    production.wait_until_archived(40)
    stop_members(production.voters)
    run_required("cp", "-a", "production", "copy")

    copy = Cluster("copy", voter_flags=["--archive-interval", "200ms"])
    for voter in copy.voters:
        voter.flags = ["--archive", "archive" if voter is copy.voters[4] else "late-mount"]
    copy.start_until_ready()
    wait_until(lambda: any(Path("archive").glob("*/starts/*/voter-5/*"))
               or copy.voters[4].address in next(Path("archive").glob("*/voters/voter-5")).read_text(), "the registration of the copy's voter-5")
    os.symlink("archive", "late-mount")
    copy.voters[0].append_events("copy", 20)
    copy.wait_until_archived(60)
    stop_members(copy.members)

    alone, message = restore_end_offset("alone")
    with_source, source_message = restore_end_offset("with-source", "--source", "production/voter-1")
    expect(alone == with_source == 40, f"expected end_offset 40; from the archive alone it is {alone}, after {message!r}; "
                                       f"with --source it is {with_source}, after {source_message!r}")
    return "both restores have exactly the original's events"


run_case(check_restore_ends_with_original)
