if(MESHTIME_TESTS)
  add_test(NAME install COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/trial.sh package ${PROJECT_BINARY_DIR})
  set_tests_properties(install PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 600)
endif()
