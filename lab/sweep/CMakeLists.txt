set(split_tests ON)
meshtime_library(sweep mt_sim mt_liar)
