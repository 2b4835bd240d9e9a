meshtime_program(meshtime-naive mt_sim mt_liar)
set_target_properties(meshtime-naive PROPERTIES EXCLUDE_FROM_ALL ON)
