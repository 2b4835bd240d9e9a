meshtime_library(node mt_keeper mt_lineage mt_roster mt_transport)
