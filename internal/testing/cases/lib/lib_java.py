"""Kafka's Java client. KAFKA_JAVA_DIRECTORY holds the jars of kafka-clients and its dependencies, and a JDK is on PATH."""
import os
import pwd
import shutil
from pathlib import Path

from harness import expect, poll_until, require, start_process
from lib_kafka import read_lines

JAR_DIRECTORY = Path(os.environ.get("KAFKA_JAVA_DIRECTORY") or Path(pwd.getpwuid(os.getuid()).pw_dir, ".cache/quorlog-ci/kafka-java-3.6.0"))
SOURCE_PATH = Path(__file__).resolve().parents[1] / "programs/java_clients/Clients.java"
COOPERATIVE = "partition.assignment.strategy=org.apache.kafka.clients.consumer.CooperativeStickyAssignor"


def start_java_clients(gateways, topic_pattern, *clients, **options):
    """Each of clients is a comma-separated list of settings. All processes append their output to java.log."""
    require(shutil.which("java") and any(JAR_DIRECTORY.glob("kafka-clients-*.jar")), "java is not on PATH, or KAFKA_JAVA_DIRECTORY has no kafka-clients jar")
    Path("logging.properties").write_text("handlers=java.util.logging.FileHandler\njava.util.logging.FileHandler.pattern=java-library-%u.log\n"
                                          "java.util.logging.FileHandler.formatter=java.util.logging.SimpleFormatter\n")
    return start_process("java.log", "java", "-Xmx768m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Djava.util.logging.config.file=logging.properties",
                         "-cp", f"{JAR_DIRECTORY}/*", SOURCE_PATH, ",".join(gateway.kafka_address for gateway in gateways), topic_pattern, *clients, **options)


def read_reports(kind, name_prefix=""):
    """Return the fields after the name in the lines of kind. It fails the case once any client has failed."""
    expect(not (failures := read_lines("java.log", "failed")), f"a Java client failed: {failures[:1]}"[:600])
    return [fields[1:] for line in read_lines("java.log", kind + " ") if (fields := line.split())[0].startswith(name_prefix)]


def get_assigned_count(name):
    return int((read_reports("assigned", name) or [[0]])[-1][0])


def expect_progress(kind, names, record_count, context):
    """Expect record_count further lines of kind from each of names."""
    expected_counts = {name: len(read_reports(kind, name)) + record_count for name in names}

    def list_stalled():
        return [name for name, count in expected_counts.items() if len(read_reports(kind, name)) < count]
    expect(poll_until(lambda: not list_stalled(), 40, 0.3), f"{context}, {list_stalled()} made no progress for 40 s")
