"""Saves each event with its cursor in one transaction. Usage: _consumer.py ARCHIVE DATABASE"""

import sqlite3
import sys

import meshtime

table = sqlite3.connect(sys.argv[2], timeout=60)
last = table.execute("SELECT cursor FROM events ORDER BY rowid DESC").fetchone()
for event in meshtime.events(sys.argv[1], last and last[0], follow=True):
    with table:
        table.execute("INSERT INTO events VALUES (:cursor, :id, :label, :data, :urgent, :earliest_ns)", event)
