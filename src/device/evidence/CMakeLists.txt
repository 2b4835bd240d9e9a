meshtime_library(evidence mt_bounds)
