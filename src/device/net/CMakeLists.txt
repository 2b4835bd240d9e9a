meshtime_library(net mt_health)
