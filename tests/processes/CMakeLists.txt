# The lab's `run`, `up` and `merge`, on small mines of real processes.
if(MESHTIME_TESTS)
  add_test(NAME processes COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/processes_test.py ${PROJECT_BINARY_DIR}/bin)
  set_tests_properties(processes PROPERTIES TIMEOUT 600 RUN_SERIAL ON)
endif()
