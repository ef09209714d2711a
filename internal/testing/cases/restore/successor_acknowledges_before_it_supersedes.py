#!/usr/bin/env -S python3 -B
"""Steps: production is lost. The bucket refuses the successor's record, first for `cluster create` on a restore, and then for `cluster fork` on a copy. Each time
the new voter is restarted and gets an append. The bucket recovers, and production returns for an append. The operator then repeats both commands.
With CONTROL=1 production does not return.
Expected (docs/failover.md): a successor acknowledges nothing until a command has superseded its parent, and that command checks the parent again."""
import signal

from harness import IS_CONTROL, Cluster, expect, require_restore, run_case, start_members, stop_members, wait_until
from lib_bucket import Bucket
from lib_known import copy_directory, set_voter_count


def check_succession_ends_with_its_command():
    bucket = Bucket()
    old, restored, fork = (set_voter_count(Cluster(name, ["--archive", bucket.location, "--archive-interval", "200ms"]), 1) for name in ("production", "restored", "fork"))
    old.start_until_ready().voters[0].append_events("before", 5)
    old.wait_until_archived(5)
    stop_members(old.voters, signal.SIGTERM)
    require_restore("--archive", bucket.location, "--supersede", "--data-dir", restored.voters[0].data_directory)
    copy_directory(old.voters[0].data_directory, fork.voters[0].data_directory)
    commands = {restored: ["create", "--timeout", "30s"], fork: ["fork", "--supersede"]}
    bucket.select_fault = lambda operation, key: (403, "AccessDenied") if operation == "put" and "/successors/" in key else None
    for site, command in commands.items():
        site.creates_automatically = False
        start_members(site.voters)
        expect("cannot tell" in (error := site.run_formation(*command)), f"without its record, `cluster {command[0]}` printed {error!r}")
        stop_members(site.voters)
        start_members(site.voters)
        wait_until(lambda: "repeat `quorlog cluster create`" in str(site.voters[0].get_status().get("warnings")), "the warning of the incomplete succession")
        expect(not site.voters[0].try_append(1), f"the {site.name} cluster acknowledged an append before it had superseded production")
    bucket.select_fault = lambda operation, key: None

    if not IS_CONTROL:
        old.start_until_ready().voters[0].append_events("after", 1)
        old.wait_until_archived(6)
        stop_members(old.voters, signal.SIGTERM)
        for site, command in commands.items():
            expect("may lack" in (error := site.run_formation(*command)), f"after production's append, `cluster {command[0]}` printed {error!r}")
    expect(not any("/successors/" in key for key in list(bucket.objects)), "production was superseded without a command")
    expect(not (error := restored.run_formation(*commands[restored], *["--accept-loss"] * (not IS_CONTROL))), f"the repeated `cluster create` printed {error}")
    expect(restored.voters[0].try_append(10) and not fork.voters[0].try_append(1), "the restored cluster is not the only one that acknowledges appends")
    return "only a running command superseded production"


run_case(check_succession_ends_with_its_command)
