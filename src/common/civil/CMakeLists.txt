meshtime_library(civil mt_utc ${CCTZ_LIBRARY})
