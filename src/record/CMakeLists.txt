meshtime_library(record mt_roster PkgConfig::cbor $<TARGET_NAME_IF_EXISTS:mt_evidence>)
