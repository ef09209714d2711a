"""Asks members which gateway serves a Kafka client."""
import socket
import struct

from harness import KAFKA_PORT

METADATA_API_KEY, METADATA_VERSION = 3, 1


def connect_to_broker(broker_ip, source_ip):
    return socket.create_connection((broker_ip, KAFKA_PORT), 10, (source_ip, 0))


def find_gateway_ip(broker_ip, source_ip, client_id):
    with connect_to_broker(broker_ip, source_ip) as connection:
        return request_gateway_ip(connection, client_id)


def request_gateway_ip(connection, client_id):
    """Send a Metadata without topics, whose first broker is the client's gateway."""
    request = struct.pack(">hhih", METADATA_API_KEY, METADATA_VERSION, 1, len(client_id)) + client_id.encode() + struct.pack(">i", 0)
    with connection.makefile("rb") as reader:
        connection.sendall(struct.pack(">i", len(request)) + request)
        response = reader.read(struct.unpack(">i", reader.read(4))[0])
    return response[14:14 + struct.unpack(">h", response[12:14])[0]].decode()
