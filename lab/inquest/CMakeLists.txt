meshtime_library(inquest mt_check mt_inquiry)
