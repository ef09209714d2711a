#!/usr/bin/env -S python3 -B
"""Steps: the old voters return between `restore --supersede` and `cluster create`, and acknowledge 20 events. `cluster create` refuses because they run,
so the operator stops them, as it advises. They archive those events. The operator repeats `cluster create`.
Expected: it refuses, because the restore's plan did not show those events, until it gets --accept-loss. With CONTROL=1 the old voters acknowledge nothing, and it succeeds."""
import signal

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, require, require_restore, run_case, start_members, stop_members
from lib_known import set_voter_count


def check_later_events_need_a_choice():
    old, new = (set_voter_count(Cluster(name, create_archive_flags()), 1) for name in ("production", "recovery"))
    old.start_until_ready().voters[0].append_events("before", 5)
    stop_members(old.voters, signal.SIGTERM)
    require_restore("--archive", "archive", "--supersede", "--data-dir", new.voters[0].data_directory)
    old.start_until_ready().voters[0].append_events("after", 0 if IS_CONTROL else 20)
    start_members(new.voters)
    require("is running" in new.creation_error, f"beside the old voters, `cluster create` printed {new.creation_error!r}")
    stop_members(old.voters, signal.SIGTERM)
    error = new.run_formation("create")
    expect(not error if IS_CONTROL else "offset 25" in error, f"the archive has {5 if IS_CONTROL else 25} events, the restored log 5, and `cluster create` printed {error!r}")
    expect(IS_CONTROL or not (error := new.run_formation("create", "--accept-loss")), f"`cluster create --accept-loss` printed {error}")
    expect(new.voters[0].try_append(10, "new") == {5: "new"}, "the new cluster does not continue at offset 5")
    return "the later events were dropped only on request"


run_case(check_later_events_need_a_choice)
