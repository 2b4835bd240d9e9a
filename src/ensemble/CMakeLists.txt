meshtime_library(ensemble mt_survey)
