# The command line and the client libraries, against real processes.
function(client_test name)
  add_test(NAME client_${name} COMMAND ${launcher} python3 -B -m unittest -v ${ARGN} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(client_${name} PROPERTIES SKIP_RETURN_CODE 77 ENVIRONMENT
    "MESHTIME_BUILD=${PROJECT_BINARY_DIR};MESHTIME_LIBRARY=$<TARGET_FILE:meshtime_shared>;PYTHONPATH=${PROJECT_SOURCE_DIR}/python")
endfunction()

client_test(usage test_usage)
client_test(install test_install)
client_test(daemons test_commands test_library test_faults)
client_test(lab test_lab)
client_test(inquiry test_inquiry)
# Each of these waits a minute or more for a mine of its own, so they run side by side.
file(STRINGS test_feeds.py cases REGEX "^    def test_")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS test_feeds.py)
list(TRANSFORM cases REPLACE "^    def test_([a-z0-9_]+).*" "\\1")
foreach(case IN LISTS cases)
  client_test(feeds_${case} test_feeds -k *.test_${case})
endforeach()
client_test(upgrade test_upgrade)
set(launcher ${CMAKE_CURRENT_SOURCE_DIR}/in-namespaces)
client_test(network test_network)
client_test(gateways test_gateways -k Rules -k Tunnel -k Alone)
client_test(cloned test_gateways.Cloned)
