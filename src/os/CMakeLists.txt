meshtime_library(os mt_base)
