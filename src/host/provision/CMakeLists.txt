find_library(CSV_LIBRARY csv REQUIRED)
meshtime_library(provision mt_links mt_roster mt_words mt_os ${CSV_LIBRARY})
