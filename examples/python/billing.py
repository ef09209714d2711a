"""Charge for each delivered parcel exactly once, even if this program is killed at any moment.

One SQLite transaction stores a page's charges and the offset of the next page, so both are stored or neither is.

Usage: python3 examples/python/billing.py billing.db
"""

import sqlite3
import sys
import urllib.parse

from quorlog_http import Cluster, PermanentError

SCHEMA = """
CREATE TABLE IF NOT EXISTS charges (event_offset INTEGER NOT NULL, parcel TEXT);
CREATE TABLE IF NOT EXISTS position (id INTEGER PRIMARY KEY, next_offset INTEGER NOT NULL, cluster_id TEXT);
INSERT OR IGNORE INTO position VALUES (1, 0, NULL);
"""


def process_page(cluster, database):
    next_offset, cluster_id = database.execute("SELECT next_offset, cluster_id FROM position").fetchone()
    query = {"topic": "parcel-scans", "header": "status=delivered", "wait": "10s", "encoding": "json"}
    # The first read begins at the start of the log, which is 0 only until a trim.
    if cluster_id:
        # Another cluster, such as a restored one, refuses the offset.
        query.update({"from": next_offset, "cluster_id": cluster_id})
    headers, page = cluster.call_with_retries(cluster.fetch_json, "/v1/events?" + urllib.parse.urlencode(query))
    charges = [(event["offset"], event.get("key_text")) for event in page["events"]]
    with database:
        update = database.execute(
            "UPDATE position SET next_offset = ?, cluster_id = ? WHERE next_offset = ?",
            (page["next_offset"], headers["Quorlog-Cluster-Id"], next_offset),
        )
        if update.rowcount == 0:
            return  # Another instance has processed this page.
        database.executemany("INSERT INTO charges VALUES (?, ?)", charges)
    for event_offset, parcel in charges:
        print(f"charge {parcel} (offset {event_offset})", flush=True)


def charge_deliveries(database_path):
    cluster = Cluster("http://127.0.0.1:7411,http://127.0.0.1:7413")
    database = sqlite3.connect(database_path, timeout=60)
    database.executescript(SCHEMA)
    while True:
        process_page(cluster, database)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    try:
        charge_deliveries(sys.argv[1])
    except PermanentError as error:
        sys.exit(str(error))
    except KeyboardInterrupt:
        pass
