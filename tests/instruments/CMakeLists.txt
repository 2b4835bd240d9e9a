# Timestamps, samples, shots and the MQTT bridge, against real processes.
foreach(name calls long_trace mqtt_over_tls shots spoilt_samples unproven_samples)
  add_test(NAME instruments_${name} COMMAND ${PROJECT_SOURCE_DIR}/tests/bugs/run-case ${CMAKE_CURRENT_SOURCE_DIR}/${name}.py)
  set_tests_properties(instruments_${name} PROPERTIES SKIP_RETURN_CODE 77 ENVIRONMENT MESHTIME_BUILD=${PROJECT_BINARY_DIR})
endforeach()
