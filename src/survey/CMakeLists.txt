meshtime_library(survey mt_wire)
