"""A TCP server for the cluster tests that stores values and reads files.

Each request is one line, a command and its argument, and gets one line in reply.
"""

import mmap
import os
import socket
import sqlite3
import sys

database = sqlite3.connect("values.db")
database.execute("PRAGMA journal_mode = wal")
database.execute("PRAGMA wal_autocheckpoint = 50")
database.execute("CREATE TABLE entries (value INTEGER UNIQUE, payload BLOB)")
descriptors: dict[str, int] = {}


def run_command(command: str, argument: str) -> object:
    match command:
        case "store":
            with database, open("values.txt", "a") as log:
                database.execute("INSERT INTO entries VALUES (?, randomblob(500))", [argument])
                print(argument, file=log)
            return database.execute("SELECT count(*) FROM entries").fetchone()[0]
        case "open":
            descriptors[argument] = os.open(argument, os.O_RDONLY)
            return os.fstat(descriptors[argument]).st_size
        case "try":
            try:
                os.close(os.open(argument, os.O_RDONLY))
            except OSError as error:
                return error.errno
            return 0
        case "map":
            with mmap.mmap(descriptors[argument], 0, prot=mmap.PROT_READ) as view:
                return view[-16:].decode()
        case "read":
            with open(argument, "rb") as file:
                return file.read()[-16:].decode()
    raise ValueError(f"unknown command {command!r}")


connection, _ = socket.create_server(("127.0.0.1", int(sys.argv[1]))).accept()
for line in connection.makefile():
    connection.sendall(f"{run_command(*line.split())}\n".encode())
