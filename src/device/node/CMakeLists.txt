meshtime_library(node mt_timekeeper mt_log mt_roster mt_mac mt_join)
target_compile_definitions(mt_node PRIVATE
  "MESHTIME_VERSION_NUMBERS=${PROJECT_VERSION_MAJOR},${PROJECT_VERSION_MINOR},${PROJECT_VERSION_PATCH}")
if(TARGET node_test)
  target_link_libraries(node_test PRIVATE mt_verify)
endif()
