# O3600: A gateway never mended a segment that it met at its start

Found by a tester (a model), on real daemons.

**How it showed.** Its open file was empty, and its last segment had a bad sector. It archived nothing, and tried again for ever.

**Cause.** Opening the archive then reads that segment, and only adding to it mended what it met.

**Fix.** Both go through one loop that mends and tries again.

**Tests.** `archive/gateway_never_mends_a_file_at_its_start.py`.
