meshtime_library(node mt_lineage mt_roster mt_transport)
# The timekeeper is a separate component, linked where the tree has it.
target_link_libraries(mt_node PUBLIC $<TARGET_NAME_IF_EXISTS:mt_keeper>)
