"""A faulty gateway's outlet to mirrors, with its own key."""

import contextlib
import socket
import ssl
import struct
import threading

from rig import Mine, must
from rig.faulty_device import CABLE_PORT, Key, sized, varint


def pack(items: list[tuple[bytes, bytes]]) -> bytes:
    return b"".join(b"\0" + sized(key) + sized(value) + b"\0" for key, value in items)


def haul(packs: list[bytes], count: int = 1) -> bytes:
    """An answer that is at the end of the gateway's archive."""
    return b"\1" + varint(count) + bytes(8) + b"\1\0\0\0\0\0" + varint(len(packs)) + b"".join(map(sized, packs)) + b"\0"


def serve(mine: Mine, number: int, answer: bytes) -> None:
    """Gives that answer to every question."""
    key, certificate = mine.folder / "faulty.key", mine.folder / "faulty.pem"
    key.write_bytes(bytes.fromhex("302e020100300506032b657004220420") + Key(mine.devices[number]).seed)
    key.write_text(must("openssl", "pkey", "-inform", "DER", "-in", key))
    must("openssl", "req", "-new", "-x509", "-key", key, "-subj", "/CN=gateway", "-out", certificate)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    listener = socket.create_server((f"127.0.2.{number + 1}", CABLE_PORT))

    def run() -> None:
        while True:
            with contextlib.suppress(OSError), context.wrap_socket(listener.accept()[0], server_side=True) as link:
                while link.recv(2048):
                    link.sendall(struct.pack(">I", len(answer)) + answer)

    threading.Thread(target=run, daemon=True).start()
