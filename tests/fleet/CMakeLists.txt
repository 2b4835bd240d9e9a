# Joining, changing and upgrading: on simulated radios, and on real daemons.
meshtime_tests(joining mt_sim mt_liar)
if(MESHTIME_TESTS)
  foreach(test joining)
    add_test(NAME fleet_${test} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/test_${test}.py -v)
    set_tests_properties(fleet_${test} PROPERTIES ENVIRONMENT
      "MESHTIME_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/client")
  endforeach()
endif()
