# A gateway's page, in headless Chromium, and `meshtime mine`, for a large mine that is in trouble.
if(MESHTIME_TESTS)
  meshtime_program(troubled-gateway mt_health mt_ipc mt_provision)
  add_test(NAME control_room COMMAND python3 -B -m unittest -v test_control_room WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(control_room PROPERTIES ENVIRONMENT
    "MESHTIME_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/client:${PROJECT_SOURCE_DIR}/tests/page")
endif()
