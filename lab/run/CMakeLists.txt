meshtime_library(run mt_lab_device mt_describe mt_store mt_verify mt_roster fmt::fmt Threads::Threads)
