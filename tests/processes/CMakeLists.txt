# The lab's `run`, `up` and `merge`, on small mines of real processes.
if(MESHTIME_TESTS)
  add_test(NAME processes COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/processes_test.py ${PROJECT_BINARY_DIR}/bin)
  set_tests_properties(processes PROPERTIES TIMEOUT 600)
  add_test(NAME host_faults COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/../client/in-namespaces python3 -B
           ${CMAKE_CURRENT_SOURCE_DIR}/host_faults_test.py ${PROJECT_BINARY_DIR}/bin)
  set_tests_properties(host_faults PROPERTIES TIMEOUT 600 SKIP_RETURN_CODE 77)
endif()
