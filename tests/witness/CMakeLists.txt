# The check from outside: it uses only the client interface, and shares nothing with the lab's checker.
foreach(name planted drill)
  add_test(NAME witness_${name} COMMAND python3 -B -m unittest -v test_${name} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(witness_${name} PROPERTIES ENVIRONMENT "MESHTIME_BUILD=${PROJECT_BINARY_DIR}")
endforeach()
add_test(NAME witness_share COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/../client/in-namespaces python3 -B -m unittest -v test_share
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(witness_share PROPERTIES ENVIRONMENT "MESHTIME_BUILD=${PROJECT_BINARY_DIR}" TIMEOUT 600
                     SKIP_RETURN_CODE 77)
