# The mirror and the stream of events, against real daemons.
foreach(name kills languages refusals news doubts mqtt relief histories revisions old_cursor alarms pace)
  add_test(NAME stream_${name} COMMAND ${PROJECT_SOURCE_DIR}/tests/bugs/run-case ${CMAKE_CURRENT_SOURCE_DIR}/${name}.py)
  set_tests_properties(stream_${name} PROPERTIES SKIP_RETURN_CODE 77 ENVIRONMENT MESHTIME_BUILD=${PROJECT_BINARY_DIR})
endforeach()
