# What released versions stored, opened by today's programs.
if(MESHTIME_TESTS)
  add_test(NAME released_0_4 COMMAND ${PROJECT_SOURCE_DIR}/tests/bugs/run-case ${CMAKE_CURRENT_SOURCE_DIR}/open_0_4.py)
  set_tests_properties(released_0_4 PROPERTIES SKIP_RETURN_CODE 77 ENVIRONMENT "MESHTIME_BUILD=${PROJECT_BINARY_DIR}")
endif()
