meshtime_library(wire mt_roster)
