meshtime_library(keeper mt_charter)
