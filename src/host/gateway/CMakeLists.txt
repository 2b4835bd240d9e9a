meshtime_library(gateway mt_daemon mt_inquiry)
