meshtime_library(lab_device mt_world mt_daemon mt_gateway mt_host mt_ipc mt_provision mt_store SQLite::SQLite3)
