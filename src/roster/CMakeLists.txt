meshtime_library(roster mt_crypto)
