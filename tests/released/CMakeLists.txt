# What released versions stored, opened by today's programs.
if(MESHTIME_TESTS)
  foreach(version 0.4 0.5 0.6)
    string(REPLACE . _ name released_${version})
    add_test(NAME ${name} COMMAND ${PROJECT_SOURCE_DIR}/tests/bugs/run-case ${CMAKE_CURRENT_SOURCE_DIR}/open_sample.py)
    set_tests_properties(${name} PROPERTIES SKIP_RETURN_CODE 77
      ENVIRONMENT "MESHTIME_BUILD=${PROJECT_BINARY_DIR};VERSION=${version}")
  endforeach()
endif()
