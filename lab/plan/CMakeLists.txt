find_library(DIME_LIBRARY dime REQUIRED)
meshtime_library(plan mt_monitor mt_planning mt_words mt_world ${DIME_LIBRARY})
