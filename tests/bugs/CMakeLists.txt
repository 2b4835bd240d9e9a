# One case for each bug that needs whole programs to show, and the expected failures of those that are open.
if(NOT MESHTIME_TESTS)
  return()
endif()

# Cases that upgrade from it start after this, so that the build is not counted against their time.
add_test(NAME last_release_builds
  COMMAND ${PROJECT_SOURCE_DIR}/tests/client/build-released ${PROJECT_BINARY_DIR}/released-0.5 45e6edaa)
set_tests_properties(last_release_builds PROPERTIES COST 1000 TIMEOUT 5000 SKIP_RETURN_CODE 77)

function(bug_test name case)
  add_test(NAME bug_${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run-case ${case})
  # How long a simulation takes depends only on the machine.
  set(kind LABELS simulated TIMEOUT 5000 PROCESSORS 2)
  if(case MATCHES "\\.py$")
    file(STRINGS ${case} simulates REGEX "Simulation|_[a-z_]+\\.toml")
    if(NOT simulates)
      set(kind LABELS processes TIMEOUT 1500)
    endif()
    file(STRINGS ${case} upgrades REGEX "released\\(\"0.5\"\\)")
    if(upgrades)
      list(APPEND kind DEPENDS last_release_builds)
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

# Each takes several minutes of processor. CTest starts one that needs two places only when the rest have run out.
set_tests_properties(bug_sixty_on_sixteen_seeds bug_fifty_on_four_seeds bug_stamps_in_a_full_room
  bug_rivals_at_a_start bug_thin_district_starts bug_power_cut_in_a_room bug_first_rate_with_no_second_datum
  bug_liars_on_channels bug_clock_faults_on_channels bug_loss_in_a_hand_over bug_squatter_in_a_datum_of_three
  bug_sixty_in_a_burst bug_busy_after_a_blackout bug_busy_packed_room_reaches_the_archive bug_clear_beside_a_fall
  PROPERTIES COST 400 PROCESSORS 1)
# Each waits for over five minutes.
set_tests_properties(bug_alarm_behind_a_fall_never_alerts bug_attaching_a_day_takes_all_later_days
  bug_blackout_of_an_hour_stays_wide bug_cut_off_pair_loses_its_group bug_dead_devices_stamps_are_not_refilled
  bug_fast_laptop_unanchors_the_mine_for_good bug_feeds_that_fail_first_leave_seconds
  bug_late_links_leave_seconds_for_hours bug_old_catalogue_hides_events bug_seals_use_up_the_open_files
  bug_sleepers_stay_split_after_a_heal bug_unsaved_time_runs_backward bug_unseated_voters_vote_again PROPERTIES COST
  500)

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
add_test(NAME expected_failures COMMAND python3 -B -m unittest -v test_run WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(expected_failures PROPERTIES ENVIRONMENT
  "MESHTIME_LIBRARY=$<TARGET_FILE:meshtime_shared>;PYTHONPATH=${PROJECT_SOURCE_DIR}/python:${PROJECT_SOURCE_DIR}/tests/client")
