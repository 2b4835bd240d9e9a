if(MESHTIME_TESTS)
  add_test(NAME roster_live
           COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/live_test.py ${PROJECT_BINARY_DIR}/bin)
  set_tests_properties(roster_live PROPERTIES TIMEOUT 600)
  foreach(test commands lost_keys)
    add_test(NAME roster_${test} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/test_${test}.py)
    set_tests_properties(roster_${test} PROPERTIES ENVIRONMENT MESHTIME_BUILD=${PROJECT_BINARY_DIR})
  endforeach()
endif()
