meshtime_library(ntp mt_base mt_utc)
