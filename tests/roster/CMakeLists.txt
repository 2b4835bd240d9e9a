if(MESHTIME_TESTS)
  add_test(NAME roster_live
           COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/live_test.py ${PROJECT_BINARY_DIR}/bin)
  set_tests_properties(roster_live PROPERTIES TIMEOUT 600)
  add_test(NAME roster_commands COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/test_commands.py)
  set_tests_properties(roster_commands PROPERTIES ENVIRONMENT MESHTIME_BUILD=${PROJECT_BINARY_DIR})
endif()
