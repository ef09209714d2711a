"""ListOffsets without a client library, so that a case selects the member that answers."""
import contextlib
import struct

from lib_guards import KafkaConnection, encode_kafka_array, encode_kafka_string

LIST_OFFSETS_KEY, LATEST_TIMESTAMP = 2, -1
RESULT_FORMAT = struct.Struct(">ihqq")  # partition, error_code, timestamp, offset


def fetch_latest_offsets(member, topic, partition_count):
    """Return the offset of each partition, or None if one has an error."""
    partitions = encode_kafka_array([struct.pack(">iq", index, LATEST_TIMESTAMP) for index in range(partition_count)])
    with contextlib.closing(KafkaConnection(member)) as connection:
        response = connection.send_request(LIST_OFFSETS_KEY, 1, struct.pack(">i", -1) + encode_kafka_array([encode_kafka_string(topic) + partitions]))
    results = list(RESULT_FORMAT.iter_unpack(response[-RESULT_FORMAT.size * partition_count:]))
    return None if any(error_code for _, error_code, _, _ in results) else [offset for *_, offset in results]
