meshtime_library(describe mt_world mt_check)
