meshtime_library(links mt_mac)
