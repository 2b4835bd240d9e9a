meshtime_library(health mt_roster)
