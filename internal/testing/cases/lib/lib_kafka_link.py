"""A slow link to the Kafka port."""
from harness import KAFKA_PORT, run_required


def limit_kafka_bandwidth():
    """Limit all traffic to KAFKA_PORT to 40 Mbit/s."""
    run_required("ip", "link", "set", "lo", "mtu", 1500)
    run_required("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    run_required("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:1", "htb", "rate", "40mbit")
    run_required("tc", "filter", "add", "dev", "lo", "parent", "1:", "protocol", "ip", "u32", "match", "ip", "dport", KAFKA_PORT, "0xffff", "flowid", "1:1")
