meshtime_library(links mt_steering)
