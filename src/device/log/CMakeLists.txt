meshtime_library(log mt_net mt_record)
