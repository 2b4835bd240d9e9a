meshtime_library(provision mt_roster)
