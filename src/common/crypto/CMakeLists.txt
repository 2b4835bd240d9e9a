meshtime_library(crypto mt_base PkgConfig::sodium)
