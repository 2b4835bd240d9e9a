# The live page and the report, in headless Chromium.
if(MESHTIME_TESTS)
  add_test(NAME browser COMMAND python3 -B -m unittest -v test_pages WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(browser PROPERTIES ENVIRONMENT "MESHTIME_LAB=${PROJECT_BINARY_DIR}/bin/meshtime-lab")
endif()
