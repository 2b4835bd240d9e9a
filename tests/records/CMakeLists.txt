# Records from an earlier build must still verify, and forgeries of them must not.
meshtime_program(forge-records mt_record mt_provision mt_world)
add_test(NAME records COMMAND python3 -B -m unittest -v test_samples WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(records PROPERTIES ENVIRONMENT "MESHTIME_BUILD=${PROJECT_BINARY_DIR}")
