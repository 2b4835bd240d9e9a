# What released versions stored, opened by today's programs.
if(MESHTIME_TESTS)
  set(versions 0.3 0.4 0.5 0.6 0.7)
  set(cases open_disks_of_0_3 open_sample open_sample open_sample open_sample)
  foreach(version case IN ZIP_LISTS versions cases)
    string(REPLACE . _ name released_${version})
    add_test(NAME ${name} COMMAND ${PROJECT_SOURCE_DIR}/tests/bugs/run-case ${CMAKE_CURRENT_SOURCE_DIR}/${case}.py)
    set_tests_properties(${name} PROPERTIES SKIP_RETURN_CODE 77
      ENVIRONMENT "MESHTIME_BUILD=${PROJECT_BINARY_DIR};VERSION=${version}")
  endforeach()
endif()
