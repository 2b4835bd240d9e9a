meshtime_library(liar mt_world mt_node mt_log mt_record mt_timekeeper mt_wire mt_mac)
