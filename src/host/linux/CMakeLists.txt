meshtime_library(host mt_daemon mt_ntp mt_utc tomlplusplus::tomlplusplus)
