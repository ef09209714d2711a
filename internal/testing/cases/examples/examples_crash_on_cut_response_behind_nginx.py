#!/usr/bin/env -S python3 -B
"""Steps: the Python and Node billing examples read through nginx with its default settings. The connection between nginx and the member is closed once for each,
in the middle of a page, as when the member is killed.
Expected (docs/examples.md): they retry, as they do without nginx. CONTROL=1 leaves nginx out."""
from harness import *
from lib_reads import append_lines

EXAMPLES = Path(os.environ.setdefault("EXAMPLES_DIRECTORY", os.path.abspath("examples")))


def start_cutting_proxy(member, pending_cuts):
    proxy = Server(allocate_ip())
    listener = socket.create_server((proxy.ip, HTTP_PORT))
    def forward_bytes(source, destination):
        byte_count = 0
        with contextlib.suppress(OSError):
            while chunk := source.recv(4096):
                destination.sendall(chunk)
                if (byte_count := byte_count + len(chunk)) > 50000 and pending_cuts:
                    pending_cuts.pop()
                    break
            destination.shutdown(socket.SHUT_RDWR)
    def accept_connections():
        while True:
            pair = listener.accept()[0], socket.create_connection((member.ip, HTTP_PORT))
            for endpoints in (pair, pair[::-1]):
                threading.Thread(target=forward_bytes, args=endpoints, daemon=True).start()
    threading.Thread(target=accept_connections, daemon=True).start()
    return proxy


def check_billing():
    cluster, pending_cuts, failures = Cluster().start_until_ready(), [], []
    event = {"topic": "parcel-scans", "key_text": "DE1", "headers": [{"name": "status", "value_text": "delivered"}], "data_text": "x" * 200}
    append_lines(cluster.voters[0], [(f"scan-{index}", [event]) for index in range(1000)])
    server = start_cutting_proxy(cluster.voters[0], pending_cuts)
    server = server if IS_CONTROL else start_nginx(server)
    for name, command in {"python": ["python3", "-B", EXAMPLES / "python/billing.py", "billing.db"], "node": ["node", EXAMPLES / "node/billing.mjs", "ledger.jsonl"]}.items():
        pending_cuts.append(True)
        process = start_process(f"{name}.log", *command, env=os.environ | {"QUORLOG_URLS": f"http://{server.ip}:{HTTP_PORT}"})
        wait_until(lambda: process.poll() or "(offset 999)" in Path(f"{name}.log").read_text(), "billing to finish or exit")
        require(not pending_cuts, "no response was cut")
        if process.poll():
            failures += [line[:120] for line in Path(f"{name}.log").read_text().splitlines() if "Error:" in line][-1:] or [name]
        stop_processes([process])
    expect(not failures, f"the examples exited: {failures}")
    return "both retried"


run_case(check_billing)
