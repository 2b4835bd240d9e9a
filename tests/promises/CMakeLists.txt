# Storms of faults on mines of processes, judged by what the library and the inquiry's commands say.
add_test(NAME promises_daemons COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run --storm-s 60 --calm-s 20)
add_test(NAME promises_sleepers COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run --sleeping --speed 2 --storm-s 60 --calm-s 30)
add_test(NAME promises_twists COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run --sleeping --storm-s 60 --calm-s 30
  --with junction era vehicles liars)
set_tests_properties(promises_daemons promises_sleepers promises_twists PROPERTIES
  SKIP_RETURN_CODE 77 TIMEOUT 900 COST 200 ENVIRONMENT "MESHTIME_BUILD=${PROJECT_BINARY_DIR}")

add_test(NAME promises_planted COMMAND python3 -B -m unittest -v test_planted WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(promises_planted PROPERTIES ENVIRONMENT
  "MESHTIME_LIBRARY=$<TARGET_FILE:meshtime_shared>;PYTHONPATH=../../python:../client:../bugs:../witness")
