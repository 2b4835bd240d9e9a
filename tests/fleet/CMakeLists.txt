# Joining, changing and upgrading: on simulated radios, and on real daemons.
if(NOT MESHTIME_TESTS)
  return()
endif()
set(split_tests ON)
meshtime_tests(joining mt_sim mt_liar)

# The daemon as a later version might be. See later_version.cpp.
set(send _ZN8meshtime8UdpRadio4sendERKNS_13OutgoingFrameE)
set(hear _ZN8meshtime6Device8on_frameESt4spanIKhLm18446744073709551615EENS_7InstantINS_12CounterScaleEEES6_h)
add_executable(meshtimed-later later_version.cpp $<TARGET_OBJECTS:meshtimed>)
meshtime_configure(meshtimed-later PRIVATE)
target_link_libraries(meshtimed-later PRIVATE mt_host)
target_compile_definitions(meshtimed-later PRIVATE SEND_SYMBOL="${send}" HEAR_SYMBOL="${hear}")
target_link_options(meshtimed-later PRIVATE LINKER:--wrap=${send} LINKER:--wrap=${hear})
set_target_properties(meshtimed-later PROPERTIES
  OUTPUT_NAME meshtimed RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/later/bin)

function(fleet_test name file)
  add_test(NAME fleet_${name} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${file} -v ${ARGN})
  set_tests_properties(fleet_${name} PROPERTIES ENVIRONMENT
    "MESHTIME_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/client")
endfunction()
fleet_test(joining test_joining.py)
fleet_test(upgrade test_upgrading.py InOneVisit.test_from_0_4)
fleet_test(upgrade_from_0_6 test_upgrading.py InOneVisit.test_from_0_6)
fleet_test(upgrade_from_0_7 test_upgrading.py ADeviceAtATime)
fleet_test(later_version test_upgrading.py ToALaterVersion)
