meshtime_library(verify mt_record)
