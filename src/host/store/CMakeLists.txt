meshtime_library(store mt_os mt_crypto SQLite::SQLite3)
