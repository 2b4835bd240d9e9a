# The command line and the client libraries, against real processes.
foreach(topic usage install)
  add_test(NAME client_${topic} COMMAND python3 -B -m unittest -v test_${topic} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(client_${topic} PROPERTIES ENVIRONMENT
    "MESHTIME_BUILD=${PROJECT_BINARY_DIR};MESHTIME_LIBRARY=$<TARGET_FILE:meshtime_shared>;PYTHONPATH=${PROJECT_SOURCE_DIR}/python")
endforeach()
