meshtime_library(os mt_base Threads::Threads)
