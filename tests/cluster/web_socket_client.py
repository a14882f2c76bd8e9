"""Just enough of a WebSocket client to read a Loki tail."""

import socket
import urllib.parse

from local_cluster import TIMEOUT_SECONDS

TEXT_OPCODE = 1
CLOSE_OPCODE = 8
PING_OPCODE = 9


class WebSocketClient:
    """A context manager."""

    def __init__(self, port, path, headers=None, **parameters):
        self.connection = socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS)
        all_headers = {"Host": "localhost", "Upgrade": "websocket", "Connection": "Upgrade",
                       "Sec-WebSocket-Version": "13", "Sec-WebSocket-Key": "AAAAAAAAAAAAAAAAAAAAAA=="} | (headers or {})
        header_text = "".join(f"{name}: {value}\r\n" for name, value in all_headers.items())
        target = f"{path}?{urllib.parse.urlencode(parameters)}"
        self.connection.sendall(f"GET {target} HTTP/1.1\r\n{header_text}\r\n".encode())
        self.stream = self.connection.makefile("rb")
        status_line = self.stream.readline()
        assert b" 101 " in status_line, status_line
        while self.stream.readline().strip():
            pass

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stream.close()
        self.connection.close()

    def read_message(self):
        """Returns the opcode and the payload of all frames of the next message."""
        opcode, payloads, is_final = 0, [], False
        while not is_final:
            flags, length = self.stream.read(2)
            if length >= 126:
                length = int.from_bytes(self.stream.read(2 if length == 126 else 8), "big")
            opcode, is_final = opcode or flags & 0x0f, flags & 0x80
            payloads.append(self.stream.read(length))
        return opcode, b"".join(payloads)

    def read_non_ping_message(self):
        while (message := self.read_message())[0] == PING_OPCODE:
            pass
        return message
