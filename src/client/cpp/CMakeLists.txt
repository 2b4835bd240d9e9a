meshtime_library(client mt_ipc mt_crypto Threads::Threads)
