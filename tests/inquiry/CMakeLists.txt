# The inquiry on a simulated accident.
meshtime_tests(accident mt_inquest mt_sim mt_liar)

# The auditor's commands, as a user runs them.
foreach(test judgement damage custody bundle notes hindsight countersignature revocation old_version page live guide counters timescales coverage any_mine any_accident both_verifiers splits.Hindsight splits.Summary splits.Trace any_revocation any_sources any_edit heads catalogue.Catalogue catalogue.Upkeep catalogue.Retirement migration surroundings)
  add_test(NAME inquiry_${test} COMMAND python3 -B -m unittest -v test_${test} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(inquiry_${test} PROPERTIES ENVIRONMENT
    "MESHTIME_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/client:${PROJECT_SOURCE_DIR}/tests/page")
endforeach()
add_test(NAME inquiry_full_disk COMMAND ${PROJECT_SOURCE_DIR}/tests/client/in-namespaces python3 -B -m unittest -v test_full_disk WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(inquiry_full_disk PROPERTIES SKIP_RETURN_CODE 77 ENVIRONMENT
  "MESHTIME_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/client")
foreach(test pairs picks)
  add_test(NAME inquiry_${test} COMMAND python3 -B -m unittest -v test_${test} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(inquiry_${test} PROPERTIES ENVIRONMENT
    "MESHTIME_BUILD=${PROJECT_BINARY_DIR};MESHTIME_LIBRARY=$<TARGET_FILE:meshtime_shared>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/client:${PROJECT_SOURCE_DIR}/python")
endforeach()
