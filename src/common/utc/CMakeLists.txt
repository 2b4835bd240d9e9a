meshtime_library(utc mt_base)
