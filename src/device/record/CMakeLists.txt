meshtime_library(record mt_evidence mt_roster PkgConfig::cbor)
