"""Compares SQLite layouts for the store: bytes kept for each row, and bytes logged for each commit.

Rows go in one to a commit, each with a small index row, under eight key prefixes, as a log and its copies do.
"""

import os
import random
import sqlite3
import tempfile
from itertools import product
from pathlib import Path

ROWS = 1000
LAYOUTS = {
    "row ids": "CREATE TABLE item(key BLOB NOT NULL UNIQUE, value BLOB, sum INTEGER)",
    "no row ids": "CREATE TABLE item(key BLOB PRIMARY KEY, value BLOB, sum INTEGER) WITHOUT ROWID",
}


def measure(schema: str, page_bytes: int, value_bytes: int, psow: int) -> str:
    draw = random.Random(1)
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder, "store.db")
        store = sqlite3.connect(f"file:{file}?psow={psow}", uri=True)
        store.executescript(f"PRAGMA page_size={page_bytes}; PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL;"
                            f"PRAGMA wal_autocheckpoint=0; {schema}")
        for number in range(ROWS):
            key = bytes([draw.randrange(8)]) * 12 + number.to_bytes(8, "big")
            value = bytes(draw.randint(value_bytes * 4 // 5, value_bytes * 6 // 5))
            with store:
                store.executemany("INSERT INTO item VALUES(?, ?, 1 << 30)", [(b"e" + key, value), (b"i" + key, key)])
        logged = os.path.getsize(f"{file}-wal")
        store.close()
        return f"{file.stat().st_size // ROWS} / {logged // ROWS}"


def main() -> None:
    sizes = (200, 1200, 2500, 5000)
    print("| layout | page | psow | " + " | ".join(f"{size} B" for size in sizes) + " |")
    for name, schema in LAYOUTS.items():
        for psow, page_bytes in product((1, 0), (1024, 2048, 4096)):
            cells = " | ".join(measure(schema, page_bytes, size, psow) for size in sizes)
            print(f"| {name} | {page_bytes} | {psow} | {cells} |")


if __name__ == "__main__":
    main()
