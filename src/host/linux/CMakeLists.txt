meshtime_library(host mt_daemon mt_gateway mt_ntp mt_utc tomlplusplus::tomlplusplus)
