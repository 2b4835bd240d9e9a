meshtime_library(evidence mt_survey)
