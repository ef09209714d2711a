#!/usr/bin/env -S python3 -B
"""Steps: production runs v0.3.0, which writes no manifest. A drill restores its archive with --supersede by mistake, and creates a cluster. Production is then upgraded.
Expected: the drill is refused, even with --accept-loss, or else production keeps acknowledging appends. CONTROL=1 restores with --rehearsal."""
import os
import signal

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, list_warnings, run_case, run_restore, start_members, stop_members
from lib_known import set_voter_count

REVISION = "781a785"


def check_production_outlasts_drill():
    production, drill = (set_voter_count(Cluster(name, create_archive_flags()), 1) for name in ("production", "drill"))
    voter = production.voters[0]
    voter.executable = os.path.abspath(f"bin/quorlog-{REVISION}")
    production.start_until_ready()
    voter.append_events("payment", 5)
    production.wait_until_archived(5)
    result = run_restore("--archive", "archive", "--accept-loss", "--data-dir", drill.voters[0].data_directory, *["--supersede"] * (not IS_CONTROL))
    expect(result.returncode == 0 or "may still be running" in result.stderr, f"restore failed for another reason: {result.stderr}")
    if result.returncode == 0:
        start_members(drill.voters)
        if not drill.creation_error:
            drill.voters[0].append_events("drill", 1)
            drill.wait_until_archived(6)
        stop_members(drill.voters)
    stop_members([voter], signal.SIGTERM)
    voter.executable = QUORLOG
    voter.start_process()
    expect(voter.try_append(10), f"after its upgrade, production refuses appends: {list_warnings([voter])}")
    return "production acknowledges appends after its upgrade"


run_case(check_production_outlasts_drill, revisions=[REVISION])
