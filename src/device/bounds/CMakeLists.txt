meshtime_library(bounds mt_wire)
