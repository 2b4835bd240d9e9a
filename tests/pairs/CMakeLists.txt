# Gaps between nearby stamps of simulated mines, against true time.
if(MESHTIME_TESTS)
  add_test(NAME inquiry_pairs COMMAND python3 -B -m unittest -v test_pairs WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set(tests ${PROJECT_SOURCE_DIR}/tests)
  set_tests_properties(inquiry_pairs PROPERTIES ENVIRONMENT
    "MESHTIME_BUILD=${PROJECT_BINARY_DIR};MESHTIME_LIBRARY=$<TARGET_FILE:meshtime_shared>;PYTHONPATH=${tests}/client:${tests}/inquiry:${PROJECT_SOURCE_DIR}/python")
endif()
