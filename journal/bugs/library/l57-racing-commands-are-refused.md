# L57: commands that race into one folder are refused

Found by CI, when `stamp_command.py` failed once with "commands that race replace a record". No record had been replaced: one of its 40 commands had not stamped at all.
With 12 at a time, 6 of 2,500 exited with 2, saying "it is not a regular file" or "No such file or directory".

`stamp --out-dir` moves an older record aside under a lock, but checked its destination before taking that. The check saw the file, and then found it gone.

It now holds the lock for every look at the folder. Asking for the file's status only once would have mended the first message, but not the second, nor the reading of an older record's id.

`tests/bugs/host/racing_commands_all_stamp.py` shows it. It costs one more lock for each command.
