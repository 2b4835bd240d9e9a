meshtime_library(steering mt_bounds)
