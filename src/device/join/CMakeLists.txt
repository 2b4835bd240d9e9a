meshtime_library(join mt_mac mt_roster)
