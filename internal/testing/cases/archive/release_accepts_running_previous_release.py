#!/usr/bin/env -S python3 -B
"""Steps: production runs v0.3.0, which writes no manifest, and keeps uploading. An operator rehearses a restore and a trim with this release. To free the objects,
the operator runs `archive release --force` with production's ID, and then adds a false --attest-stopped. With CONTROL=1 production runs this release.
Expected (docs/trim.md): the release "is refused while the cluster runs, and ends if it runs again", so production keeps its objects."""
import glob
import os

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, get_last_line, poll_until, require_restore, run_case, run_command, wait_until
from lib_kafka import run_cli
from lib_known import set_voter_count
from lib_trim import trim_log

REVISION = "781a785"


def check_production_keeps_its_objects():
    production, drill = (set_voter_count(Cluster(name, create_archive_flags()), 1) for name in ("production", "drill"))
    if not IS_CONTROL:
        production.voters[0].executable = os.path.abspath(f"bin/quorlog-{REVISION}")
    production.start_until_ready()
    for end_offset in (5, 10, 15):
        production.voters[0].append_events(f"payment-{end_offset}", 5)
        production.wait_until_archived(end_offset)
    paths = glob.glob(f"archive/{production.get_id()}/objects/*/*")
    require_restore("--archive", "archive", "--accept-loss", "--data-dir", drill.voters[0].data_directory)
    drill.start_until_ready()
    release = [QUORLOG, "archive", "release", production.id, "--force", "--archive", "archive"]
    expect(run_command(*release).returncode, "`archive release --force` accepted a running cluster")
    if (result := run_command(*release, "--attest-stopped")).returncode:
        expect(IS_CONTROL and "is running" in result.stderr, f"`archive release --attest-stopped` printed {result.stderr}")
        return f"`archive release` refused: {get_last_line(result.stderr)}"
    production.voters[0].append_events("later", 5)
    production.wait_until_archived(20)
    wait_until(lambda: drill.voters[0].get_status().get("feature_level", 0) >= 4, "feature level 4 in the rehearsal")
    run_cli(drill, "config", "set", "trim-grace-period", "1s")
    trim_log(drill, 12)
    deleted_paths = poll_until(lambda: [path for path in paths if not os.path.exists(path)], 20)
    expect(not deleted_paths, f"production has uploaded since the release, and the rehearsal has deleted {len(deleted_paths)} of its objects")
    return "production keeps its objects"


run_case(check_production_keeps_its_objects, revisions=[REVISION])
