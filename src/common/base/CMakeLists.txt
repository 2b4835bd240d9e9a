meshtime_library(base fmt::fmt)
