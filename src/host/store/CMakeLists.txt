set(test_shards 6)
meshtime_library(store mt_os mt_crypto SQLite::SQLite3)
