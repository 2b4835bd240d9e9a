meshtime_library(groups mt_links mt_evidence)
