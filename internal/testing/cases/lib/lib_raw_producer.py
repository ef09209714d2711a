"""An idempotent Kafka producer whose sequences the case chooses."""
import socket
import struct

from lib_guards import compute_crc32c

OUT_OF_ORDER_SEQUENCE_NUMBER = 45
TOPIC = b"payments"


def encode_batch(first_sequence, values):
    """Each value must have under 50 bytes, so that every varint is one byte."""
    records = b""
    for index, value in enumerate(values):
        record = bytes([0, 0, 2 * index, 1, 2 * len(value)]) + value + b"\0"
        records += bytes([2 * len(record)]) + record
    body = struct.pack(">hiqqqhii", 0, len(values) - 1, 1000, 1000, 42, 0, first_sequence, len(values)) + records
    return struct.pack(">qiibI", 0, len(body) + 9, -1, 2, compute_crc32c(body)) + body


def encode_request(first_sequence, values):
    """Return the frame of a Produce of version 3 for partition 0 of TOPIC."""
    batch = encode_batch(first_sequence, values)
    request = struct.pack(">hhihhhiih", 0, 3, 1, -1, -1, -1, 30000, 1, len(TOPIC)) + TOPIC + struct.pack(">iii", 1, 0, len(batch)) + batch
    return struct.pack(">i", len(request)) + request


def read_error_code(connection):
    response = connection.recv(struct.unpack(">i", connection.recv(4, socket.MSG_WAITALL))[0], socket.MSG_WAITALL)
    return struct.unpack_from(">h", response, 18 + len(TOPIC))[0]


def send_batch(connection, first_sequence, values):
    """Return the batch's error code."""
    connection.sendall(encode_request(first_sequence, values))
    return read_error_code(connection)
