# The inquiry on a simulated accident, and its commands against real daemons.
meshtime_tests(accident mt_inquest mt_sim mt_liar)
add_test(NAME inquiry_commands COMMAND python3 -B -m unittest -v test_commands WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(inquiry_commands PROPERTIES ENVIRONMENT
  "MESHTIME_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/client")
