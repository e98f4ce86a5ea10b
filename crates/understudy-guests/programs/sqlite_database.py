"""Commits and rolls back SQLite transactions in the journal mode that the argument names."""

import sqlite3
import sys
import time

writer = sqlite3.connect("scores.db")
print(writer.execute(f"PRAGMA journal_mode = {sys.argv[1]}").fetchone())
writer.execute("CREATE TABLE scores (id INTEGER PRIMARY KEY, payload BLOB)")
reader = sqlite3.connect("scores.db")
for transaction_index in range(6):
    writer.executemany("INSERT INTO scores (payload) VALUES (randomblob(?))", [(3000,)] * 50)
    time.sleep(0.002)
    if transaction_index % 3 == 0:
        writer.rollback()
    else:
        writer.commit()
    print(reader.execute("SELECT count(*), sum(length(payload)) FROM scores").fetchone())
print(reader.execute("PRAGMA integrity_check").fetchone())
