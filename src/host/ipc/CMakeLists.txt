meshtime_library(ipc mt_os)
