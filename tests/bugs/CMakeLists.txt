# One case for each bug that needs whole programs to show, and the expected failures of those that are open.
if(NOT MESHTIME_TESTS)
  return()
endif()

function(bug_test name case)
  add_test(NAME bug_${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run-case ${case})
  # How long a simulation takes depends only on the machine.
  set(kind LABELS simulated TIMEOUT 5000)
  if(case MATCHES "\\.py$")
    file(STRINGS ${case} simulates REGEX "Simulation|_main_radio|rig.batteries|Known\\(|_[a-z_]+\\.toml")
    if(NOT simulates)
      set(kind LABELS processes TIMEOUT 1500)
    endif()
  endif()
  set_tests_properties(bug_${name} PROPERTIES ${kind} SKIP_RETURN_CODE 77
    ENVIRONMENT "MESHTIME_BUILD=${PROJECT_BINARY_DIR}")
endfunction()

file(GLOB cases CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*.py */*.toml)
list(FILTER cases EXCLUDE REGEX "^(rig|open)/|/_")
foreach(case IN LISTS cases)
  get_filename_component(name ${case} NAME_WE)
  bug_test(${name} ${case})
endforeach()

file(GLOB open CONFIGURE_DEPENDS open/*.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${open})
foreach(bug IN LISTS open)
  file(READ ${bug} about)
  if(about MATCHES "(^|\n)test = \"([a-z_]+ [^\"]+)\"")
    set(case ${CMAKE_MATCH_2})
    get_filename_component(name ${bug} NAME_WE)
    bug_test(${name} ${case})
  endif()
endforeach()

add_test(NAME known_issues COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/open_bugs.py --check)
add_test(NAME documents COMMAND python3 -B ${PROJECT_SOURCE_DIR}/scripts/documents.py --check)
add_test(NAME expected_failures COMMAND python3 -B -m unittest -v test_run test_known WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(expected_failures PROPERTIES ENVIRONMENT
  "MESHTIME_LIBRARY=$<TARGET_FILE:meshtime_shared>;PYTHONPATH=${PROJECT_SOURCE_DIR}/python:${PROJECT_SOURCE_DIR}/tests/client")
