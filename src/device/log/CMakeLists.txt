set(test_shards 4)
meshtime_library(log mt_net mt_record)
