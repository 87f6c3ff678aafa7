"""What the other tests rely on."""

import socket

import pytest

from support import reserved_port


def test_a_reserved_port_stays_taken_until_its_server_binds_it():
    with reserved_port() as port, socket.socket() as other:
        with pytest.raises(OSError, match="in use"):
            other.bind(("127.0.0.1", port))
        with (
            socket.create_server(("127.0.0.1", port)),
            socket.create_connection(("127.0.0.1", port)) as client,
        ):
            assert client.getpeername()[1] == port
