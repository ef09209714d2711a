#!/usr/bin/env -S python3 -B
"""Steps: as in kafka_upload_without_acks_loses_records_at_close, but the backlog outlasts half of the producer's request timeout, which is 20 ms here.
The gateway must then answer Metadata, and an answer after kcat's exit causes a reset, which discards the unsent batches.
Expected: no gateway can prevent that loss. It counts each connection that has lost lines, and its status names the client.
With CONTROL=1, kcat keeps its default metadata interval of 5 minutes."""
from harness import IS_CONTROL, expect, list_warnings, require, run_case
from lib_upload_without_acks import LINE_COUNT, count_broken_connections, upload_lines


def check_each_loss_is_reported():
    gateway, results = upload_lines("-X", "request.timeout.ms=20", "-X", "client.id=depot-7")
    loss_count, broken_count = sum(stored_count < LINE_COUNT for _, stored_count in results), count_broken_connections(gateway)
    has_warning = any('"depot-7"' in warning and "acks=all" in warning for warning in list_warnings([gateway]))
    summary = f"{loss_count} uploads lost lines, the gateway counted {broken_count} broken connections, and its warnings are {list_warnings([gateway])}"
    require(IS_CONTROL or loss_count, f"without a loss there is nothing to report: {summary}")
    expect(broken_count >= loss_count and has_warning == (broken_count > 0), summary)
    return summary


run_case(check_each_loss_is_reported)
