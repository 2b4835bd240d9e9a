meshtime_library(stream mt_inquiry)
