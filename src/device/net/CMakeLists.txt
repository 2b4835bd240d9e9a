meshtime_library(net mt_roster)
