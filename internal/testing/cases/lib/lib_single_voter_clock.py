"""A single voter whose wall clock is ahead for one append."""
from harness import Cluster, expect, list_warnings, poll_until, run_case
from lib_known import measure_timestamp_error, set_clock_offset, set_voter_count


def run_step_case(step_seconds):
    def check_timestamps_recover():
        voter = set_voter_count(Cluster(), 1).start_until_ready().voters[0]
        voter.append_events("before", 5)
        set_clock_offset(voter, step_seconds)
        voter.try_append(3)
        expect(not step_seconds or "jumped" in str(list_warnings([voter])), f"during the step, the warnings are {list_warnings([voter])}")
        set_clock_offset(voter, 0)
        poll_until(lambda: abs(measure_timestamp_error(voter)) < 60, 10)
        error_seconds = measure_timestamp_error(voter)
        expect(abs(error_seconds) < 60, f"10 s after the correction, a new timestamp is {error_seconds / 86400:.1f} days ahead; warnings: {list_warnings([voter])}")
        return "new timestamps are within 60 s of the real time"

    run_case(check_timestamps_recover)
