# C19: `collect --free` could not reach a daemon that started on a full disk

Found by an independent tester of the promises (a model).

With no room for a socket, a daemon serves at a spare one in `/dev/shm`. Clients tried that, but `collect` looked only in the device's folder, so it said that the store
was in use and took 0 of 4,000 stamps. It is the advised cure for a full disk.

`collect` now looks for the spare socket too. `tests/bugs/inquiry/collect_reaches_the_spare_socket.py` shows it. It costs nothing.
