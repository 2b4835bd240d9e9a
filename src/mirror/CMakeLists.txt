meshtime_library(mirror mt_inquiry OpenSSL::SSL)
