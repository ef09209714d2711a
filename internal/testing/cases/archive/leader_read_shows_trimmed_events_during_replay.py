#!/usr/bin/env -S python3 -B
"""Steps: a trim removes the first event of a log. The only voter stops, loses the file of its replicated state, and starts with slow reads of its first segment,
so it leads while it replays that log. Leader reads ask for offset 0 from then on.
Expected (docs/trim.md): once `trim` has returned, no leader read shows a trimmed event. With CONTROL=1 the file stays."""
import signal

from harness import IS_CONTROL, Cluster, expect, run_case, stop_members, wait_until
from lib_known import set_voter_count, start_with_delay
from lib_trim import append_large_events, trim_log


def check_trimmed_event_stays_hidden():
    cluster = set_voter_count(Cluster(), 1).start_until_ready()
    voter = cluster.voters[0]
    voter.append_events("trimmed", 1)
    append_large_events(voter, "kept", 150, 500_000)
    trim_log(cluster, 1)
    stop_members([voter], signal.SIGTERM)
    if not IS_CONTROL:
        (voter.data_directory / "logstate").unlink()
    first_segment = max(sorted((voter.data_directory / "log").iterdir())[:2], key=lambda path: path.stat().st_size)
    start_with_delay(voter, [first_segment.resolve()], "pread64", "delay_exit=100000")
    status_codes = []

    def is_answered():
        status_codes.append(voter.send_request("/v1/events?from=0&limit=1&consistency=leader")[0])
        return status_codes[-1] in (200, 410)

    wait_until(is_answered, "an answer to the read")
    expect(status_codes[-1] == 410, "a leader read showed the trimmed event")
    return f"the reads got {sorted(set(status_codes))}"


run_case(check_trimmed_event_stays_hidden)
