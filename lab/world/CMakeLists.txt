meshtime_library(world mt_base mt_crypto mt_record mt_roster mt_provision tomlplusplus::tomlplusplus)
