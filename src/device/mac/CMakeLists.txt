meshtime_library(mac mt_steering)
