#!/usr/bin/env -S python3 -B
"""Steps: the shell blocks of docs/duckdb.md run unchanged: on an empty topic, after appends, with a stopped cluster, and after more appends.
Expected: the table has each event of the topic once, whatever its bytes, and the failed export changes nothing."""
import os

from harness import Cluster, expect, run_case, stop_members
from lib_known import set_voter_count
from lib_pages import add_quorlog_to_path, list_blocks, run_block


def expect_rows(expected):
    rows = run_block("""duckdb quorlog.duckdb -noheader -list -c 'SELECT "offset", coalesce(data_json::VARCHAR, data_text, data_base64) FROM payments ORDER BY 1'""").split()
    expect(rows == expected, f"the table has {rows}, expected {expected}")


def check_page():
    create_table, export, query = list_blocks("duckdb.md")
    cluster = set_voter_count(Cluster(), 1).start_until_ready()
    add_quorlog_to_path()
    os.environ["QUORLOG_SERVERS"] = cluster.servers
    run_block(create_table)
    run_block(export)
    run_block("""quorlog append --topic payments '{"depot":"VIE"}'; quorlog append --topic scans other; quorlog append --topic payments text""")
    run_block(export)
    run_block(r"printf '\xff\xfe' | quorlog append --whole --topic payments")
    stop_members(cluster.members)
    run_block(export, 1, QUORLOG_TIMEOUT="1s")
    expect_rows(['0|{"depot":"VIE"}', "2|text"])
    cluster.start_until_ready()
    run_block(export)
    run_block(export)
    expect_rows(['0|{"depot":"VIE"}', "2|text", "3|//4="])
    counts = run_block(query).split()
    expect(counts == ["depot,payment_count", "VIE,1"], f"the query printed {counts}")
    return "the page works as written"


run_case(check_page)
