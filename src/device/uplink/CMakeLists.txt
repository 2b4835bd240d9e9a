meshtime_library(uplink mt_lineage mt_record mt_roster)
