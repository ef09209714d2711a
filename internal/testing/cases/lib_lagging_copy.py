"""A restore after a copy with a lagging voter and two empty ones has used the original's archive."""
import json
import re
import shutil
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, poll_until, require, run_command, run_required, start_members, stop_members, wait_until


def check_restore_ends_with_original(is_archive_mounted_later):
    production = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    production.voters[0].append_events("first", 10)
    production.wait_until_archived(10)
    stop_members(production.voters)
    production.voter_flags = create_archive_flags("1h")
    start_members(production.voters[:4])
    production.voters[0].append_events("second", 30)
    stop_members(production.voters[:4])
    run_required("cp", "-a", "production", "copy")
    copy = Cluster("copy", voter_flags=create_archive_flags())
    for voter in [] if IS_CONTROL else copy.voters[:2]:
        shutil.rmtree(voter.data_directory)
    for voter in copy.voters[2:4]:
        voter.flags = ["--archive", Path("late-archive").absolute()]
    start_members(copy.voters)

    def attest_unless_ready():
        if not copy.voters[2].is_ready():
            run_command(QUORLOG, "recover", "--servers", copy.servers, "--attest-not-restored")
        return all(voter.is_ready() for voter in copy.voters)

    wait_until(attest_unless_ready, "the copy to be ready")
    wait_until(lambda: any(Path("archive").glob("*/moves/*[0-9]")), "the move to be recorded")
    if is_archive_mounted_later:
        Path("late-archive").symlink_to("archive")
        # Voters 3 and 4 have the original's last term, and each checks the archive every 5 s.
        expect(IS_CONTROL or poll_until(lambda: any(any(Path("archive").glob(f"*/moves/{start.name}")) for start in Path("archive").glob("*/starts/*/voter-[34]/*")), 30),
               "no move has the start term of voter-3 or voter-4")
    copy.voters[2].append_events("copy", 20)
    copy.wait_until_archived(60)
    stop_members(copy.members)

    command = [QUORLOG, "restore", "--json", "--archive", "archive", "--source", "production/voter-1", "--data-dir", "restored"]
    first = result = run_command(*command)
    if match := re.search(r"--end-offset (\d+)", first.stderr):
        result = run_command(*command, "--end-offset", match[1])
    require(result.returncode == 0, f"restore failed: {result.stderr}")
    end_offset = json.loads(result.stdout)["end_offset"]
    markers = [str(path.relative_to(path.parents[1])) for pattern in ("*/moves/*", "*/starts/*/*/*") for path in Path("archive").glob(pattern)]
    expect(end_offset == 40, f"end_offset is {end_offset}, expected 40; markers: {markers}; the first restore exited with {first.returncode} and printed {first.stderr!r}")
    return "the restored log has exactly the original's events"
