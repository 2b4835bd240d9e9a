meshtime_library(roster mt_crypto mt_utc)
