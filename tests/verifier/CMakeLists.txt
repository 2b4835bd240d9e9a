# Debian's Python, as that is the one with cbor2 and nacl.
foreach(test agreement receipts third_party)
  add_test(NAME verifier_${test} COMMAND /usr/bin/python3 -B -m unittest -v test_${test}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(verifier_${test} PROPERTIES
    ENVIRONMENT "MESHTIME_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}")
endforeach()
