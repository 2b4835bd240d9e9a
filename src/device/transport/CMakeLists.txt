meshtime_library(transport mt_base)
