# Storms of faults on mines of processes, judged by what the library and the inquiry's commands say.
# Each has the calm that all its checks need.
set(storm ${CMAKE_CURRENT_SOURCE_DIR}/run --storm-s 60)
add_test(NAME promises_daemons COMMAND ${storm})
add_test(NAME promises_sleepers COMMAND ${storm} --sleeping --speed 2)
add_test(NAME promises_twists COMMAND ${storm} --sleeping --with junction era vehicles liars --known S940)
add_test(NAME promises_surface COMMAND ${storm} --calm-s 260 --with control_room relief rotation)
add_test(NAME promises_blackout_with_no_gateway COMMAND ${storm} --seed 12)
set_tests_properties(promises_daemons promises_sleepers promises_twists promises_surface
  promises_blackout_with_no_gateway PROPERTIES
  SKIP_RETURN_CODE 77 TIMEOUT 1500 ENVIRONMENT "MESHTIME_BUILD=${PROJECT_BINARY_DIR}")

add_test(NAME promises_planted COMMAND python3 -B -m unittest -v test_planted WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(promises_planted PROPERTIES ENVIRONMENT
  "MESHTIME_LIBRARY=$<TARGET_FILE:meshtime_shared>;PYTHONPATH=../../python:../client:../bugs:../witness")
