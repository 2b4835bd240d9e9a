# `meshtime-lab plan` from a surveyor's files to a roster, a simulation and a page.
if(MESHTIME_TESTS)
  add_test(NAME planning_files COMMAND python3 -B -m unittest -v test_plan WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(planning_files PROPERTIES ENVIRONMENT
    "MESHTIME_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/client:${PROJECT_SOURCE_DIR}/tests/page")
endif()
