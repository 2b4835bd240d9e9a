if(MESHTIME_TESTS)
  add_test(NAME roster_live
           COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/live_test.py ${PROJECT_BINARY_DIR}/bin)
  set_tests_properties(roster_live PROPERTIES TIMEOUT 600)
endif()
